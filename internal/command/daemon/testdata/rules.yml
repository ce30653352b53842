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
