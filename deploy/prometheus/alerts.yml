# What to do about each alert is in docs/guides/monitoring.md.
groups:
  - name: tamsin
    rules:
      - alert: TamsinErasureAtRisk
        expr: max(tamsin_oldest_open_erasure_seconds) > 48 * 3600
        labels: {severity: warning}
        annotations:
          summary: An erasure has less than 24 of its 72 hours left.

      - alert: TamsinErasureOverdue
        expr: max(tamsin_erasures_overdue) > 0
        labels: {severity: critical}
        annotations:
          summary: "Erasures past their 72 hours: {{ $value }}."

      - alert: TamsinAddendumOpen
        expr: max(tamsin_addenda_open) > 0
        labels: {severity: warning}
        annotations:
          summary: "Records of erased patients have turned up. Open addenda: {{ $value }}."

      # Most addenda open and end between two scrapes.
      - alert: TamsinAddendumAdded
        expr: max(tamsin_addenda_total) - max(max_over_time(tamsin_addenda_total[1d] offset 1h)) > 0
        labels: {severity: warning}
        annotations:
          summary: "Records of erased patients have turned up. New addenda in the last hour: {{ $value }}."

      - alert: TamsinAddendumOverdue
        expr: max(tamsin_addenda_overdue) > 0
        labels: {severity: critical}
        annotations:
          summary: "Addenda past their 72 hours: {{ $value }}."

      - alert: TamsinNoLease
        expr: tamsin_serving == 0 unless tamsin_standby_serving == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses predictions."

      - alert: TamsinStandbyServing
        expr: tamsin_standby_serving == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers from its standby model, which is less accurate."

      - alert: TamsinStandbyDamaged
        expr: tamsin_standby_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read the file of its standby model, and has at most one sound copy of it."

      - alert: TamsinNoQuorum
        expr: max(tamsin_hubs_voting) * 2 <= max(tamsin_hubs)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The hubs have no quorum, so nothing is acknowledged or served.

      - alert: TamsinHubNotVoting
        expr: max(tamsin_hubs_voting) < max(tamsin_hubs)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A hub is down or behind.

      - alert: TamsinSiteLagging
        expr: max(tamsin_sites_lagging) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A hospital is connected but is not keeping up, so it may refuse predictions.

      - alert: TamsinTooFewKeepers
        expr: max(tamsin_keepers_saving) < max(tamsin_keepers_quorum)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Too few of the ledger's keepers are saving, so no request or load is acknowledged.

      - alert: TamsinKeeperNotSaving
        expr: max(tamsin_keepers_saving) < max(tamsin_keepers)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A keeper of the ledger is down or cannot save, and no hospital has replaced it.

      - alert: TamsinLedgerDamaged
        expr: tamsin_ledger_damaged == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A hub's copy of the ledger is damaged, and no other hub has repaired it.

      - alert: TamsinLedgerHalted
        expr: max(tamsin_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: The ledger was rolled back, and all has stopped until it is recovered.

      - alert: TamsinRecordsMissing
        expr: tamsin_records_missing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks records that it once confirmed."

      - alert: TamsinRecordsImplausible
        expr: tamsin_records_implausible == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds records with wrong labels or units; `tamsin status` says which."

      - alert: TamsinSiteInTrouble
        expr: tamsin_trouble == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is in trouble; `tamsin status` says which."

      # An erasure writes the new files before it deletes the old ones, so it needs room.
      - alert: TamsinDiskLow
        expr: tamsin_disk_free_bytes / tamsin_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than a tenth of its disk free."

      # No deadline runs for a long list, so nothing else would say that it is forgotten.
      - alert: TamsinDraftsWaiting
        expr: tamsin_drafts > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has erasures that wait for approval."

      - alert: TamsinDraftAtRisk
        expr: tamsin_oldest_link_draft_seconds > 48 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A link's draft at {{ $labels.instance }} has less than 24 of its 72 hours left."

      - alert: TamsinDraftOverdue
        expr: tamsin_drafts_overdue > 0
        labels: {severity: critical}
        annotations:
          summary: "Links' drafts at {{ $labels.instance }} past their 72 hours: {{ $value }}."

      - alert: TamsinWebhookFailing
        expr: tamsin_webhook_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver its webhooks."

      - alert: TamsinNodeDown
        expr: up{job=~"tamsin.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
