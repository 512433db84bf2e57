# Prometheus alert rules, for a scrape job named "tallyfold". docs/guide/operations.md says what to do.
groups:
  - name: tallyfold
    rules:
      - alert: TallyfoldDown
        expr: up{job="tallyfold"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: TallyfoldHalted
        expr: tallyfold_halt_info == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has halted: {{ $labels.reason }}"

      - alert: TallyfoldDiskFull
        expr: tallyfold_state{state="disk_full"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} commits nothing until space is freed"

      - alert: TallyfoldCommitsStalled
        expr: >-
          max without (cause) (tallyfold_stalled) == 1
          or (max without (state) (tallyfold_state{state="starting"}) == 1 and tallyfold_uptime_seconds > 300)
          or (tallyfold_ordered_version > tallyfold_committed_version and changes(tallyfold_committed_version[1m]) == 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can commit nothing, and its status says why"

      - alert: TallyfoldStubBlocked
        expr: tallyfold_blocked_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees no stub that a quorum can vote for"

      - alert: TallyfoldStubUnlisted
        expr: tallyfold_unlisted_by_validators > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a key that some validators do not list"

      - alert: TallyfoldStranded
        expr: tallyfold_state{state="stranded"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} needs history that no peer has"

      - alert: TallyfoldHistoryMissing
        expr: tallyfold_history_missing_versions > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has lacked older history for an hour"

      - alert: TallyfoldArchivePaused
        expr: tallyfold_history_paused_bytes > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps an archive that it cannot import"

      - alert: TallyfoldLogsNotShrinking
        expr: delta(tallyfold_log_horizon[4h]) == 0 and delta(tallyfold_committed_version[4h]) > 1000
        for: 4h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not replaced its logs with sealed files for hours"

      - alert: TallyfoldColdVolumeFailing
        expr: tallyfold_cold_volume_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use its cold volume"

      - alert: TallyfoldHistoryAtRisk
        expr: tallyfold_history_fewest_holders < 2 and tallyfold_history_members > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} sees versions that at most one member holds"

      - alert: TallyfoldNotServing
        expr: tallyfold_state{state="serving"} == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not served for half an hour"

      - alert: TallyfoldDiskFillsWithinADay
        expr: predict_linear(tallyfold_volume_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will fill {{ $labels.volume }} within a day"

      - alert: TallyfoldDiskHangs
        expr: tallyfold_volume_oldest_call_seconds > 30
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has a call to {{ $labels.volume }} that does not end"

      - alert: TallyfoldSlowSyncs
        expr: >-
          rate(tallyfold_volume_call_seconds_sum{operation="sync", work="foreground"}[5m])
          / rate(tallyfold_volume_call_seconds_count{operation="sync", work="foreground"}[5m]) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 25 ms to sync {{ $labels.volume }}"

      - alert: TallyfoldFewSpareValidators
        expr: tallyfold_silent_validators > tallyfold_spare_validators
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost over half of the validators that it can spare"

      - alert: TallyfoldTermsChangeOften
        expr: increase(tallyfold_terms_taken_total[15m]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps starting new terms, and each pauses the ledger"

      - alert: TallyfoldSlowCommits
        expr: histogram_quantile(0.99, rate(tallyfold_commit_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a commit p99 above 100 ms"

      - alert: TallyfoldBackupIsOld
        expr: tallyfold_backup_age_seconds > 6 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has had no backup for six hours"

      - alert: TallyfoldCertificateExpires
        expr: tallyfold_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that expires within 30 days"

      - alert: TallyfoldListedCertificateExpires
        expr: tallyfold_listed_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lists a certificate of {{ $labels.holder }} that expires within 14 days"

      - alert: TallyfoldFilesProblem
        expr: tallyfold_files_problems > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a problem with its files, and its status says which"

      - alert: TallyfoldPinFailing
        expr: tallyfold_pin_failing == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its pin"

      - alert: TallyfoldDiskFaults
        expr: increase(tallyfold_rollbacks_total[1h]) + increase(tallyfold_repairs_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rolled back or repaired a store in the last hour"
