# For a scrape job named tamsin-ward. What each alarm means is in docs/guides/ward.md.
groups:
  - name: tamsin-ward
    rules:
      # A ward that is down cannot say so itself.
      - alert: TamsinWardDown
        expr: up{job="tamsin-ward"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The ward does not answer, so no bed is scored.

      - alert: TamsinWardAlarm
        expr: tamsin_ward_alarms > 0
        labels: {severity: critical}
        annotations:
          summary: The ward has raised an alarm. Its page and /readyz say which.
