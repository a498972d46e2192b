// Receipts pair each patient's id with its request. The site keeps no patient ids, so only a page that has the list can
// fill in that column.

import { downloadCsv, h } from "./dom.js";
import { isWhole } from "./erasure.js";
import { ask, attempt } from "./site.js";

/** Small enough that a long list never holds up the hub for long. */
export const IDS_PER_LOOKUP = 5000;

/** `patients` are `{id, patient_id}`. The outcomes are fetched at the click, so that the file is never out of date. */
export function receiptsButton(patients, reference) {
  const message = h("span.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    const rows = [["patient_id", "erasure_id", "reference", "outcome"]];
    for (let start = 0; start < patients.length; start += IDS_PER_LOOKUP) {
      const some = patients.slice(start, start + IDS_PER_LOOKUP);
      const { erasures } = await ask("/v1/erasures/lookup", { ids: some.map(({ id }) => id) });
      erasures.forEach((erasure, index) => erasure &&
        rows.push([some[index].patient_id ?? "", erasure.id, reference ?? erasure.reference ?? "", isWhole(erasure) ? erasure.outcome : ""]));
    }
    downloadCsv("erasure-receipts.csv", rows);
  });
  return [h("button", { "data-key": "receipts", onclick }, "Download receipts"), message];
}
