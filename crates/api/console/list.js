// A list of patients: the fields that take it, and what the network says of it. The site reads the list, as it does
// for the command line.

import { callout, count, h, paged, plural } from "./dom.js";
import { ask, request } from "./site.js";

/** The most that the site takes at once. A list is never sent in parts, since each part would be a draft of its own. */
const PATIENTS_MAX = 50_000;
const ROWS_SHOWN = 10;

/** `read` resolves to the `{patient_id, line}` of what was typed or chosen. If that is refused, the fields show why. */
export function listFields() {
  const typed = h("textarea", { id: "ids", rows: 5, spellcheck: "false", autocomplete: "off", "aria-describedby": "ids-help" });
  const file = h("input", { id: "registry", type: "file", accept: ".csv,.tsv,.txt", "aria-describedby": "registry-help" });
  const [faults, choices] = [h("div"), h("div")];
  const remove = h("button", { type: "button", hidden: true }, "Remove the file");
  const elements = [
    h("label", { for: "ids" }, "Patient ids"),
    h("p.note", { id: "ids-help" }, "One to a line. Write another hospital's number after its code, like ", h("code.whole", "site-2|B-77120"), "."),
    typed,
    h("label", { for: "registry" }, "Or a registry file"),
    h("p.note", { id: "registry-help" }, "A plain list, or a CSV file with a column headed patient_id, and perhaps one headed hospital."),
    h("div.file", file, remove), faults, choices,
  ];
  // A column that could be ignored in one list may matter in the next.
  const forgetList = () => {
    choices.replaceChildren();
    remove.hidden = !file.files.length;
  };
  const removeFile = () => {
    file.value = "";
    forgetList();
  };
  // The faults of a typed list stay in view while they are mended.
  typed.oninput = forgetList;
  file.onchange = () => {
    faults.replaceChildren();
    forgetList();
  };
  remove.onclick = () => {
    removeFile();
    faults.replaceChildren();
    file.dispatchEvent(new Event("input", { bubbles: true }));
    file.focus();
  };
  const boxes = () => [...choices.querySelectorAll("input")];
  const fields = { elements, notes: [] };
  fields.read = async () => {
    faults.replaceChildren();
    if (file.files.length && typed.value.trim()) throw new Error("give either typed ids or a file, not both");
    if (!file.files.length && !typed.value.trim()) throw new Error("the list is empty; type the patients' ids, or choose a file");
    // A browser refuses to read a file that was saved or moved after it was chosen.
    const bytes = await (file.files[0] ?? new Blob([typed.value])).arrayBuffer().catch(() => {
      removeFile();
      throw new Error("the file was changed or moved after you chose it, so choose it again");
    });
    const ignored = boxes().filter((box) => box.checked).map((box) => box.value.replaceAll(",", ""));
    const list = await ask(`/v1/lists/read?${new URLSearchParams({ ignore: ignored.join(",") })}`, bytes);
    fields.notes = notesOn(list);
    if (!list.faults.length) return list.patients;
    const table = paged(list.faults, ["Row", "What is wrong"], ({ line, problem }) => [count(line), problem]);
    faults.append(callout("bad", "What to mend", table.element));
    for (const column of new Set(list.faults.map((fault) => fault.column))) {
      if (column && !boxes().some((box) => box.value === column)) choices.append(choice(column));
    }
    throw new Error(`the list has ${plural(list.faults.length, "fault")}`);
  };
  return fields;
}

/** What the site left out of a list that it has read. */
const notesOn = ({ unused_columns, repeated_lines = [] }) => [
  repeated_lines.length > 0 && `Left out ${plural(repeated_lines.length, "row")} that repeated an earlier patient: ` +
    `${repeated_lines.slice(0, ROWS_SHOWN).join(", ")}${repeated_lines.length > ROWS_SHOWN ? " and others" : ""}.`,
  unused_columns.length > 0 && `Columns not used: ${unused_columns.join(", ")}.`,
].filter(Boolean);

const choice = (column) =>
  h("label.choice", h("input", { type: "checkbox", value: column }), ` Ignore “${column}”: it does not say whose number an id is`);

export async function send(path, list, more = {}) {
  if (list.length > PATIENTS_MAX) throw new Error(`a list may have ${count(PATIENTS_MAX)} patients at most; split this one`);
  const response = await request(path, { patient_ids: list.map((patient) => patient.patient_id), ...more });
  return { listId: response.headers.get("Location")?.split("/").pop(), ...(await response.json()) };
}

/** What erasing `list` would find across the network. Each patient keeps its id and line. It refuses a `reference` that erasing would. */
export async function preview(list, reference) {
  const found = await send("/v1/erasures/preview", list, { reference });
  return { ...found, patients: found.patients.map((patient, index) => ({ patient_id: list[index].patient_id, line: list[index].line, ...patient })) };
}

/** The hospital that gave a previewed patient's number, or else the system that it is in. */
export const owner = ({ hospital, system }) => hospital ?? (system === "shared" ? "All hospitals (shared)" : system);

/** The site numbers the stays of a list, and the console's forms have only one. */
export const withoutRow = (error) => new Error(error.message.replace(/^row 1: /, ""));

export const previewStay = (body) => ask("/v1/erasures/stays/preview", body).catch((error) => Promise.reject(withoutRow(error)));
