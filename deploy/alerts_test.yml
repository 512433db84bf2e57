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
      - {series: 'tallyfold_stalled{instance="idle",cause="no_stub"}', values: 0+0x5}
      - {series: 'tallyfold_stalled{instance="stubless",cause="no_stub"}', values: 1+0x5}
      - {series: 'tallyfold_stalled{instance="stubless",cause="no_quorum"}', values: 0+0x5}
      - {series: 'tallyfold_stalled{instance="outdated",cause="unlisted_stub"}', values: 1+0x5}
      - {series: 'tallyfold_blocked_seconds{instance="rekeyed"}', values: 0+60x15}
      - {series: 'tallyfold_unlisted_by_validators{instance="rekeyed"}', values: 2+0x15}
      - {series: 'tallyfold_blocked_seconds{instance="standby"}', values: 0+0x15}
      - {series: 'tallyfold_unlisted_by_validators{instance="standby"}', values: 0+0x15}
      - {series: 'tallyfold_listed_certificate_expiry_timestamp_seconds{instance="idle",holder="south"}', values: 864000+0x5}
      - {series: 'tallyfold_listed_certificate_expiry_timestamp_seconds{instance="idle",holder="east"}', values: 8640000+0x5}
      - {series: 'tallyfold_files_problems{instance="mistyped"}', values: 1+0x5}
      - {series: 'tallyfold_files_problems{instance="idle"}', values: 0+0x5}
      - {series: 'tallyfold_pin_failing{instance="unpinned"}', values: 1+0x5}
      - {series: 'tallyfold_pin_failing{instance="idle"}', values: 0+0x5}
      - {series: 'tallyfold_history_missing_versions{instance="synced"}', values: 500+0x70}
      - {series: 'tallyfold_history_missing_versions{instance="filled"}', values: 500+0x9 0+0x60}
      - {series: 'tallyfold_history_paused_bytes{instance="synced"}', values: 4096+0x15}
      - {series: 'tallyfold_history_paused_bytes{instance="filled"}', values: 4096+0x2 0+0x12}
      - {series: 'tallyfold_history_fewest_holders{instance="synced"}', values: 1+0x9}
      - {series: 'tallyfold_history_members{instance="synced"}', values: 4+0x9}
      - {series: 'tallyfold_history_fewest_holders{instance="alone"}', values: 1+0x9}
      - {series: 'tallyfold_history_members{instance="alone"}', values: 1+0x9}
    alert_rule_test:
      - eval_time: 4m
        alertname: TallyfoldCommitsStalled
        exp_alerts:
          - exp_labels: {instance: stalled, severity: page}
            exp_annotations: {summary: "stalled can commit nothing, and its status says why"}
          - exp_labels: {instance: stubless, severity: page}
            exp_annotations: {summary: "stubless can commit nothing, and its status says why"}
          - exp_labels: {instance: outdated, severity: page}
            exp_annotations: {summary: "outdated can commit nothing, and its status says why"}
      - eval_time: 4m
        alertname: TallyfoldStubBlocked
        exp_alerts:
          - exp_labels: {instance: rekeyed, severity: page}
            exp_annotations: {summary: rekeyed sees no stub that a quorum can vote for}
      - eval_time: 12m
        alertname: TallyfoldStubUnlisted
        exp_alerts:
          - exp_labels: {instance: rekeyed, severity: ticket}
            exp_annotations: {summary: rekeyed has a key that some validators do not list}
      - eval_time: 4m
        alertname: TallyfoldPinFailing
        exp_alerts:
          - exp_labels: {instance: unpinned, severity: ticket}
            exp_annotations: {summary: unpinned cannot write its pin}
      - eval_time: 3m
        alertname: TallyfoldListedCertificateExpires
        exp_alerts:
          - exp_labels: {instance: idle, holder: south, severity: ticket}
            exp_annotations: {summary: idle lists a certificate of south that expires within 14 days}
      - eval_time: 3m
        alertname: TallyfoldFilesProblem
        exp_alerts:
          - exp_labels: {instance: mistyped, severity: ticket}
            exp_annotations: {summary: "mistyped has a problem with its files, and its status says which"}
      - eval_time: 65m
        alertname: TallyfoldHistoryMissing
        exp_alerts:
          - exp_labels: {instance: synced, severity: ticket}
            exp_annotations: {summary: synced has lacked older history for an hour}
      - eval_time: 12m
        alertname: TallyfoldArchivePaused
        exp_alerts:
          - exp_labels: {instance: synced, severity: ticket}
            exp_annotations: {summary: synced keeps an archive that it cannot import}
      - eval_time: 8m
        alertname: TallyfoldHistoryAtRisk
        exp_alerts:
          - exp_labels: {instance: synced, severity: ticket}
            exp_annotations: {summary: synced sees versions that at most one member holds}
      - eval_time: 1m
        alertname: TallyfoldHalted
        exp_alerts:
          - exp_labels: {instance: wrong, reason: root_mismatch, severity: page}
            exp_annotations: {summary: "wrong has halted: root_mismatch"}
  - interval: 1m
    input_series:
      - series: tallyfold_committed_version{instance="stuck"}
        values: 0+100x300
      - series: tallyfold_log_horizon{instance="stuck"}
        values: 0x300
      - series: tallyfold_committed_version{instance="sealing"}
        values: 0+100x300
      - series: tallyfold_log_horizon{instance="sealing"}
        values: 0+99x300
    alert_rule_test:
      - eval_time: 280m
        alertname: TallyfoldLogsNotShrinking
        exp_alerts:
          - exp_labels: {instance: stuck, severity: ticket}
            exp_annotations: {summary: stuck has not replaced its logs with sealed files for hours}
  - interval: 1m
    input_series:
      - series: tallyfold_backup_age_seconds{instance="failing"}
        values: 0+60x400
      - series: tallyfold_backup_age_seconds{instance="hourly"}
        values: 3000x400
    alert_rule_test:
      - eval_time: 370m
        alertname: TallyfoldBackupIsOld
        exp_alerts:
          - exp_labels: {instance: failing, severity: ticket}
            exp_annotations: {summary: failing has had no backup for six hours}
  - interval: 1m
    input_series:
      - {series: 'tallyfold_volume_oldest_call_seconds{instance="hung",volume="/data"}', values: 0+60x20}
      - {series: 'tallyfold_volume_oldest_call_seconds{instance="slow",volume="/data"}', values: 2+0x20}
      - {series: 'tallyfold_volume_call_seconds_sum{instance="slow",volume="/data",operation="sync",work="foreground"}', values: 0+6x20}
      - {series: 'tallyfold_volume_call_seconds_count{instance="slow",volume="/data",operation="sync",work="foreground"}', values: 0+100x20}
      - {series: 'tallyfold_volume_call_seconds_sum{instance="slow",volume="/keys",operation="sync",work="foreground"}', values: 0+1x20}
      - {series: 'tallyfold_volume_call_seconds_count{instance="slow",volume="/keys",operation="sync",work="foreground"}', values: 0+100x20}
      - {series: 'tallyfold_silent_validators{instance="thinned"}', values: 20+0x20}
      - {series: 'tallyfold_spare_validators{instance="thinned"}', values: 19+0x20}
      - {series: 'tallyfold_silent_validators{instance="alone"}', values: 0+0x20}
      - {series: 'tallyfold_spare_validators{instance="alone"}', values: 0+0x20}
      - {series: 'tallyfold_terms_taken_total{instance="thinned"}', values: 0+2x20}
      - {series: 'tallyfold_terms_taken_total{instance="alone"}', values: 1+0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: TallyfoldDiskHangs
        exp_alerts:
          - exp_labels: {instance: hung, volume: /data, severity: page}
            exp_annotations: {summary: hung has a call to /data that does not end}
      - eval_time: 18m
        alertname: TallyfoldSlowSyncs
        exp_alerts:
          - exp_labels: {instance: slow, volume: /data, operation: sync, work: foreground, severity: ticket}
            exp_annotations: {summary: slow takes over 25 ms to sync /data}
      - eval_time: 8m
        alertname: TallyfoldFewSpareValidators
        exp_alerts:
          - exp_labels: {instance: thinned, severity: page}
            exp_annotations: {summary: thinned has lost over half of the validators that it can spare}
      - eval_time: 18m
        alertname: TallyfoldTermsChangeOften
        exp_alerts:
          - exp_labels: {instance: thinned, severity: ticket}
            exp_annotations: {summary: "thinned keeps starting new terms, and each pauses the ledger"}
