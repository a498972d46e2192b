// One request: how it looks in a list, and in full.

import { caveat, hasOpenAddendum, supplement } from "./addenda.js";
import { beforeAndAfter } from "./chain.js";
import { callout, download, duration, facts, fold, h, meter, moment, openDialog, plural, show } from "./dom.js";
import { draftLink } from "./draft.js";
import { FOREIGN_PAGE, HOSPITALS_SHOWN, ask, attempt, hospitalName, keepFresh, personName, request } from "./site.js";

const AT_RISK_MS = 24 * 3_600_000;

/** An open request is named by its state, and a closed one by its outcome. Only an erasure that removed something is green. */
const STANDINGS = {
  accepted: ["busy", "Accepted"],
  fenced: ["busy", "Out of use"],
  erased: ["good", "Erased"],
  not_found: ["warn.outlined", "Nobody held this identifier"],
};

/** A person of whom a linked identifier is still held is never shown as simply erased. */
export function standing(erasure) {
  const { state, outcome, drafts, unfinished } = erasure;
  const [tone, words] = STANDINGS[outcome ?? state];
  const name = erasure.is_stay ? `One stay: ${words.toLowerCase()}` : words;
  const rest = drafts?.length ? "a linked id waits in a draft" : unfinished?.length ? "a linked id is still being erased" : caveat(erasure);
  return rest ? h("span.chip.warn", `${name}, but ${rest}`) : h(`span.chip.${tone}`, name);
}

/** The standing, and the hospitals that the request waits for. The `network`, if given, says which of them are away. */
export function standingAndDelay(erasure, network) {
  const holder = (site) => {
    const state = network?.sites.find((each) => each.site === site)?.state ?? "online";
    return h(state === "online" ? "span.chip" : "span.chip.warn", `Waiting for ${hospitalName(site)}`, state !== "online" && ` · ${state}`);
  };
  const more = erasure.waiting_for.length - HOSPITALS_SHOWN;
  return h("div.chips", standing(erasure), erasure.waiting_for.slice(0, HOSPITALS_SHOWN).map(holder), more > 0 && h("span.chip", `and ${more} more`));
}

export const isWhole = (erasure) => erasure?.state === "complete" && !erasure.drafts?.length && !erasure.unfinished?.length && !hasOpenAddendum(erasure);

/** A stay's id ends in these digits, and begins with the same twelve as its patient's. */
const STAY_MARK = "2f73746179";

/** Enough of a request's id to tell it from all others, and to search for it. */
export const shortId = (id) => h("code", id.slice(0, id.endsWith(STAY_MARK) ? -STAY_MARK.length : 12));

export const link = (id) =>
  h("button.quiet", { "data-key": id, "aria-label": `Request ${id}`, onclick: () => showErasure(id) }, shortId(id));

/** Only the hospital that took a request knows its reference and who asked, and only under the identifier asked for. */
export const askedBy = ({ requested_by, identifiers }) =>
  requested_by ? person(requested_by) : h("span.note", identifiers > 1 ? "another hospital, or under a linked id" : "another hospital");

export const person = (who) => h("span.person", { title: `Recorded as ${who}` }, personName(who));

export function caseOf({ reference, requested_by, later_requests = [] }) {
  const references = new Set([reference, ...later_requests.map((later) => later.reference)].filter(Boolean));
  if (references.size) return h("span.reference", [...references].join(", "));
  return h("span.note", requested_by === null ? "not known" : "none");
}

/** Why an identifier may be unknown, and what to try. */
export const notFoundHint = () => h("p", "An unknown identifier may be mistyped, or be another hospital's number for the patient. " +
  "Write such a number after that hospital's code, like ", h("code.whole", "site-2|B-77120"), ". The Network page lists the codes.");

/** How long it took, or how much of the 72 hours is left. */
export function progress({ accepted_at, completed_at, earlier_completed_at, due_at }, now) {
  const [accepted, completed, due] = [accepted_at, completed_at, due_at].map(Date.parse);
  if (completed > due) return h("strong.bad", `took ${duration(completed - accepted)}, which was late`);
  if (completed_at) return h("span.note", completed > accepted ? `took ${duration(completed - accepted)}` : "closed at once");
  if (earlier_completed_at) return h("span.note", "was complete, and is being confirmed after a recovery");
  if (now >= due) return h("strong.bad", `overdue by ${duration(now - due)}`);
  const left = Math.min(due - now, due - accepted);
  const hoursLeft = Math.ceil(left / 3_600_000);
  const words = `${duration(left)} left`;
  return h("span.time-left", meter(words, [[left < AT_RISK_MS ? "warn" : "good", hoursLeft], ["empty", 72 - hoursLeft]]), words);
}

