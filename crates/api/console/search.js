// What a search of the requests found, in words.

import { callout, h, moment } from "./dom.js";
import { draftLink } from "./draft.js";
import { link } from "./erasure.js";
import { ask } from "./site.js";

export const MATCHED_BY = { patient: "The patient's id", reference: "The case reference", request_id: "The request's own id", encounter_id: "The encounter's id" };

const DRAFTS_SHOWN = 10;

export async function search(text) {
  const matches = await ask("/v1/erasures/search", { text });
  return { ...matches, text, at: new Date().toISOString() };
}

/** A patient's number, or a short id, may equal the beginning of a stranger's request id, whose status must not pass for the patient's. */
export const isInDoubt = ({ text, matched_by, not_a_patient_id }) =>
  matched_by.includes("request_id") && !not_a_patient_id && (text.length < 12 || /^\d+$/.test(text));

/** What was searched for and when, and the drafts that the result must not be read without. */
export function preamble({ text, at, drafts }) {
  const section = (title, isWanted) => {
    const some = drafts.filter(isWanted);
    return some.length > 0 && callout("warn", title,
      h("p", "A draft erases nobody until it is approved. It is under ", h("a", { href: "#drafts" }, "Drafts"), " at the hospital that must decide it."),
      h("div.actions", some.slice(0, DRAFTS_SHOWN).map(({ id }) => draftLink(id)), some.length > DRAFTS_SHOWN && `and ${some.length - DRAFTS_SHOWN} more`));
  };
  return [
    h("p.note", "Searched for ", h("q", text), " on ", moment(at)),
    section("This patient waits in a draft", (draft) => draft.matched_by === "patient" && !draft.is_of_stays),
    section("A single stay of this patient waits in a draft", (draft) => draft.matched_by === "patient" && draft.is_of_stays),
    section("This case is not finished: it waits in a draft", (draft) => draft.matched_by === "reference"),
  ];
}

export function nothingFound(found) {
  const { drafts, erasures, not_a_patient_id } = found;
  if (drafts.length && drafts.every((draft) => draft.matched_by === "patient" && draft.is_of_stays)) {
    return "No erasure of the whole patient has been requested. The stay's request will be listed here once its draft is approved.";
  }
  if (drafts.length) return "Its request will be listed here once the draft is approved.";
  if (erasures.length) {
    return ["No erasure has been requested for a patient with that id, or under that reference.",
      isInDoubt(found) && [" If you meant a request's own id, open ", erasures.map((id) => [link(id), " "])]];
  }
  return ["No erasure has been requested under that id or reference. A reference or an encounter's id is known only at the hospital that took the request, " +
    "and a stay that went with its whole patient is found only by the patient's id.",
    not_a_patient_id && ` It cannot be a patient's id: ${not_a_patient_id}.`];
}
