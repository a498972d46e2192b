// This hospital's audit trail, the newest first.

import { count, h, moment, show, table } from "./dom.js";
import { link, person } from "./erasure.js";
import { exporter } from "./exporter.js";
import { ask, attempt } from "./site.js";

/** Each action's words, and whether its count is of patients or of times. */
const ACTIONS = {
  signed_in: ["Signed in"],
  signed_out: ["Signed out"],
  refused: ["Was refused"],
  previewed: ["Looked for patients across the network", true],
  looked_up: ["Looked up patients", true],
  erasure_requested: ["Asked for erasure", true],
  linked: ["Linked identifiers", true],
  unlinked: ["Withdrew links", true],
  late_link_held: ["Linked to an erased patient, which made a draft", true],
  draft_opened: ["Sent a list for approval", true],
  draft_approved: ["Approved a draft", true],
  draft_submitted: ["An approved draft was accepted", true],
  draft_cancelled: ["Cancelled a draft", true],
  certificate_issued: ["Opened or took a certificate", true],
  exported: ["Exported"],
  written_off: ["Gave up missing records"],
  proposed: ["Proposed a change to the federation"],
  proposal_approved: ["Approved another hospital's proposal"],
  proposal_withdrawn: ["Withdrew a proposal"],
  decisions_accepted: ["Accepted decisions that this site contested"],
  events_dropped: ["Events were lost while the disk was full"],
};

/** After these, a patient's pseudonym is also the id of a request. */
const NAME_REQUESTS = new Set(["erasure_requested", "draft_approved", "certificate_issued"]);

/** It does not refresh by itself: the lines would move under the reader's eye. */
export function trailPage() {
  const list = h("div");
  const message = h("p.error", { role: "alert" });

  // `marks` has where each newer page ended. The trail grows at the top, so a page is found by event and not by offset.
  async function turnTo(marks) {
    const { events, older } = await ask(`/v1/audit-trail/latest${marks.length ? `?before=${marks.at(-1)}` : ""}`);
    const button = (label, to) =>
      h("button", { "data-key": label, "aria-disabled": String(!to), onclick: to && attempt(message, () => turnTo(to)) }, label);
    show(list, table(["When", "Who", "What", "Patients", "Case reference", "Request"], events.map(row)),
      h("div.pager", h("span.note", `Page ${marks.length + 1}`),
        button("Newer", marks.length ? marks.slice(0, -1) : null), button("Older", older === null ? null : [...marks, older])));
  }

  const newest = attempt(message, () => turnTo([]));
  newest(new Event("open"));
  return [
    h("div.heading", h("h1", "Audit trail"), h("p.note", "Who did what at this hospital. It holds no patient ids.")),
    h("section.card",
      h("div.toolbar", h("button", { onclick: newest }, "Show the newest"), exporter("/v1/audit-trail", "audit-trail", message)), message, list),
  ];
}

function row({ at, who, action, count: number, reference, detail, pseudonyms }) {
  const [words, countsPatients] = ACTIONS[action] ?? [action];
  const isAlarming = action === "refused" || action === "events_dropped";
  const notes = [detail, !countsPatients && number > 1 && `${count(number)} times`].filter(Boolean);
  return [
    moment(at),
    who ? person(who) : h("span.note", "unknown"),
    [isAlarming ? h("strong.bad", words) : words, notes.length > 0 && h("span.note", ` ${notes.join(", ")}`)],
    countsPatients && count(number),
    reference,
    NAME_REQUESTS.has(action) && pseudonyms.map(link),
  ];
}
