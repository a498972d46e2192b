// What stands beside a complete request: the hospitals that turned out to hold the patient later, and those that still may.

import { callout, h, moment } from "./dom.js";
import { hospitalName } from "./site.js";

export const hasOpenAddendum = ({ addenda = [] }) => addenda.some(({ state }) => state !== "complete");

/** What must be said next to the outcome, if it would mislead by itself. */
export function caveat(erasure) {
  if (hasOpenAddendum(erasure)) return "records that turned up later are still being erased";
  if (erasure.outcome === "not_found" && erasure.addenda?.length) return "records turned up later, and were erased";
  return erasure.outcome && erasure.unsure_sites?.length ? "a hospital could not be sure" : null;
}

export const supplement = ({ addenda = [], unsure_sites = [], is_stay }) => [
  addenda.map(addendum),
  unsure_sites.length > 0 && callout("warn", `${unsure_sites.map(hospitalName).join(", ")} could not say whose some records are`,
    h("p", "They were lost, or the hospital was removed without saying whom it held, or an earlier release may have stored them under a wrong spelling of their id. If this patient’s turn up, they are erased, and an addendum appears here."),
    is_stay && h("p", "An earlier release did not erase a stay at a hospital's old site. If that is the one named here, ask for the stay again.")),
];

function addendum({ site, accepted_at, due_at, completed_at }) {
  const isLate = (completed_at ? Date.parse(completed_at) : Date.now()) > Date.parse(due_at);
  return callout(isLate ? "bad" : completed_at ? "good" : "warn", `Addendum: records turned up at ${hospitalName(site)}`,
    h("p", "They were found on ", moment(accepted_at), ", after all known records had been deleted. ",
      completed_at ? ["They were erased on ", moment(completed_at), ". "] : "They are still being erased. ",
      isLate ? "The deadline was missed: " : "Deadline: ", moment(due_at), "."));
}
