# For "promtool test rules".
rule_files: [../../../../contrib/prometheus-rules.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'treepollen_mix_seconds_since_crowd{instance="lonely"}', values: 0+60x10}
      - {series: 'treepollen_mix_seconds_since_crowd{instance="busy"}', values: 1x10}
      - {series: 'treepollen_log_forks{instance="a", origin="forked"}', values: 0 0 0 1 4096x7}
      - {series: 'treepollen_log_forks{instance="b", origin="forked"}', values: 0 0 0 0 4096x7}
      - {series: 'treepollen_log_forks{instance="a", origin="honest"}', values: 0x10}
      - {series: 'treepollen_quiet{instance="lonely"}', values: 0x7 1x3}
    alert_rule_test:
      - {eval_time: 7m, alertname: TooLittleTraffic}
      - eval_time: 9m
        alertname: TooLittleTraffic
        exp_alerts:
          - exp_labels: {instance: lonely, severity: warning}
            exp_annotations: {summary: lonely sees too little traffic to expose a fork within ten minutes}
      - {eval_time: 4m, alertname: RelayHasNoCrowd}
      - eval_time: 7m
        alertname: RelayHasNoCrowd
        exp_alerts:
          - exp_labels: {instance: lonely, severity: warning}
            exp_annotations: {summary: "lonely has had no crowd for 5 minutes, so its clients' heads wait"}
      - {eval_time: 2m, alertname: LogForked}
      - eval_time: 5m
        alertname: LogForked
        exp_alerts:
          - exp_labels: {origin: forked, severity: critical}
            exp_annotations: {summary: forked has signed two histories}
  - interval: 1m
    input_series:
      - {series: 'treepollen_relay_drops{instance="a"}', values: 0 0 0 stale}
      - {series: 'treepollen_relay_drops{instance="a", relay="liar"}', values: _x3 1x3 stale}
      - {series: 'treepollen_relay_drops{instance="b", relay="liar"}', values: _x3 1x3 stale}
      - {series: 'treepollen_exposure_seconds{instance="a"}', values: 0+60x20}
      - {series: 'treepollen_exposure_seconds{instance="b"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
      - {series: 'treepollen_exposure_relays{instance="a", state="unknown"}', values: 1x20}
      - {series: 'treepollen_exposure_relays{instance="a", state="late"}', values: 19x20}
      - {series: 'treepollen_exposure_relays{instance="b", state="unknown"}', values: 20x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: RelayDropsHeads}
      - eval_time: 3m
        alertname: RelayDropsHeads
        exp_alerts:
          - exp_labels: {relay: liar, severity: critical}
            exp_annotations: {summary: liar acknowledges heads that never come out}
      - {eval_time: 8m, alertname: RelayDropsHeads}
      - {eval_time: 10m, alertname: ForksWouldBeLate}
      - eval_time: 11m
        alertname: ForksWouldBeLate
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a finds that a fork would take over ten minutes}
      - {eval_time: 14m, alertname: ExposureUnknown}
      - eval_time: 16m
        alertname: ExposureUnknown
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: b cannot tell whether heads get out at over a tenth of the relays}
  - interval: 1m
    input_series:
      # The usual hand-in takes 0.8 s at "slow", and a fifth get retry. At "tail" one in fifty takes 4 s.
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="hand_in", le="0.7"}', values: 0+400x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="hand_in", le="1"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="hand_in", le="+Inf"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="tail", phase="hand_in", le="0.1"}', values: 0+980x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="tail", phase="hand_in", le="3"}', values: 0+980x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="tail", phase="hand_in", le="5"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="tail", phase="hand_in", le="+Inf"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="well", phase="hand_in", le="0.3"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="well", phase="hand_in", le="+Inf"}', values: 0+1000x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="sync", le="0.2"}', values: 0+80x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="sync", le="0.5"}', values: 0+100x30}
      - {series: 'treepollen_phase_seconds_bucket{instance="slow", phase="sync", le="+Inf"}', values: 0+100x30}
      - {series: 'treepollen_intake_hand_ins_total{instance="slow", code="200"}', values: 0+790x30}
      - {series: 'treepollen_intake_hand_ins_total{instance="slow", code="503"}', values: 0+210x30}
      - {series: 'treepollen_intake_hand_ins_total{instance="well", code="200"}', values: 0+990x30}
      - {series: 'treepollen_intake_hand_ins_total{instance="well", code="503"}', values: 0+10x30}
      - {series: 'process_cpu_seconds_total{job="treepollen", instance="slow"}', values: 0+50x30}
      - {series: 'go_sched_gomaxprocs_threads{job="treepollen", instance="slow"}', values: 1x30}
      - {series: 'process_cpu_seconds_total{job="treepollen", instance="well"}', values: 0+50x30}
      - {series: 'go_sched_gomaxprocs_threads{job="treepollen", instance="well"}', values: 4x30}
    alert_rule_test:
      - eval_time: 10m
        alertname: RelayIsSlow
        exp_alerts:
          - exp_labels: {instance: slow, phase: hand_in, severity: warning}
            exp_annotations: {summary: "slow takes over 0.5 s for the usual hand-in, or over 2 s for one in a hundred"}
          - exp_labels: {instance: tail, phase: hand_in, severity: warning}
            exp_annotations: {summary: "tail takes over 0.5 s for the usual hand-in, or over 2 s for one in a hundred"}
      - eval_time: 10m
        alertname: RelayTurnsClientsAway
        exp_alerts:
          - exp_labels: {instance: slow, severity: warning}
            exp_annotations: {summary: slow answers over 5% of hand-ins with retry}
      - eval_time: 20m
        alertname: NodeShortOfCores
        exp_alerts:
          - exp_labels: {instance: slow, job: treepollen, severity: warning}
            exp_annotations: {summary: "slow uses over 70% of its cores, so a peak will not fit"}
      - eval_time: 20m
        alertname: DiskIsSlow
        exp_alerts:
          - exp_labels: {instance: slow, phase: sync, severity: warning}
            exp_annotations: {summary: A tenth of the syncs at slow take over 0.2 s}