function showErasure(id) {
  const [summary, proof, checkpoints] = [h("div.stack"), h("div.stack"), h("div.stack")];
  const details = fold("Technical details", facts({ "Request id": h("code", id) }), checkpoints);
  const signal = openDialog(["Request ", shortId(id)], summary, proof, details);
  let certified;
  keepFresh(signal, async () => {
    const erasure = await ask(`/v1/erasures/${id}`);
    show(summary, h("p", standing(erasure)), remainder(erasure), supplement(erasure),
      erasure.outcome === "not_found" ? !erasure.addenda && nobodyHeld(erasure) : steps(erasure), delay(erasure), particulars(erasure));
    // A recovery or a later link can change who held the patient, so that is fetched again.
    const standsOn = JSON.stringify([erasure.state, erasure.drafts, erasure.unfinished, erasure.addenda]);
    if (erasure.state !== "complete" || standsOn === certified) return;
    const { holders } = await ask(`/v1/erasures/${id}/holders`);
    show(proof, heldAt(holders), certificateButtons(id));
    show(checkpoints, holders.map(beforeAndAfter));
    certified = standsOn;
  });
}

const remainder = ({ drafts = [], unfinished = [] }) => [
  drafts.length > 0 && callout("warn", "A linked identifier of this patient is not erased",
    h("p", "It waits in a draft. Any records under it are still held, but are left out of the model, until somebody decides that."),
    h("div.actions", drafts.map(draftLink))),
  unfinished.length > 0 && callout("warn", "A linked identifier of this patient is still being erased",
    h("p", "It was requested later, and has a request of its own: ", unfinished.map(link))),
];

const nobodyHeld = ({ unsure_sites }) => callout("warn", "Nothing was erased",
  h("p", unsure_sites?.length ? "No hospital is known to have had" : "No hospital had", " a record under this identifier, and none will be stored under it from now on. If the patient was " +
    "treated in the network, their records are still there."), notFoundHint());

function steps({ accepted_at, fenced_at, purged_at, completed_at, is_stay }) {
  const what = is_stay ? "the stay" : "the patient";
  const step = (name, time, meaning) =>
    h(time ? "li.good" : "li.empty", h("strong", name), time ? moment(time) : "Not yet", h("span.note", meaning));
  return h("ol.timeline",
    step("Accepted", accepted_at, "Safely stored. It will not be lost."),
    step("Out of use", fenced_at, `No new prediction, anywhere, owes anything to ${what}.`),
    step("Records deleted", purged_at, `Every hospital that held ${what} has signed that they are gone.`),
    step("Erased", completed_at, `The model has also been rebuilt without ${what}.`));
}

function delay({ waiting_for, reason }) {
  const why = reason?.replace(/site-\d+/g, hospitalName);
  return waiting_for.length > 0 && callout("warn", `Waiting for ${waiting_for.map(hospitalName).join(", ")}`,
    why && h("p", `${why[0].toUpperCase()}${why.slice(1)}.`));
}

function particulars(erasure) {
  const { approved_by, later_requests = [], identifiers, accepted_at, due_at, outcome } = erasure;
  const again = (later) => h("p", moment(later.requested_at), " by ", person(later.requested_by),
    later.reference && `, case ${later.reference}`, later.approved_by && [", approved by ", person(later.approved_by)]);
  return facts({
    "Case reference": caseOf({ ...erasure, later_requests: [] }),
    "Asked by": askedBy(erasure),
    "Approved by": approved_by && person(approved_by),
    "Asked again": later_requests.length > 0 && later_requests.map(again),
    "Covers": identifiers > 1 && !erasure.is_stay && `${plural(identifiers, "linked identifier")} of one person`,
    "Accepted": outcome === "not_found" && moment(accepted_at),
    "Rule": rule(erasure),
    "Deadline": h("span.time-left", moment(due_at), progress(erasure, Date.now())),
  });
}

function rule({ serve_while_retraining_ms: ms }) {
  if (ms === null) return "Not known, because the ledger was lost after this request.";
  return ms > 0
    ? `Parts of the model that saw the patient may serve until they are rebuilt, for up to ${duration(ms)} after the request.`
    : "Parts of the model that saw the patient stop at once.";
}

function heldAt(holders) {
  const names = (isSure) => [...new Set(holders.filter(({ role }) => (role !== "possible_match") === isSure).map(({ site }) => hospitalName(site)))].join(", ") || null;
  return holders.length > 0 && facts({ "Was held by": names(true), "A chart that may be the patient's was held by": names(false) });
}

/** Each fetches at the click, since a certificate names the drafts that wait at that moment. */
function certificateButtons(id) {
  const message = h("p.error", { role: "alert" });
  // The file is handed on byte for byte: JavaScript's numbers could not carry all that is signed.
  const save = attempt(message, async () => download(`certificate-${id}.json`, await (await request(`/v1/erasures/${id}/certificate`)).blob()));
  const print = attempt(message, async () => printPage(await (await request(`/v1/erasures/${id}/certificate.html`)).text()));
  return h("div",
    h("div.actions",
      h("button.primary", { onclick: save }, "Download certificate"),
      h("button", { onclick: print }, "Print for the patient's file")),
    message);
}

/** A link could not carry the token, so the page is fetched and printed from a hidden frame. */
function printPage(html) {
  if (!html.includes("<title>Certificate of erasure ")) throw new Error(FOREIGN_PAGE);
  document.querySelector("iframe")?.remove();
  const frame = h("iframe", { srcdoc: html, title: "Printable certificate", tabindex: -1, onload: () => frame.contentWindow.print() });
  document.querySelector("dialog").append(frame);
}
