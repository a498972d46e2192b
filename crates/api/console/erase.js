// Erasing, in three steps: name the patients, review what will be found, and follow the requests.

import { callout, count, downloadCsv, facts, fold, h, meter, paged, plural, show, tile } from "./dom.js";
import { LINKED_HEADINGS, draftLink, linkedCells } from "./draft.js";
import { draftMark } from "./drafts.js";
import { askedBy, caseOf, isWhole, link, notFoundHint, progress, standing } from "./erasure.js";
import { listFields, owner, preview, send } from "./list.js";
import { ask, attempt, hospitalName, keepFresh } from "./site.js";

/** Small enough that following a long list never holds up the hub for long. */
const IDS_PER_LOOKUP = 5000;
const STEPS = ["Name the patients", "Review", "Follow"];

export function erasePage(signal) {
  const steps = h("ol.steps");
  const body = h("div.stack", { tabindex: -1 });
  const step = (index, ...content) => {
    show(steps, STEPS.map((name, at) => h("li", { "aria-current": at === index && "step" }, name)));
    body.replaceChildren(...content.filter(Boolean));
    body.focus({ preventScroll: true });
    scrollTo(0, 0);
  };
  name({ step, signal });
  return [h("div.heading", h("h1", "Erase patients"), steps), body];
}

function name(page) {
  const fields = listFields();
  const reference = h("input", { id: "reference", type: "text", maxlength: 128, autocomplete: "off", "aria-describedby": "reference-help" });
  const message = h("p.error", { role: "alert" });
  const back = () => page.step(0, form);
  const onsubmit = attempt(message, async () => {
    const found = await preview(await fields.read());
    review({ ...page, back, reference: reference.value.trim() || undefined, unusedColumns: fields.unusedColumns }, found);
  });
  const form = h("form.card.narrow", { onsubmit },
    h("label", { for: "reference" }, "Case reference"),
    h("p.note", { id: "reference-help" }, "Optional, such as DSR-42. It is kept for good, so it must not name a patient."),
    reference, fields.elements, message,
    h("div.actions", h("button.primary", "Review"), h("span.note", "The look-up is recorded. Nothing is erased until you confirm.")));
  back();
}

const rowAndId = ({ line, patient_id }) => [count(line), h("code", patient_id)];
const linked = (patient) => patient.linked && h("span.chip.busy", `and ${plural(patient.linked.length, "linked identifier")}`);

/** Each linked identifier that erasing `patients` would take along, with the patient that it is linked to. */
const linksOf = (patients) => patients.flatMap((patient) => (patient.linked ?? []).map((other) => ({ patient, other })));

function review(page, { patients, unknown_sites, needs_approval }) {
  const [found, missing, repeated] = ["found", "not_found", "already_requested"]
    .map((forecast) => patients.filter((patient) => patient.forecast === forecast));
  const withLinks = patients.filter(linked);
  const section = (title, list, headings, cellsOf) =>
    list.length > 0 && h("section.card", { "aria-label": title }, h("h2", title), paged(list, headings, cellsOf).element);
  // Those with links come first, since a wrong link would erase somebody else.
  const linkedFirst = found.toSorted((a, b) => b.identifiers - a.identifiers);
  page.step(1,
    h("div.tiles",
      tile("Will be found", count(found.length), `of ${count(patients.length)} on the list, across the network`),
      tile("Will not be found", count(missing.length), missing.length ? "check these before you confirm" : "every identifier is known", missing.length ? "warn" : "plain"),
      tile("Already requested", count(repeated.length), "asking again changes nothing"),
      tile("With linked identifiers", count(withLinks.length), "erased under every one of them")),
    unknown_sites.length > 0 && callout("warn", `It is not known who has records at ${unknown_sites.map(hospitalName).join(", ")}`,
      h("p", "Anyone on this list may, even those shown as not found. The requests will stay open until that is known.")),
    missing.length > 0 && notFound(page, missing, patients.filter((patient) => patient.forecast !== "not_found")),
    owners(page, patients),
    section("Linked identifiers, which are erased too", linksOf(patients), ["Row", "Linked to", ...LINKED_HEADINGS],
      ({ patient, other }) => [...rowAndId(patient), ...linkedCells(other)]),
    section("A linked identifier waits in a draft", patients.filter((patient) => patient.drafts), ["Row", "Patient", "Draft"],
      (patient) => [...rowAndId(patient), patient.drafts.map(draftLink)]),
    confirmation(page, patients, needs_approval),
    section("Will be found", linkedFirst, ["Row", "Patient", "Whose number", "Held at", "Records here under this id"], (patient) => [
      count(patient.line), [h("code", patient.patient_id), " ", linked(patient)], owner(patient), plural(patient.hospitals, "hospital"),
      patient.records ? count(patient.records) : h("span.note", "none"),
    ]),
    section("Already requested", repeated, ["Row", "Patient", "Whose number", "Request", "Status", "Case reference", "Asked by"], (patient) =>
      [...rowAndId(patient), owner(patient), ...(patient.erasure ? requestCells(patient.erasure) : ["", "", "", ""])]),
    placements(found.filter((patient) => patient.placements.length)));
}

/** The tables show a page at a time, so this says at a glance whose numbers the whole list was taken for. */
function owners({ unusedColumns }, patients) {
  const counts = new Map();
  for (const name of patients.map(owner)) counts.set(name, (counts.get(name) ?? 0) + 1);
  return h("section.card.stack", { "aria-label": "Whose numbers these are" },
    h("h2", "Whose numbers these are"),
    h("ul", [...counts].map(([name, number]) => h("li", h("strong", name), `: ${plural(number, "identifier")}`))),
    unusedColumns.length > 0 && h("p.note", `Columns not used: ${unusedColumns.join(", ")}.`));
}

