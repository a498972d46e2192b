// What waits for a person's decision: long lists, and identifiers that were linked to somebody already erased.
// A draft is not a request. It has no request's colours, and no deadline.

import { PAGE_SIZE, callout, count, facts, fold, h, moment, openDialog, pager, plural, show } from "./dom.js";
import { caseOf, link, person } from "./erasure.js";
import { listFields, preview } from "./list.js";
import { hasRole } from "./sign-in.js";
import { ask, attempt, hospitalName, keepFresh } from "./site.js";

export const draftMark = () => h("span.chip.draft", "Draft: not yet requested");

/** The number in the navigation. */
export function showDraftCount(drafts) {
  const badge = document.getElementById("draft-count");
  badge.hidden = !drafts;
  show(badge, drafts > 0 && [count(drafts), h("span.unseen", " waiting")]);
}

export function draftsPage(signal, caller) {
  const list = h("div.stack");
  const news = h("div", { role: "status", tabindex: -1 });
  let offset = 0;
  async function refresh() {
    const { drafts } = await ask("/v1/drafts");
    if (offset >= drafts.length) offset = 0;
    show(list,
      drafts.slice(offset, offset + PAGE_SIZE).map((draft) => card(draft, caller, decided)),
      !drafts.length && h("p.card.empty-list", "Nothing is waiting for a decision."),
      pager(offset, drafts.length, turnTo));
  }
  function turnTo(page) {
    offset = page;
    refresh().catch(() => {}); // The next round reports it.
  }
  function decided(tone, title, ...more) {
    document.querySelector("dialog").close();
    show(news, callout(tone, title, more));
    turnTo(offset);
  }
  keepFresh(signal, refresh);
  return [h("div.heading", h("h1", "Drafts"), h("p.note", "Nothing here is erased, and no deadline runs, until it is approved.")), news, list];
}

const isList = (draft) => draft.kind === "list";
const titleOf = (draft) => (isList(draft) ? `A list of ${plural(draft.patients, "patient")}` : "Another identifier of an erased patient");

function particulars(draft) {
  return facts({
    "Case reference": isList(draft) && caseOf(draft),
    "Earlier request": draft.linked_to && link(draft.linked_to),
    [isList(draft) ? "Asked by" : "Linked by"]: draft.requested_by && person(draft.requested_by),
    "Link sent from": draft.linked_at_site && hospitalName(draft.linked_at_site),
    "Waiting since": moment(draft.created_at),
  });
}

function card(draft, caller, decided) {
  const why = isList(draft)
    ? "This is more than one person may erase alone."
    : "It was linked to a patient after their erasure. Any records under it are still held, and still in the model.";
  const isOwn = draft.requested_by === caller.name && !draft.approved_by;
  const button = (kind, label, open) => h(kind, { "data-key": `${label} ${draft.id}`, onclick: () => open(draft, decided) }, label);
  return h("section.card.draft.stack", { "aria-label": titleOf(draft) },
    h("div.heading", h("h2", titleOf(draft)), draftMark()),
    h("p", draft.approved_by ? [person(draft.approved_by), " approved it, but the network did not confirm. Approve it again to finish."] : why),
    particulars(draft),
    hasRole(caller, "erase") && h("div.actions",
      !isOwn && button("button.primary", "Approve…", approve),
      !draft.approved_by && button("button", "Cancel draft…", cancel),
      isOwn && h("span.note", "This draft is yours, so somebody else must approve it.")));
}

function approve(draft, decided) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    const { erasures } = await ask(`/v1/drafts/${draft.id}/approve`, {});
    decided("good", `Approved: ${plural(erasures.length, "request")} accepted`, h("p", "Follow them under ", h("a", { href: "#requests" }, "Requests"), "."));
  });
  openDialog(`Approve: ${titleOf(draft).toLowerCase()}`,
    isList(draft) && [particulars(draft), fold("Check it against your copy of the list", comparison(draft))],
    h("div.confirm",
      h("p", h("strong", "This cannot be undone. "), isList(draft)
        ? "Every hospital deletes these patients' records, and the model is rebuilt without them."
        : "Every hospital deletes the records under this identifier. If the link is wrong, they are somebody else's."),
      h("button.danger", { onclick }, `Approve and erase ${plural(draft.patients, "patient")}`), message));
}

/** The site keeps no patient ids, so the only way to see whom a draft names is to name them again. */
function comparison(draft) {
  const fields = listFields();
  const [message, verdict] = [h("p.error", { role: "alert" }), h("div", { role: "status" })];
  const onsubmit = attempt(message, async () => {
    show(verdict);
    const [copy, { erasures }] = await Promise.all([fields.read().then(preview), ask(`/v1/drafts/${draft.id}`)]);
    const [mine, theirs] = [new Set(copy.patients.map((patient) => patient.id)), new Set(erasures)];
    const [extra, lacking] = [[theirs, mine], [mine, theirs]].map(([these, those]) => [...these].filter((id) => !those.has(id)).length);
    show(verdict, extra || lacking
      ? callout("bad", "The lists differ", h("p", `The draft has ${plural(extra, "patient")} not on your copy, and lacks ${count(lacking)} on it.`))
      : callout("good", "The lists are the same",
        h("p", `${count(copy.found)} will be found, ${count(copy.not_found)} will not, and ${count(copy.already_requested)} already requested.`)));
  });
  return h("form.stack", { onsubmit }, h("div", fields.elements, message, h("button", "Compare")), verdict);
}

function cancel(draft, decided) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    await ask(`/v1/drafts/${draft.id}/cancel`, {});
    decided("empty", "The draft is cancelled, and nothing was erased");
  });
  openDialog(`Cancel: ${titleOf(draft).toLowerCase()}`, h("div.confirm",
    h("p", isList(draft) ? "These patients' records are kept. The list can be sent again." : "Any records under this identifier are kept. Do this if the link is wrong."),
    h("button.danger", { onclick }, "Cancel the draft"), message));
}
