// A list of patients: the fields that take it, and what the network says of it.

import { count, h } from "./dom.js";
import { patientIds, textOf } from "./registry.js";
import { ask } from "./site.js";

/** The most that the site takes at once. A list is never sent in parts, since each part would be a draft of its own. */
const PATIENTS_MAX = 50_000;

/** `read` resolves to the `{patient_id, line}` of what was typed or chosen. */
export function listFields() {
  const typed = h("textarea", { id: "ids", rows: 5, spellcheck: "false", autocomplete: "off", "aria-describedby": "ids-help" });
  const file = h("input", { id: "registry", type: "file", accept: ".csv,.tsv,.txt", "aria-describedby": "registry-help" });
  const elements = [
    h("label", { for: "ids" }, "Patient ids"),
    h("p.note", { id: "ids-help" }, "One to a line. Write another hospital's number after its code, like ", h("code.whole", "site-2|B-77120"), "."),
    typed,
    h("label", { for: "registry" }, "Or a registry file"),
    h("p.note", { id: "registry-help" }, "A plain list, or a CSV file with a column headed patient_id."),
    file,
  ];
  async function read() {
    if (file.files.length && typed.value.trim()) throw new Error("give either typed ids or a file, not both");
    return patientIds(file.files.length ? await textOf(file.files[0]) : typed.value);
  }
  return { elements, read };
}

/** Sends `list` to a route. The site counts a refused id's row in what was sent, which has no heading, blanks or repeats. */
export async function send(path, list, more = {}) {
  if (list.length > PATIENTS_MAX) throw new Error(`a list may have ${count(PATIENTS_MAX)} patients at most; split this one`);
  try {
    return await ask(path, { patient_ids: list.map((patient) => patient.patient_id), ...more });
  } catch (error) {
    const refused = list[error.problem?.row - 1];
    if (!refused) throw error;
    throw new Error(`the id “${refused.patient_id}” in row ${refused.line} is refused: ${ruleOf(error)}`);
  }
}

export const ruleOf = (error) => error.message.replace(/^row \d+: /, "");

/** What erasing `list` would find across the network. Each patient keeps its id and line. */
export async function preview(list) {
  const found = await send("/v1/erasures/preview", list);
  return { ...found, patients: found.patients.map((patient, index) => ({ ...list[index], ...patient })) };
}
