# One stay had two risks

**How it showed.** A stay got 12.7% with a row for every hour, and 23.3% without the hours in which nothing was measured. CDS Hooks and FHIR loads send no such rows,
and wards' tables do. On real ICU records, 81% of the measured hours had two risks.

**The cause.** The running summaries took one step for each row. After a gap, the new value was weighted as if it had held for the whole gap. Scores and
`Hour.rise` began at the first row, even an empty one. Learners also trained on empty rows, and a sequence model counted them in its window.

**The fix.** A row without a measurement leaves no trace, except that its age, sex, unit and time of admission pass to the next row. A gap is taken in
one step with the old values, so it costs the same at any length. Every learner trains on measured hours only, and a sequence model's past is those hours.
An empty hour still gets a risk. A value in a further column always counts as a measurement, even if it is a constant of the stay.

Each learner has a new identity, and checkpoints have a new digest. So a file from before is neither claimed nor readable, and no version keeps its name.

**The tests.** `empty_hours` loads twins with the two forms, and demands one version and the same bits singly and in a batch, for `ridge` and `mlp`. `examples` demands the same risks of the
trees and the GRU. `features::tests` has the rule itself.

**Accuracy.** Two hospitals had the 30,309 patients of the [model card](../../docs/model-card.md), with a quarter held out. 8.3% of hours are empty. This is AUROC in points, of one run each. Each run has
its own keys, and so its own shards and noise; that alone moves `mlp` by about 0.2.

| learner | trained with | before: all hours | measured hours, asked with empty rows | asked without | after: all hours | measured hours, either way |
|---|---|---|---|---|---|---|
| `ridge` | empty rows | 85.70 | 85.90 | 85.73 | 85.63 | 85.89 |
| `ridge` | none | 85.67 | 85.94 | 85.93 | 85.59 | 85.87 |
| `mlp` over it | empty rows | 84.06 | 84.29 | 84.00 | 83.67 | 83.95 |
| `mlp` over it | none | 83.89 | 84.05 | 83.95 | 83.91 | 84.16 |

**The cost.** Every site trains again from nothing after the upgrade. The base is back in seconds, and members take as long as they first did. The pinned name of a contribution has changed.
`too_small_to_hide` [had to follow](empty_rows_hide_a_small_hospital.md), since the noise goes by measured rows.
Nodes of the two releases refuse each other. A Python learner's sample has a measurement in every hour, so its model spec stays valid. The exception is a features file
in which every measurement has `seen`: the probe then has empty hours, the site may say that the learner has changed, and it must be proposed again.
