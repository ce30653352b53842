# Example alert rules for Prometheus. docs/metrics.md explains the metrics, and
# docs/operating.md what to do. They expect the nodes in a job named treepollen.
groups:
  - name: treepollen-logs
    rules:
      - alert: LogForked
        # This fires until the directory marks the log as distrusted.
        expr: max by (origin) (treepollen_log_forks) > 0 unless on (origin) treepollen_log_distrusted == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.origin }} has signed two histories"}
      - alert: LogOverBudget
        expr: max by (origin) (treepollen_log_over_budget) == 1 unless on (origin) treepollen_log_distrusted == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.origin }} signs enough heads to tag its clients"}
      - alert: LogWithholdsProofs
        expr: max by (origin) (treepollen_log_withholding) == 1 unless on (origin) treepollen_log_distrusted == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.origin }} does not prove heads that it signed"}
      - alert: LogUnreachable
        expr: treepollen_log_poll_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot poll {{ $labels.origin }}"}

  - name: treepollen-nodes
    rules:
      - alert: NodeDown
        expr: up{job="treepollen"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: NodeNotReady
        expr: treepollen_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot do its job; its status has the cause"}
      - alert: NodeLosesPeers
        expr: treepollen_steady_peers_connected < treepollen_steady_peers / 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches fewer than half of its steady peers"}
      - alert: NodeShortOfCores
        expr: rate(process_cpu_seconds_total{job="treepollen"}[5m]) > 0.7 * go_sched_gomaxprocs_threads
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 70% of its cores, so a peak will not fit"}
      - alert: DiskIsSlow
        expr: histogram_quantile(0.9, rate(treepollen_phase_seconds_bucket{phase="sync"}[5m])) > 0.2
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A tenth of the syncs at {{ $labels.instance }} take over 0.2 s"}
      - alert: TooLittleTraffic
        expr: treepollen_quiet == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} sees too little traffic to expose a fork within ten minutes"}
      - alert: NetworkLosesNodes
        expr: max by (role) (treepollen_nodes_heard / treepollen_nodes) < 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Over a tenth of the network's {{ $labels.role }}s are silent"}
      - alert: PeerForges
        expr: delta(treepollen_forgers[1h]) > 0
        labels: {severity: info}
        annotations: {summary: "{{ $labels.instance }} got a forgery; its status names the peer"}
      - alert: DirectoryBehind
        expr: treepollen_directory_serial < scalar(max(treepollen_directory_serial))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has an older directory than your other nodes"}
      - alert: CertificateExpires
        expr: treepollen_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within a week"}
      - alert: AlertUndelivered
        expr: treepollen_alerts_undelivered > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has an alert that it cannot deliver"}

  - name: treepollen-canaries
    rules:
      - alert: RelayDropsHeads
        expr: max by (relay) (treepollen_relay_drops) == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.relay }} acknowledges heads that never come out"}
      - alert: ForksWouldBeLate
        expr: treepollen_exposure_seconds > 600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} finds that a fork would take over ten minutes"}
      - alert: ExposureUnknown
        expr: sum by (instance) (treepollen_exposure_relays{state="unknown"}) > sum by (instance) (treepollen_exposure_relays) / 10
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot tell whether heads get out at over a tenth of the relays"}

  - name: treepollen-relays
    rules:
      - alert: RelayHasNoCrowd
        expr: treepollen_mix_seconds_since_crowd > 300
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has had no crowd for 5 minutes, so its clients' heads wait"}
      - alert: RelayGetsNoReceipts
        expr: treepollen_mix_seconds_without_receipt > 240
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a head that has waited 4 minutes for its receipt"}
      - alert: RelayCannotAcknowledge
        expr: rate(treepollen_custody_failed_total[5m]) > rate(treepollen_custody_sealed_total[5m])
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot get copies of new heads onto its custodians"}
      - alert: RelayOverloaded
        expr: rate(treepollen_intake_shed_heads_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} tells clients to retry because its queues are full"}
      - alert: RelayIsSlow
        # Clients try another relay when one takes seconds.
        expr: >-
          histogram_quantile(0.5, rate(treepollen_phase_seconds_bucket{phase="hand_in"}[5m])) > 0.5
          or histogram_quantile(0.99, rate(treepollen_phase_seconds_bucket{phase="hand_in"}[5m])) > 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes over 0.5 s for the usual hand-in, or over 2 s for one in a hundred"}
      - alert: RelayTurnsClientsAway
        expr: >-
          sum by (instance) (rate(treepollen_intake_hand_ins_total{code="503"}[5m]))
          > sum by (instance) (rate(treepollen_intake_hand_ins_total[5m])) / 20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} answers over 5% of hand-ins with retry"}
      - alert: RelayOverDiskBudget
        expr: treepollen_store_bytes > 1.1 * treepollen_disk_budget_bytes
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot fold its store below its budget"}
