// A form that downloads a period as a CSV file.

import { download, h } from "./dom.js";
import { attempt, request } from "./site.js";

const DAY_MS = 24 * 3_600_000;

/** Days are in UTC, and the last is included. */
export function exporter(path, name, message) {
  const day = (label, ms) => h("input", { type: "date", "aria-label": label, required: true, value: new Date(ms).toISOString().slice(0, 10) });
  const [first, last] = [day("First day of the export", Date.now() - 30 * DAY_MS), day("Last day of the export", Date.now())];
  const onsubmit = attempt(message, async () => {
    const period = new URLSearchParams({ from: new Date(first.valueAsNumber).toISOString(), to: new Date(last.valueAsNumber + DAY_MS).toISOString(), format: "csv" });
    download(`${name}-${first.value}-to-${last.value}.csv`, await (await request(`${path}?${period}`)).blob());
  });
  return h("form", { onsubmit }, first, h("span.note", "to"), last, h("button", "Export"));
}