const requestCells = (erasure) => [link(erasure.id), standing(erasure), caseOf(erasure), askedBy(erasure)];

function notFound(page, missing, others) {
  const message = h("p.error", { role: "alert" });
  const save = () => downloadCsv("not-found.csv", [["row", "patient_id"], ...missing.map(({ line, patient_id }) => [line, patient_id])]);
  // A shorter list may need no approval, so it is reviewed afresh.
  const leaveOut = attempt(message, async () => review(page, await preview(others)));
  return callout("warn", "Will not be found",
    h("p", "No hospital is known to hold these identifiers. Erasing one that nobody holds removes nothing, and blocks it for good."),
    notFoundHint(),
    paged(missing, ["Row", "Identifier", "Whose number"], (patient) => [count(patient.line), [h("code", patient.patient_id), " ", linked(patient)], owner(patient)]).element,
    h("div.actions", others.length > 0 && h("button", { onclick: leaveOut }, "Leave these out"), h("button", { onclick: save }, "Download these")),
    message);
}

const placements = (patients) => patients.length > 0 && fold("Technical details",
  paged(patients, ["Row", "Patient", "Place in this hospital's model"], (patient) =>
    [...rowAndId(patient), patient.placements.map(({ shard, slice }) => `shard ${shard}, slice ${slice}`).join("; ")]).element);

function confirmation(page, patients, needsApproval) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    try {
      // The site erases no linked identifier but these, whatever has been linked since the review.
      const reviewed = [...new Set(linksOf(patients).map(({ other }) => other.id))];
      await send("/v1/erasures", patients, { reference: page.reference, reviewed });
    } catch (error) {
      if (error.problem?.draft) return drafted(page, patients);
      throw error.problem?.status < 500 ? error : new Error(`${error.message}. It is safe to press again`);
    }
    follow(page, patients);
  });
  const what = plural(patients.length, "patient");
  return h("section.card.confirm",
    h("div",
      h("p", h("strong", "This cannot be undone. "), "Every hospital deletes these patients' records, the model is " +
        "rebuilt without them, and no record under their identifiers is ever stored again."),
      needsApproval && h("p", h("strong", "A second person must approve this list. "), "Until then it is only a draft."),
      h("p.note", page.reference ? `Case reference: ${page.reference}` : "No case reference")),
    h("button", { onclick: page.back }, "Change the list"),
    h(needsApproval ? "button.primary" : "button.danger", { onclick }, needsApproval ? `Send ${what} for approval` : `Erase ${what}`),
    message);
}

function drafted(page, patients) {
  page.step(1, h("section.card.draft.stack.narrow",
    h("div.heading", h("h2", "Waiting for a second person"), draftMark()),
    h("p", "Nothing has been erased, and no deadline runs. Ask a colleague who may erase to approve the list under Drafts. " +
      "Give them your copy of it to check, since Tamsin keeps no patient ids."),
    facts({ "Patients": count(patients.length), "Case reference": caseOf(page) }),
    h("div.actions", h("a.button", { href: "#drafts" }, "See the drafts"))));
}

function follow(page, patients) {
  const summary = h("div", { role: "status" });
  const advice = h("div");
  const isOpen = (patient) => !isWhole(patient.erasure);
  const list = paged(patients, ["Row", "Patient", "Request", "Status", "Case reference", "Asked by", "Deadline"], (patient) => [
    ...rowAndId(patient),
    ...(patient.erasure
      ? [...requestCells(patient.erasure), progress(patient.erasure, Date.now())]
      : [link(patient.id), standing({ state: "accepted" }), caseOf(page), "", ""]),
  ]);
  const receipts = () => downloadCsv("erasure-receipts.csv", [
    ["patient_id", "erasure_id", "reference", "outcome"],
    ...patients.map(({ patient_id, id, erasure }) => [patient_id, id, page.reference ?? "", isWhole(erasure) ? erasure.outcome : ""]),
  ]);
  page.step(2,
    h("section.card", summary, h("p.note", "The requests are safely stored, and go on if you close this page."),
      h("div.actions", h("button", { onclick: receipts }, "Download receipts"), h("a.button", { href: "#requests" }, "All requests"))),
    advice, h("section.card", list.element));

  // Open requests take turns, so that a blocked few do not hide the progress of the rest.
  let queue = patients;
  keepFresh(page.signal, async () => {
    const turn = queue.slice(0, IDS_PER_LOOKUP);
    const asked = [...turn, ...list.visible().filter(isOpen)];
    if (asked.length) {
      const { erasures } = await ask("/v1/erasures/lookup", { ids: asked.map((patient) => patient.id) });
      asked.forEach((patient, index) => (patient.erasure = erasures[index]));
    }
    queue = [...queue.slice(turn.length), ...turn].filter(isOpen);
    const [erased, missing] = ["erased", "not_found"].map((outcome) => patients.filter((patient) => !isOpen(patient) && patient.erasure.outcome === outcome).length);
    const drafted = queue.filter((patient) => patient.erasure?.drafts).length;
    const words = [`${count(erased)} of ${count(patients.length)} erased`, missing && `${count(missing)} held by nobody`,
      queue.length - drafted && `${count(queue.length - drafted)} in progress`, drafted && `${count(drafted)} with a linked id in a draft`].filter(Boolean).join(", ");
    show(summary, h("h2", words), meter(words, [["good", erased], ["warn", missing], ["empty", queue.length]]));
    show(advice, missing > 0 && callout("warn", `Nothing was erased for ${plural(missing, "identifier")} that nobody held`, notFoundHint()));
    list.draw();
  });
}
