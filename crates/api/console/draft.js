// One draft in full: every identifier that approving it would erase, and ways to check them. The approval carries the
// fingerprint of what is on the screen, so the site refuses it if a link has changed the list since.

import { callout, count, facts, fold, h, moment, openDialog, paged, plural, show, table } from "./dom.js";
import { caseOf, link, person } from "./erasure.js";
import { listFields, owner, preview, previewStay } from "./list.js";
import { largeShare, sentence, shares, unmatched } from "./reach.js";
import { receiptsButton } from "./receipts.js";
import { hasRole } from "./sign-in.js";
import { ask, attempt, hospitalName, session } from "./site.js";

export const isList = (draft) => draft.kind === "list";
export const titleOf = (draft) => (isList(draft) ? `A list of ${plural(draft.named, draft.is_of_stays ? "single stay" : "patient")}` : "Another identifier of an erased patient");

export const draftLink = (id) => h("button.quiet", { "data-key": id, onclick: () => openDraft(id) }, "Open the draft");

const systemName = (system) => owner({ system: system ? hospitalName(system) : "not known" });
const heldAt = (holders) => holders.map(hospitalName).join(", ") || "no hospital";

export const LINKED_HEADINGS = ["Whose number", "Linked by", "Link sent from"];

/** Only the hospital that sent a link knows who sent it. */
export const linkedCells = ({ system, linked_by, linked_at_site }) =>
  [systemName(system), linked_by ? person(linked_by) : h("span.note", "not known here"), hospitalName(linked_at_site)];

/** Nothing for a draft that is no more than its title says. */
export const whyItWaits = ({ is_batch, why_drafted }) =>
  is_batch ? h("p", "These stays are past this hospital's limit on their age, and leave only once a second person has approved.")
    : why_drafted && h("p", h("strong.bad", sentence(why_drafted)));

export function particulars(draft) {
  const systems = new Set((draft.linked ?? []).map(({ system }) => systemName(system)));
  return facts({
    "Case reference": isList(draft) && caseOf(draft),
    "Admitted before": draft.admitted_before,
    "Held": draft.reach && !draft.is_of_stays && `${count(draft.reach.held)} of ${count(draft.named)}`,
    "Links add": isList(draft) && draft.patients > draft.named && plural(draft.patients - draft.named, "identifier"),
    "Earlier request": draft.linked_to && link(draft.linked_to),
    "Whose number": !isList(draft) && [...systems].join(", "),
    [isList(draft) ? "Asked by" : "Linked by"]: draft.requested_by ? person(draft.requested_by) : h("span.note", "not known here"),
    "Link sent from": draft.linked_at_site && hospitalName(draft.linked_at_site),
    "Waiting since": moment(draft.created_at),
    "Decide by": draft.due_at && [moment(draft.due_at), " ", new Date(draft.due_at) <= new Date() && h("strong.bad", "Overdue")],
  });
}

/** `approved` is given the news of an approval. */
export function openDraft(id, approved) {
  const [body, message] = [h("div.stack"), h("p.error", { role: "alert" })];
  approved ??= (...news) => body.replaceChildren(callout(...news));
  /** The patient ids that the approver has compared with the draft, by the ids of their requests. */
  const patientIds = new Map();
  async function draw(earlier) {
    const draft = await ask(`/v1/drafts/${id}`);
    const onclick = attempt(message, async () => {
      try {
        const { erasures } = await ask(`/v1/drafts/${id}/approve?review=${draft.review}`, {});
        approved("good", `Approved: ${plural(erasures.length, "request")} accepted`, h("p", "Follow them under ", h("a", { href: "#requests" }, "Requests"), "."),
          erasures.some(({ id }) => !patientIds.has(id)) && h("p.note", "Tamsin keeps no patient ids. For receipts that have them all, review the list under Erase."),
          h("div.actions", receiptsButton(erasures.map(({ id }) => ({ id, patient_id: patientIds.get(id) })), draft.reference)));
      } catch (error) {
        if (error.kind !== "draft-changed") throw error;
        await draw(draft);
      }
    });
    const isOwnList = isList(draft) && draft.requested_by === session.caller.name && !draft.approved_by;
    const mayApprove = hasRole(session.caller, "erase") && !isOwnList;
    body.replaceChildren(...h("div",
      earlier && change(earlier, draft),
      h("h3", titleOf(draft)), whyItWaits(draft), particulars(draft),
      draft.reach && (draft.named > 1 || draft.reach.is_partly_unmatched) && [unmatched(draft.reach), largeShare(draft.reach), shares(draft.reach)],
      linkedIdentifiers(draft, earlier),
      mayApprove && [
        draft.is_of_stays ? fold("Check it against a stay's ids", stayComparison(draft))
          : fold(isList(draft) ? "Check it against your copy of the list" : "Check it against an id that you have", comparison(draft, patientIds)),
        h("div.confirm",
          h("p", h("strong", "This cannot be undone. "), draft.is_of_stays
            ? "This hospital deletes these stays, and keeps their patients' others."
            : "Every hospital deletes the records under these identifiers. If a link is wrong, they are somebody else's."),
          h("button.danger", { onclick }, `Approve and erase ${plural(draft.patients, draft.is_of_stays ? "stay" : "identifier")}`)),
      ]).children);
    body.querySelector(".callout")?.scrollIntoView();
  }
  openDialog("Draft: not yet requested", body, message);
  attempt(message, () => draw())(new Event("open"));
}

