# Two ordinary days are followed by one in which something has changed.
rule_files: [alerts.yml]
evaluation_interval: 1h

tests:
  - name: the risks of one site move by 15 points, and those of another by 5
    interval: 1h
    input_series:
      - {series: 'tamsin_sampled_predictions_total{instance="a"}', values: 0+500x48 24500+500x29}
      - {series: 'tamsin_sampled_risks_total{instance="a",band="0-1%"}', values: 0+400x48 19525+325x29}
      - {series: 'tamsin_sampled_risks_total{instance="a",band="5-10%"}', values: 0+100x48 4975+175x29}
      - {series: 'tamsin_sampled_predictions_total{instance="b"}', values: 0+500x48 24500+500x29}
      - {series: 'tamsin_sampled_risks_total{instance="b",band="0-1%"}', values: 0+400x48 19575+375x29}
      - {series: 'tamsin_sampled_risks_total{instance="b",band="5-10%"}', values: 0+100x48 4925+125x29}
    alert_rule_test:
      - {alertname: TamsinRisksDrifting, eval_time: 48h, exp_alerts: []}
      - alertname: TamsinRisksDrifting
        eval_time: 72h
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The risks at a are spread differently than in the last two weeks."}

  - name: 15 points may be chance at a small unit, and 30 are not
    interval: 1h
    input_series:
      - {series: 'tamsin_sampled_predictions_total{instance="a"}', values: 0x9 5000x39 5500x29 6000x9}
      - {series: 'tamsin_sampled_risks_total{instance="a",band="0-1%"}', values: 0x9 4000x39 4325x29 4575x9}
      - {series: 'tamsin_sampled_risks_total{instance="a",band="5-10%"}', values: 0x9 1000x39 1175x29 1425x9}
    alert_rule_test:
      - {alertname: TamsinRisksDrifting, eval_time: 45h, exp_alerts: []}
      - {alertname: TamsinRisksDrifting, eval_time: 60h, exp_alerts: []}
      - alertname: TamsinRisksDrifting
        eval_time: 85h
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The risks at a are spread differently than in the last two weeks."}

  - name: one input stops, and another was always rare
    interval: 1h
    input_series:
      - {series: 'tamsin_sampled_predictions_total{instance="a"}', values: 0+500x48 24500+500x29}
      - {series: 'tamsin_sampled_missing_inputs_total{instance="a",input="WBC"}', values: 0+280x48 13940+500x29}
      - {series: 'tamsin_sampled_missing_inputs_total{instance="a",input="EtCO2"}', values: 0+490x48 24020+500x29}
    alert_rule_test:
      - {alertname: TamsinInputMissing, eval_time: 12h, exp_alerts: []}
      - {alertname: TamsinInputMissing, eval_time: 48h, exp_alerts: []}
      - alertname: TamsinInputMissing
        eval_time: 72h
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, input: WBC}
            exp_annotations: {summary: "Predictions at a lack WBC far more often than in the last two weeks."}

  - name: a restart is no drift
    interval: 1h
    input_series:
      - {series: 'tamsin_sampled_predictions_total{instance="a"}', values: 0+500x60 0+500x20}
      - {series: 'tamsin_sampled_risks_total{instance="a",band="0-1%"}', values: 0+500x60 0+500x20}
      - {series: 'tamsin_sampled_missing_inputs_total{instance="a",input="WBC"}', values: 0+280x60 0+280x20}
    alert_rule_test:
      - {alertname: TamsinRisksDrifting, eval_time: 72h, exp_alerts: []}
      - {alertname: TamsinInputMissing, eval_time: 72h, exp_alerts: []}
