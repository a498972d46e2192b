// Erasing, in three steps: name the patients, review, and watch.

import { PAGE_SIZE, count, download, h, meter, pager, plural, show, table, tile } from "./dom.js";
import { link, progress, stateOf } from "./erasure.js";
import { patientIds, textOf } from "./registry.js";
import { ask, attempt, keepFresh } from "./site.js";

/** Small enough that the console never holds up the hub for long. */
const IDS_PER_CALL = 5000;
const STEPS = ["Name the patients", "Review", "Watch"];

export function erasePage(signal) {
  const steps = h("ol.steps");
  const body = h("div.stack", { tabindex: -1 });
  const step = (index, ...content) => {
    show(steps, STEPS.map((name, at) => h("li", { "aria-current": at === index && "step" }, name)));
    body.replaceChildren(...content);
    body.focus();
  };
  name({ step, signal });
  return [h("div.heading", h("h1", "Erase patients"), steps), body];
}

function* chunks(list) {
  for (let start = 0; start < list.length; start += IDS_PER_CALL) yield list.slice(start, start + IDS_PER_CALL);
}

function name(page) {
  const typed = h("textarea", { id: "ids", rows: 5, spellcheck: "false", autocomplete: "off" });
  const file = h("input", { id: "registry", type: "file", accept: ".csv,.tsv,.txt" });
  const message = h("p.error", { role: "alert" });
  const onsubmit = attempt(message, async () => {
    if (file.files.length && typed.value.trim()) throw new Error("give either typed ids or a file, not both");
    const ids = patientIds(file.files.length ? await textOf(file.files[0]) : typed.value);
    const patients = [];
    for (const patient_ids of chunks(ids)) {
      const found = await ask("/v1/erasures/preview", { patient_ids });
      found.patients.forEach((patient, index) => patients.push({ ...patient, patient_id: patient_ids[index] }));
    }
    review(page, patients);
  });
  page.step(0, h("form.card.narrow", { onsubmit },
    h("label", { for: "ids" }, "Patient ids"), h("p.note", "One to a line, exactly as the hospitals write them."), typed,
    h("label", { for: "registry" }, "Or a registry file"),
    h("p.note", "A plain list, or a CSV file with a column headed patient_id."), file,
    message, h("button.primary", "Review"), h("span.note", " Nothing is erased until you confirm.")));
}

/** A table of `patients`, a page at a time. `draw` brings it up to date. */
function paged(patients, headings, cellsOf) {
  let offset = 0;
  const view = { element: h("div"), visible: () => patients.slice(offset, offset + PAGE_SIZE) };
  view.draw = (to = offset) => {
    offset = to;
    show(view.element, table(headings, view.visible().map(cellsOf)), pager(offset, patients.length, view.draw));
  };
  view.draw();
  return view;
}

function review(page, patients) {
  const held = patients.filter((patient) => patient.records > 0);
  const records = held.reduce((sum, patient) => sum + patient.records, 0);
  const repeated = patients.filter((patient) => patient.erasure).length;
  const unknown = patients.filter((patient) => !patient.records && !patient.erasure).length;
  const list = paged(patients, ["Patient", "Records here", "Place here", "Earlier request"], (patient) => [
    h("code", patient.patient_id),
    patient.records ? count(patient.records) : h("span.note", "none"),
    patient.placements.map(({ shard, slice }) => `shard ${shard}, slice ${slice}`).join("; "),
    patient.erasure && stateOf(patient.erasure),
  ]);
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    for (const chunk of chunks(patients)) {
      await ask("/v1/erasures", { patient_ids: chunk.map((patient) => patient.patient_id) })
        .catch((error) => Promise.reject(new Error(`${error.message}. Some may be accepted; it is safe to press again`)));
    }
    watch(page, patients);
  });
  page.step(1,
    h("div.tiles",
      tile("Patients", count(patients.length), "to erase at every hospital"),
      tile("Held here", count(held.length), `with ${plural(records, "record")}`),
      tile("Not held here", count(unknown), "check these for typing errors", unknown ? "warn" : "plain"),
      tile("Already requested", count(repeated), "asking again changes nothing")),
    h("section.card.confirm",
      h("p", h("strong", "This cannot be undone. "), "Every hospital deletes these patients' records, the model is " +
        "rebuilt without them, and no record under these ids is ever stored again."),
      h("button", { onclick: () => name(page) }, "Cancel"),
      h("button.danger", { onclick }, `Erase ${plural(patients.length, "patient")}`), message),
    h("section.card", list.element));
}

function watch(page, patients) {
  const summary = h("div", { role: "status" });
  const isOpen = (patient) => patient.erasure?.state !== "complete";
  const list = paged(patients, ["Patient", "Request", "State", "Progress"], ({ patient_id, id, erasure }) =>
    [h("code", patient_id), link(id), stateOf(erasure ?? { state: "accepted" }), erasure && progress(erasure, Date.now())]);
  const quote = (text) => `"${text.replaceAll('"', '""')}"`;
  const receipts = () => download("erasure-receipts.csv", new Blob(
    ["patient_id,erasure_id\n", ...patients.map(({ patient_id, id }) => `${quote(patient_id)},${id}\n`)]));
  page.step(2,
    h("section.card", summary, h("p.note", "The requests are safely stored, and go on if you close this page."),
      h("div.actions", h("button", { onclick: receipts }, "Download receipts"), h("a.button", { href: "#requests" }, "All requests"))),
    h("section.card", list.element));

  // Open requests take turns, so that a blocked few do not hide the progress of the rest.
  let queue = patients.filter(isOpen);
  keepFresh(page.signal, async () => {
    const turn = queue.slice(0, IDS_PER_CALL);
    const asked = [...turn, ...list.visible().filter(isOpen)];
    if (asked.length) {
      const { erasures } = await ask("/v1/erasures/lookup", { ids: asked.map((patient) => patient.id) });
      asked.forEach((patient, index) => (patient.erasure = erasures[index]));
    }
    queue = [...queue.slice(turn.length), ...turn].filter(isOpen);
    const done = patients.length - queue.length;
    const words = `${count(done)} of ${count(patients.length)} complete`;
    show(summary, h("h2", words), meter(words, [["good", done], ["empty", queue.length]]));
    list.draw();
  });
}