function without(these, those) {
  const left = new Set(these);
  for (const id of those) left.delete(id);
  return [...left];
}

function change(earlier, draft) {
  const [added, gone] = [without(draft.erasures, earlier.erasures), without(earlier.erasures, draft.erasures)];
  return callout("bad", "Nothing was erased: the draft has changed",
    h("p", `Since you opened it, links have added ${plural(added.length, "identifier")} and taken away ${count(gone.length)}. Check it again.`));
}

function linkedIdentifiers({ linked = [] }, earlier) {
  const seen = new Set(earlier?.erasures);
  const isNew = ({ id }) => Boolean(earlier) && !seen.has(id);
  const hasHolders = linked.some(({ holders }) => holders);
  const cells = (each) => [
    [h("code", each.id.slice(0, 12)), " ", isNew(each) && h("span.chip.warn", "new")], ...linkedCells(each),
    ...(hasHolders ? [heldAt(each.holders)] : []),
  ];
  const headings = ["Linked identifier", ...LINKED_HEADINGS, ...(hasHolders ? ["Held at"] : [])];
  return linked.length > 0 && h("section", { "aria-label": "Linked identifiers" },
    paged(linked.toSorted((a, b) => isNew(b) - isNew(a)), headings, cells).element);
}

/** The site keeps no patient ids, so the only way to see whom a draft names is to name them again. */
function comparison(draft, patientIds) {
  const fields = listFields();
  const [message, verdict] = [h("p.error", { role: "alert" }), h("div", { role: "status" })];
  let edits = 0;
  const oninput = () => {
    edits += 1;
    show(verdict);
  };
  const onsubmit = attempt(message, async () => {
    show(verdict);
    const compared = edits;
    const copy = await preview(await fields.read());
    if (edits !== compared) return;
    for (const { id, patient_id } of copy.patients) patientIds.set(id, patient_id);
    show(verdict, (isList(draft) ? compareList : compareIds)(draft, copy));
  });
  return h("form.stack", { onsubmit, oninput }, h("div", fields.elements, message, h("button", "Compare")), verdict);
}

function stayComparison({ erasures }) {
  const [patient, encounter] = ["draft-patient", "draft-encounter"].map((id) => h("input", { id, type: "text", autocomplete: "off", required: true }));
  const [message, verdict] = [h("p.error", { role: "alert" }), h("div", { role: "status" })];
  const typed = () => ({ patient_id: patient.value.trim(), encounter_id: encounter.value.trim() });
  const onsubmit = attempt(message, async () => {
    show(verdict);
    const named = typed();
    const { stays: [stay] } = await previewStay({ stays: [named] });
    if (JSON.stringify(named) !== JSON.stringify(typed())) return;
    const about = facts({ "Records": count(stay.records), "Admitted on": stay.admission_date ?? "not known" });
    show(verdict, erasures.includes(stay.id)
      ? callout("good", "This draft would erase that stay", about, erasures.length > 1 && h("p", `It would also erase ${plural(erasures.length - 1, "other stay")}.`))
      : callout("bad", "That stay is not in this draft", about));
  });
  return h("form.stack", { onsubmit, oninput: () => show(verdict) },
    h("div", h("label", { for: patient.id }, "Patient's id"), patient, h("label", { for: encounter.id }, "Encounter's id"), encounter, message, h("button", "Compare")),
    verdict);
}

function compareList({ erasures, linked = [] }, copy) {
  const mine = copy.patients.map(({ id }) => id);
  const named = without(erasures, linked.map(({ id }) => id));
  const [extra, lacking] = [without(named, mine).length, without(mine, erasures).length];
  return extra || lacking
    ? callout("bad", "The lists differ", h("p", `The draft has ${plural(extra, "patient")} not on your copy, and lacks ${count(lacking)} on it.`))
    : callout("good", "The lists are the same",
      h("p", `${count(copy.found)} will be found, ${count(copy.not_found)} will not, and ${count(copy.already_requested)} already requested.`),
      linked.length > 0 && h("p", `Links add the ${plural(linked.length, "identifier")} above.`));
}

function compareIds({ erasures, linked_to }, { patients }) {
  const verdict = ({ id }) => erasures.includes(id) ? h("strong.good", "This draft would erase it")
    : id === linked_to ? "The patient who is erased already" : h("strong.bad", "Not in this draft");
  const unchecked = without(erasures, patients.map(({ id }) => id)).length;
  return [
    table(["Id", "Whose number", "In this draft?"], patients.map((patient) => [h("code", patient.patient_id), owner(patient), verdict(patient)])),
    unchecked > 0 && h("p", `The draft has ${plural(unchecked, "identifier")} that you have not named.`),
  ];
}
