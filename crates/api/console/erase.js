// Erasing, in three steps: name the patients, review what will be found, and follow the requests.

import { callout, count, downloadCsv, fold, h, paged, plural, show, tile } from "./dom.js";
import { LINKED_HEADINGS, draftLink, linkedCells } from "./draft.js";
import { notFoundHint } from "./erasure.js";
import { follow, followAgain, followDraft, requestCells, rowAndId } from "./follow.js";
import { listFields, owner, preview, send } from "./list.js";
import { largeShare, shares, unmatched } from "./reach.js";
import { IDS_PER_LOOKUP, receiptsButton } from "./receipts.js";
import { attempt, hospitalName } from "./site.js";
import { stayPage } from "./stay.js";
import { discard, hasTyped, keep } from "./typed.js";

const STEPS = ["Name the patients", "Review", "Follow"];

/** Each step has an address, so that the browser's Back button works. The list itself is only ever in this tab's memory. */
const [NAME, REVIEW, FOLLOW] = ["#erase", "#erase/review", "#erase/follow"];

/** Counts the changes to the form, so that a late answer can tell whether the form still has its list. */
let edits = 0;
/** What draws each later step that has been reached, by its address. */
const reached = new Map();

/** Whether reloading the page would lose patient ids that somebody gave it. */
export const hasList = () => reached.size > 0 || hasTyped();

/** A review is one person's, of one list. It goes when either may change. */
export const leaveReview = () => reached.delete(REVIEW);

export function erasePage(signal) {
  if (location.hash === "#erase/stay") return stayPage(signal);
  const steps = h("ol.steps");
  const body = h("div.stack", { tabindex: -1 });
  const step = (index, ...content) => {
    show(steps, STEPS.map((name, at) => h("li", { "aria-current": at === index && "step" }, name)));
    body.replaceChildren(...content.filter(Boolean));
    body.focus({ preventScroll: true });
    scrollTo(0, 0);
  };
  if (reached.has(location.hash)) {
    reached.get(location.hash)({ step, signal });
  } else if (location.hash === FOLLOW && history.state?.listId) {
    followAgain({ step, signal }, history.state.listId);
  } else {
    leaveReview();
    history.replaceState(null, "", NAME);
    step(0, keep("list", newForm));
  }
  return [h("div.heading", h("h1", "Erase patients"), steps), body];
}

function newForm() {
  const fields = listFields();
  const reference = h("input", { id: "reference", type: "text", autocomplete: "off", "aria-describedby": "reference-help" });
  const message = h("p.error", { role: "alert" });
  const onsubmit = attempt(message, async () => {
    const [editsBefore, text] = [edits, reference.value.trim() || undefined];
    const found = await preview(await fields.read(), text);
    if (edits !== editsBefore) throw new Error("the form was changed while the list was looked up, so review it again");
    if (!element.isConnected) return;
    keepReview({ reference: text, notes: fields.notes, edition: edits }, found);
    location.hash = REVIEW;
  });
  function oninput() {
    edits += 1;
    message.textContent = "";
  }
  const element = h("form.card.narrow", { onsubmit, oninput },
    h("label", { for: "reference" }, "Case reference"),
    h("p.note", { id: "reference-help" }, "Optional, such as DSR-42. It is kept for good, so it must not name a patient."),
    reference, fields.elements, message,
    h("div.actions", h("button.primary", "Review"), h("span.note", "The look-up is recorded. Nothing is erased until you confirm.")),
    h("p.note", h("a", { href: "#erase/stay" }, "Remove only one stay of a patient")),
    h("p.note", h("a", { href: "#erase/retention" }, "Set how long stays are kept")));
  return element;
}

const keepReview = ({ reference, notes, edition }, found) => reached.set(REVIEW, (page) => review({ ...page, reference, notes, edition }, found));

/** The list is with the site, so the review cannot be confirmed again. The form is emptied, unless it has been changed since. */
function sent({ reference, edition }, listId, draw) {
  if (edition === edits) discard("list");
  leaveReview();
  reached.set(FOLLOW, (page) => {
    // The browser keeps this across a reload. It names no patient.
    history.replaceState({ listId }, "");
    draw({ ...page, reference });
  });
  if (location.hash.startsWith(NAME)) location.replace(FOLLOW);
}

const linked = (patient) => patient.linked && h("span.chip.busy", `and ${plural(patient.linked.length, "linked identifier")}`);

/** Each linked identifier that erasing `patients` would take along, with the patient that it is linked to. */
const linksOf = (patients) => patients.flatMap((patient) => (patient.linked ?? []).map((other) => ({ patient, other })));

/** A hospital goes on listing a patient whose stays were erased one by one, but it has no records to find. */
const forecastOf = ({ forecast, all_stays_erased, hospitals, identifiers }) =>
  (forecast === "found" && all_stays_erased && hospitals === 1 && identifiers === 1 ? "emptied" : forecast);

