# Each alert stays quiet up to a moment, and then fires.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: an addendum opens, and then passes its deadline
    interval: 1m
    input_series:
      - {series: 'tamsin_addenda_open{instance="a"}', values: 0 2 2}
      - {series: 'tamsin_addenda_overdue{instance="a"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: TamsinAddendumOpen, eval_time: 0m, exp_alerts: []}
      - alertname: TamsinAddendumOpen
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Records of erased patients have turned up. Open addenda: 2."}
      - {alertname: TamsinAddendumOverdue, eval_time: 1m, exp_alerts: []}
      - alertname: TamsinAddendumOverdue
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Addenda past their 72 hours: 1."}

  - name: an addendum opens and ends between two scrapes, and a recovery then gives both back
    interval: 1m
    input_series:
      - {series: 'tamsin_addenda_total{instance="a"}', values: 1x70 2x70 0 2x70}
    alert_rule_test:
      - {alertname: TamsinAddendumAdded, eval_time: 70m, exp_alerts: []}
      - alertname: TamsinAddendumAdded
        eval_time: 72m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Records of erased patients have turned up. New addenda in the last hour: 1."}
      - {alertname: TamsinAddendumAdded, eval_time: 144m, exp_alerts: []}
      - {alertname: TamsinAddendumAdded, eval_time: 202m, exp_alerts: []}

  - name: a standby answers for a site without a lease, until its file is damaged
    interval: 1m
    input_series:
      - {series: 'tamsin_serving{instance="a"}', values: 1 0 0 0 0}
      - {series: 'tamsin_standby_serving{instance="a"}', values: 0 1 1 0 0}
      - {series: 'tamsin_standby_damaged{instance="a"}', values: 0 0 0 1 1}
    alert_rule_test:
      - {alertname: TamsinStandbyServing, eval_time: 1m, exp_alerts: []}
      - alertname: TamsinStandbyServing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a answers from its standby model, which is less accurate."}
      - {alertname: TamsinNoLease, eval_time: 2m, exp_alerts: []}
      - {alertname: TamsinStandbyDamaged, eval_time: 2m, exp_alerts: []}
      - alertname: TamsinStandbyDamaged
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot read the file of its standby model, and has at most one sound copy of it."}
      - alertname: TamsinNoLease
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a refuses predictions."}

  - name: deadlines
    interval: 1m
    input_series:
      - {series: 'tamsin_oldest_open_erasure_seconds{instance="a"}', values: 172500+60x20}
      - {series: 'tamsin_erasures_overdue{instance="a"}', values: 0x9 3x9}
      - {series: 'tamsin_erasures_overdue{instance="b"}', values: 0x9 3x9}
    alert_rule_test:
      - {alertname: TamsinErasureAtRisk, eval_time: 5m, exp_alerts: []}
      - alertname: TamsinErasureAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "An erasure has less than 24 of its 72 hours left."}
      - {alertname: TamsinErasureOverdue, eval_time: 9m, exp_alerts: []}
      - alertname: TamsinErasureOverdue
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Erasures past their 72 hours: 3."}

  - name: deadlines of drafts
    interval: 1m
    input_series:
      - {series: 'tamsin_oldest_link_draft_seconds{instance="a"}', values: 172800 172860 259200}
      - {series: 'tamsin_drafts_overdue{instance="a"}', values: 0 0 2}
    alert_rule_test:
      - {alertname: TamsinDraftAtRisk, eval_time: 0m, exp_alerts: []}
      - alertname: TamsinDraftAtRisk
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A link's draft at a has less than 24 of its 72 hours left."}
      - {alertname: TamsinDraftOverdue, eval_time: 1m, exp_alerts: []}
      - alertname: TamsinDraftOverdue
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Links' drafts at a past their 72 hours: 2."}

  - name: lease
    interval: 1m
    input_series:
      - {series: 'tamsin_serving{instance="a"}', values: 1 0 1 0x9}
    alert_rule_test:
      - {alertname: TamsinNoLease, eval_time: 1m30s, exp_alerts: []}
      - alertname: TamsinNoLease
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a refuses predictions."}

  - name: one hub of three is lost, then another
    interval: 1m
    input_series:
      - {series: 'tamsin_hubs{instance="a"}', values: 3x30}
      - {series: 'tamsin_hubs_voting{instance="a"}', values: 3 2x19 1x9}
    alert_rule_test:
      - {alertname: TamsinHubNotVoting, eval_time: 15m, exp_alerts: []}
      - alertname: TamsinHubNotVoting
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A hub is down or behind."}
      - {alertname: TamsinNoQuorum, eval_time: 20m, exp_alerts: []}
      - alertname: TamsinNoQuorum
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The hubs have no quorum, so nothing is acknowledged or served."}

  - name: a rolled-back ledger
    interval: 1m
    input_series:
      - {series: 'tamsin_halted{instance="a"}', values: 0x4 1x4}
    alert_rule_test:
      - {alertname: TamsinLedgerHalted, eval_time: 4m, exp_alerts: []}
      - alertname: TamsinLedgerHalted
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The ledger was rolled back, and all has stopped until it is recovered."}

  - name: a site in trouble
    interval: 1m
    input_series:
      - {series: 'tamsin_records_missing{instance="a"}', values: 0x9 1x9}
      - {series: 'tamsin_trouble{instance="a"}', values: 0x9 1x9}
      - {series: 'tamsin_disk_size_bytes{instance="a"}', values: 100x20}
      - {series: 'tamsin_disk_free_bytes{instance="a"}', values: 10x9 9x9}
      - {series: 'tamsin_records_implausible{instance="a"}', values: 0x9 1x9 0x9}
      - {series: 'tamsin_webhook_failing{instance="a"}', values: 0x9 1x40}
      - {series: 'up{job="tamsin-site", instance="a"}', values: 1x9 0x9}
    alert_rule_test:
      - {alertname: TamsinRecordsMissing, eval_time: 14m, exp_alerts: []}
      - alertname: TamsinRecordsMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a lacks records that it once confirmed."}
      - {alertname: TamsinRecordsImplausible, eval_time: 14m, exp_alerts: []}
      - alertname: TamsinRecordsImplausible
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a holds records with wrong labels or units; `tamsin status` says which."}
      - {alertname: TamsinRecordsImplausible, eval_time: 20m, exp_alerts: []}
      - {alertname: TamsinSiteInTrouble, eval_time: 14m, exp_alerts: []}
      - alertname: TamsinSiteInTrouble
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a is in trouble; `tamsin status` says which."}
      - {alertname: TamsinDiskLow, eval_time: 14m, exp_alerts: []}
      - alertname: TamsinDiskLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has less than a tenth of its disk free."}
      - {alertname: TamsinWebhookFailing, eval_time: 39m, exp_alerts: []}
      - alertname: TamsinWebhookFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot deliver its webhooks."}
      - {alertname: TamsinNodeDown, eval_time: 11m, exp_alerts: []}
      - alertname: TamsinNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, job: tamsin-site}
            exp_annotations: {summary: "a does not answer."}

  - name: a hospital that does not keep up
    interval: 1m
    input_series:
      - {series: 'tamsin_sites_lagging{instance="a"}', values: 0 1x9}
    alert_rule_test:
      - {alertname: TamsinSiteLagging, eval_time: 5m, exp_alerts: []}
      - alertname: TamsinSiteLagging
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A hospital is connected but is not keeping up, so it may refuse predictions."}

  - name: keepers that stop saving
    interval: 1m
    input_series:
      - {series: 'tamsin_keepers{instance="a"}', values: 7x30}
      - {series: 'tamsin_keepers_quorum{instance="a"}', values: 4x30}
      - {series: 'tamsin_keepers_saving{instance="a"}', values: 7 4x19 3x9}
    alert_rule_test:
      - {alertname: TamsinKeeperNotSaving, eval_time: 15m, exp_alerts: []}
      - alertname: TamsinKeeperNotSaving
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A keeper of the ledger is down or cannot save, and no hospital has replaced it."}
      - {alertname: TamsinTooFewKeepers, eval_time: 20m, exp_alerts: []}
      - alertname: TamsinTooFewKeepers
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Too few of the ledger's keepers are saving, so no request or load is acknowledged."}
