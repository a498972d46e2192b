// This hospital's audit trail, the newest first.

import { callout, count, h, moment, plural, show, table } from "./dom.js";
import { link, person } from "./erasure.js";
import { exporter } from "./exporter.js";
import { ask, attempt, hospitalName } from "./site.js";

/** Each action's words, and whether its count is of patients or of times. */
const ACTIONS = {
  signed_in: ["Signed in"],
  signed_out: ["Signed out"],
  refused: ["Was refused"],
  previewed: ["Looked for patients across the network", true],
  looked_up: ["Looked up patients", true],
  erasure_requested: ["Asked for erasure", true],
  linked: ["Linked identifiers", true],
  links_restored: ["Restored withdrawn links", true],
  unlinked: ["Withdrew links", true],
  restoration_confirmed: ["A restoration of links was accepted", true],
  withdrawal_confirmed: ["A withdrawal of links was accepted", true],
  late_link_held: ["Linked to an erased patient, which made a draft", true],
  draft_opened: ["Sent a list for approval", true],
  draft_approved: ["Approved a draft", true],
  draft_submitted: ["An approved draft was accepted", true],
  draft_cancelled: ["Cancelled a draft", true],
  unwitnessed: ["The trail could not be checked for gaps, because the ledger had been lost"],
  approval_overtaken: ["An approval did nothing, because another decision came first"],
  cancellation_overtaken: ["A cancellation did nothing, because another decision came first"],
  certificate_issued: ["Took a certificate", true],
  request_opened: ["Opened a closed request", true],
  request_unconfirmed: ["Got no confirmation of a request"],
  requests_searched: ["Searched the requests"],
  exported: ["Exported"],
  inputs_written: ["Wrote the model's inputs to a file that no erasure reaches", true],
  workers_written_off: ["Wrote off a machine's workers"],
  written_off: ["Gave up missing records"],
  stays_replaced: ["Replaced stored stays", true],
  retention_limit_set: ["Set how long stays are kept"],
  stays_duplicated: ["Sent stays that are also stored under another patient"],
  stays_named: ["Had the site note how to recognise stays after their erasure"],
  erased_encounters_sent: ["Sent stays whose encounter ids were erased under other patients"],
  stays_backdated: ["Sent earlier dates of admission for stored stays"],
  batch_withdrawn: ["A batch of old stays was withdrawn, since not all were due any more, or the limit was suspended"],
  retention_limit_lifted: ["Lifted the limit on how long stays are kept"],
  proposed: ["Proposed a change to the federation"],
  proposal_approved: ["Approved another hospital's proposal"],
  proposal_withdrawn: ["Withdrew a proposal"],
  decisions_accepted: ["Accepted decisions that this site contested"],
  recovery_consented: ["Consented to a recovery of the ledger"],
  system_declared: ["Declared an identifier system"],
  events_dropped: ["Events were lost while the disk was full"],
  started: ["The site started"],
  standby_loaded: ["The site read its standby model"],
  standby_removed: ["The standby model was removed"],
  standby_damaged: ["The standby model's file is damaged or unreadable"],
  standby_began: ["The standby model began to answer"],
  standby_ended: ["The standby model stopped answering"],
  registry_list_received: ["Sent a registry's list", true],
  registry_list_compared: ["Compared a list with a registry's last one", true],
  registry_list_unmatched: ["A registry's list matched nobody, or a part of it did", true],
  registry_joined: ["Patients joined a registry's list", true],
  registry_left: ["Patients left a registry's list", true],
  registry_requests_lost: ["The ledger lost the requests of patients on a registry's list", true],
  erasures_restored: ["Asked again for erasures that the ledger had lost", true],
  loss_confirmed: ["Confirmed a request that the ledger had lost", true],
  loss_dismissed: ["Dismissed a request that the ledger lacks", true],
  requests_lost: ["The ledger lacks these requests; ask for them again", true],
  links_lost: ["The ledger lacks links of these identifiers; send them again", true],
  withdrawals_lost: ["The ledger lacks withdrawals of these identifiers' links; send them again", true],
  registry_list_taken: ["A registry's list was taken whole", true],
  registry_erasure_kept: ["Decided that patients who left a registry's list stay erased, or blocked if nobody held them", true],
  gap: ["Gap: events are missing here"],
  patients_erased: ["Erasure of this hospital's patients", true],
  linked_identifiers_erased: ["Links brought further identifiers into a request", true],
  request_recovered: ["A request was made here, and the record of who asked is lost", true],
};

