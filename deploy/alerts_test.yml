# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tallyfold_ordered_version{instance="stalled"}', values: 9+0x5}
      - {series: 'tallyfold_committed_version{instance="stalled"}', values: 7+0x5}
      - {series: 'tallyfold_ordered_version{instance="idle"}', values: 9+0x5}
      - {series: 'tallyfold_committed_version{instance="idle"}', values: 9+0x5}
      - {series: 'tallyfold_ordered_version{instance="busy"}', values: 9+100x5}
      - {series: 'tallyfold_committed_version{instance="busy"}', values: 7+100x5}
      - {series: 'tallyfold_halt_info{instance="wrong",reason="root_mismatch"}', values: 1+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: TallyfoldCommitsStalled
        exp_alerts:
          - exp_labels: {instance: stalled, severity: page}
            exp_annotations: {summary: stalled has ordered blocks and commits none}
      - eval_time: 1m
        alertname: TallyfoldHalted
        exp_alerts:
          - exp_labels: {instance: wrong, reason: root_mismatch, severity: page}
            exp_annotations: {summary: "wrong has halted: root_mismatch"}