function review(page, { patients, unknown_sites, needs_approval, reach }) {
  const [found, emptied, missing, repeated] = ["found", "emptied", "not_found", "already_requested"]
    .map((forecast) => patients.filter((patient) => forecastOf(patient) === forecast));
  const withLinks = patients.filter(linked);
  const section = (title, list, headings, cellsOf, ...more) =>
    list.length > 0 && h("section.card", { "aria-label": title }, h("h2", title), paged(list, headings, cellsOf).element, more);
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
    patients.length > 1 && unmatched(reach),
    largeShare(reach),
    missing.length > 0 && notFound(page, missing, patients.filter((patient) => patient.forecast !== "not_found")),
    section("Each of their stays has been erased already", emptied, ["Row", "Patient"], rowAndId,
      h("p.note", "No records are left to delete. Erasing these patients also keeps out any that are sent later.")),
    patients.length > 1 && shares(reach),
    owners(page, patients),
    section("Linked identifiers, which are erased too", linksOf(patients), ["Row", "Linked to", ...LINKED_HEADINGS],
      ({ patient, other }) => [...rowAndId(patient), ...linkedCells(other)]),
    section("A linked identifier waits in a draft", patients.filter((patient) => patient.drafts), ["Row", "Patient", "Draft"],
      (patient) => [...rowAndId(patient), patient.drafts.map(draftLink)]),
    wouldWait(patients.filter((patient) => patient.would_wait)),
    confirmation(page, patients, needs_approval),
    section("Will be found", linkedFirst, ["Row", "Patient", "Whose number", "Held at", "Records here under this id"], (patient) => [
      count(patient.line), [h("code", patient.patient_id), " ", linked(patient)], owner(patient), plural(patient.hospitals, "hospital"),
      patient.records ? count(patient.records) : h("span.note", patient.all_stays_erased ? "none: each stay was erased" : "none"),
    ]),
    section("Already requested", repeated, ["Row", "Patient", "Whose number", "Request", "Status", "Case reference", "Asked by"], (patient) =>
      [...rowAndId(patient), owner(patient), ...(patient.erasure ? requestCells(patient.erasure) : ["", "", "", ""])],
    h("div.actions", receiptsButton(repeated))),
    placements(found.filter((patient) => patient.placements.length)));
}

const wouldWait = (patients) => patients.length > 0 && callout("warn", "Some charts will wait in a draft",
  h("p", "They may be these patients', but nothing proves it, so they are not erased now. They leave the model, and the request " +
    "may stay open until somebody has decided them under Drafts."),
  paged(patients, ["Row", "Patient", "Will wait"], (patient) => [...rowAndId(patient), plural(patient.would_wait, "chart")]).element);

/** The tables show a page at a time, so this says at a glance whose numbers the whole list was taken for. */
function owners({ notes }, patients) {
  const counts = new Map();
  for (const name of patients.map(owner)) counts.set(name, (counts.get(name) ?? 0) + 1);
  return h("section.card.stack", { "aria-label": "Whose numbers these are" },
    h("h2", "Whose numbers these are"),
    h("ul", [...counts].map(([name, number]) => h("li", h("strong", name), `: ${plural(number, "identifier")}`))),
    notes.map((note) => h("p.note", note)));
}

function notFound(page, missing, others) {
  const message = h("p.error", { role: "alert" });
  const save = () => downloadCsv("not-found.csv", [["row", "patient_id"], ...missing.map(({ line, patient_id }) => [line, patient_id])]);
  // A shorter list may need no approval, so it is reviewed afresh.
  const leaveOut = attempt(message, async () => {
    const found = await preview(others, page.reference);
    if (page.signal.aborted) return;
    keepReview(page, found);
    review(page, found);
  });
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
    // A long list is followed by its counts, so it needs no receipt for each patient.
    const path = patients.length > IDS_PER_LOOKUP ? "/v1/erasure-lists" : "/v1/erasures";
    let reply;
    try {
      // The site erases no linked identifier but these, whatever has been linked since the review.
      const reviewed = [...new Set(linksOf(patients).map(({ other }) => other.id))];
      reply = await send(path, patients, { reference: page.reference, reviewed, draft_only: needsApproval });
    } catch (error) {
      if (error.problem?.draft) return sent(page, error.problem.list, (next) => followDraft(next, patients, error.problem.draft, error.problem.list));
      throw error;
    }
    sent(page, reply.id ?? reply.listId, (next) => follow(next, patients, reply.id));
  });
  const what = plural(patients.length, "patient");
  return h("section.card.confirm",
    h("div",
      h("p", h("strong", "This cannot be undone. "), "Every hospital deletes these patients' records, the model is " +
        "rebuilt without them, and no record under their identifiers is ever stored again."),
      needsApproval && h("p", h("strong", "A second person must approve this list. "), "Until then it is only a draft."),
      h("p.note", page.reference ? `Case reference: ${page.reference}` : "No case reference")),
    h("button", { onclick: () => history.back() }, "Change the list"),
    h(needsApproval ? "button.primary" : "button.danger", { onclick }, needsApproval ? `Send ${what} for approval` : `Erase ${what}`),
    message);
}