/** After these, a patient's pseudonym is also the id of a request. */
const NAME_REQUESTS = new Set(["erasure_requested", "draft_approved", "certificate_issued", "request_opened", "patients_erased", "linked_identifiers_erased", "request_recovered"]);
/** One patient may have several of what these count. */
const COUNT_IDENTIFIERS = new Set(["linked", "links_restored", "unlinked", "restoration_confirmed", "withdrawal_confirmed", "late_link_held", "linked_identifiers_erased", "draft_submitted", "draft_cancelled"]);
const OF_THE_SITE = new Set(["started", "gap", "events_dropped", "standby_loaded", "standby_removed", "standby_damaged", "standby_began", "standby_ended"]);
const ALARMING = new Set(["refused", "events_dropped", "gap", "request_recovered", "standby_damaged", "registry_list_unmatched"]);

/** It does not refresh by itself: the lines would move under the reader's eye. */
export function trailPage() {
  const [list, warnings] = [h("div"), h("div.stack")];
  const message = h("p.error", { role: "alert" });

  // `marks` has where each newer page ended. The trail grows at the top, so a page is found by event and not by offset.
  async function turnTo(marks) {
    const { events, older, gaps, unwitnessed, is_checked } = await ask(`/v1/audit-trail/latest${marks.length ? `?before=${marks.at(-1)}` : ""}`);
    const button = (label, to) =>
      h("button", { "data-key": label, "aria-disabled": String(!to), onclick: to && attempt(message, () => turnTo(to)) }, label);
    show(warnings,
      gaps.length > 0 && callout("bad", "This trail is not complete", gaps.map((gap) => h("p", gapWords(gap)))),
      unwitnessed.length > 0 && callout("warn", "This trail may not be complete", unwitnessed.map((doubt) => h("p", doubtWords(doubt)))),
      !is_checked && callout("warn", "The network does not answer", h("p", "Recent erasures of this hospital's patients, and the mark of a recent gap, may be missing until it does.")));
    show(list, table(["When", "Who", "What", "Patients", "Case reference", "Request"], events.map(row)),
      h("div.pager", h("span.note", `Page ${marks.length + 1}`),
        button("Newer", marks.length ? marks.slice(0, -1) : null), button("Older", older === null ? null : [...marks, older])));
  }

  const newest = attempt(message, () => turnTo([]));
  newest(new Event("open"));
  return [
    h("div.heading", h("h1", "Audit trail"), h("p.note", "Who did what at this hospital, and who erased its patients. It holds no patient ids.")),
    warnings,
    h("section.card",
      h("div.toolbar", h("button", { onclick: newest }, "Show the newest"), exporter("/v1/audit-trail", "audit-trail", message)), message, list),
  ];
}

const stretch = ({ at, since }) => [Date.parse(since) ? ["between ", moment(since), " and "] : "before ", moment(at)];

const gapWords = (gap) => [`${count(gap.count)} or more events from `, stretch(gap), " were lost, because the site's disk was emptied, restored or damaged."];

const doubtWords = (doubt) => ["Events from ", stretch(doubt), " may be missing. The network's own record was lost and recovered, so it cannot tell."];

/** Single stays are never counted as patients. */
function patientsAndStays({ count: number, linked = 0, stays = 0 }) {
  const patients = number - linked - stays;
  return stays ? [patients > 0 && `${count(patients)} and `, plural(stays, "single stay")] : count(patients);
}

function row(event) {
  const { at, who, action, count: number, reference, detail, pseudonyms, asked_at_site, since, linked } = event;
  const [words, countsPatients] = ACTIONS[action] ?? [action];
  const notes = action === "gap" ? gapWords(event)
    : action === "unwitnessed" ? doubtWords(event)
    : action === "retention_limit_set" ? plural(number, "year")
    : ["stays_backdated", "stays_duplicated", "stays_named", "erased_encounters_sent", "batch_withdrawn"].includes(action) ? plural(number, "stay")
    : since ? ["accepted ", moment(since)]
    : [detail, linked && `with ${plural(linked, "linked identifier")}`, !countsPatients && number > 1 && `${count(number)} times`].filter(Boolean).join(", ");
  return [
    moment(at),
    who ? person(who) : asked_at_site ? hospitalName(asked_at_site) : h("span.note", OF_THE_SITE.has(action) ? "this site" : "unknown"),
    [ALARMING.has(action) ? h("strong.bad", words) : words, notes.length > 0 && h("span.note", " ", notes)],
    COUNT_IDENTIFIERS.has(action) && !event.stays ? plural(number, "identifier") : countsPatients && patientsAndStays(event),
    reference && h("span.reference", reference),
    NAME_REQUESTS.has(action) && pseudonyms.map(link),
  ];
}
