// What waits for a person's decision: long lists, and identifiers that were linked to somebody already erased.
// A draft is not a request. It has no request's colours, and only a link's draft has a deadline.

import { PAGE_SIZE, callout, count, h, openDialog, pager, show } from "./dom.js";
import { isList, openDraft, particulars, titleOf, whyItWaits } from "./draft.js";
import { person } from "./erasure.js";
import { approveMany, cancelMany } from "./many-drafts.js";
import { hasRole } from "./sign-in.js";
import { ask, attempt, keepFresh } from "./site.js";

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
  /** The ids of the links' drafts that are ticked. A long list is always reviewed by itself. */
  let selected = new Set();
  let [drafts, offset] = [[], 0];
  const linkIds = () => drafts.filter((draft) => !isList(draft)).map(({ id }) => id);
  async function refresh() {
    ({ drafts } = await ask("/v1/drafts"));
    select((id) => selected.has(id));
  }
  function select(isSelected) {
    selected = new Set(linkIds().filter(isSelected));
    if (offset >= drafts.length) offset = 0;
    const maySelect = hasRole(caller, "erase") && linkIds().length > 1;
    show(list,
      maySelect && toolbar(),
      drafts.slice(offset, offset + PAGE_SIZE).map((draft) => card(draft, caller, decided, maySelect && !isList(draft) && tick(draft))),
      !drafts.length && h("p.card.empty-list", "Nothing is waiting for a decision."),
      pager(offset, drafts.length, turnTo));
  }
  function tick(draft) {
    const onchange = ({ target }) => select((id) => (id === draft.id ? target.checked : selected.has(id)));
    return h("label", h("input", { type: "checkbox", "data-key": `Select ${draft.id}`, checked: selected.has(draft.id), onchange }), " Select");
  }
  function toolbar() {
    const button = (label, onclick) => h("button", { "data-key": label, onclick }, label);
    return h("div.actions",
      button("Select all linked identifiers", () => select(() => true)),
      selected.size > 0 && [
        button("Select none", () => select(() => false)),
        h("span.note", `${count(selected.size)} selected`),
        button("Review selected…", () => approveMany(selected, decided)),
        button("Cancel selected…", () => cancelMany(selected, decided)),
      ]);
  }
  function turnTo(page) {
    offset = page;
    refresh().catch(() => {}); // The next round reports it.
  }
  function decided(tone, title, ...more) {
    document.querySelector("dialog").close();
    news.replaceChildren(callout(tone, title, more));
    turnTo(offset);
  }
  keepFresh(signal, refresh);
  return [h("div.heading", h("h1", "Drafts"), h("p.note", "Nothing here is erased until it is approved.")), news, list];
}

function card(draft, caller, decided, tick) {
  const why = isList(draft)
    ? "This is more than one person may erase alone."
    : "It is linked to an erased patient, but their erasure did not cover it. Any records under it are still held, but are left out of the model.";
  const mayErase = hasRole(caller, "erase");
  const isOwn = isList(draft) && draft.requested_by === caller.name && !draft.approved_by;
  const approve = () => openDraft(draft.id, decided);
  const button = (kind, label, open) => h(kind, { "data-key": `${label} ${draft.id}`, onclick: () => open(draft, decided) }, label);
  return h("section.card.draft.stack", { "aria-label": titleOf(draft) },
    h("div.heading", h("h2", titleOf(draft)), draftMark()),
    draft.approved_by ? h("p", person(draft.approved_by), " approved it, but the network did not confirm. Approve it again to finish.") : whyItWaits(draft) ?? h("p", why),
    particulars(draft),
    h("div.actions",
      mayErase && !isOwn ? button("button.primary", "Approve…", approve) : button("button", "Open…", approve),
      mayErase && !draft.approved_by && button("button", "Cancel draft…", cancel),
      tick,
      isOwn && h("span.note", "This draft is yours, so somebody else must approve it.")));
}

function cancel(draft, decided) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    await ask(`/v1/drafts/${draft.id}/cancel`, {});
    decided("empty", "The draft is cancelled, and nothing was erased",
      draft.is_batch && h("p", "The limit is suspended. Set it again under ", h("a", { href: "#erase/retention" }, "How long stays are kept"), "."));
  });
  openDialog(`Cancel: ${titleOf(draft).toLowerCase()}`, h("div.confirm",
    h("p", consequence(draft)),
    h("button.danger", { onclick }, draft.is_batch ? "Cancel the draft and suspend the limit" : "Cancel the draft"), message));
}

function consequence(draft) {
  if (draft.is_batch) {
    return [h("strong", "This suspends the whole limit on the age of stays. "),
      "These stays are kept, any other batch that waits is withdrawn, and no stay leaves until somebody sets the limit again."];
  }
  if (!isList(draft)) return "Any records under this identifier are kept. Do this if the link is wrong.";
  return `These ${draft.is_of_stays ? "stays'" : "patients'"} records are kept. The list can be sent again.`;
}
