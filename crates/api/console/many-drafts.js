// Deciding many links' drafts at once. Each approval carries the fingerprint of the identifiers that were on the screen.

import { h, openDialog, paged, plural } from "./dom.js";
import { LINKED_HEADINGS, linkedCells } from "./draft.js";
import { receiptsButton } from "./receipts.js";
import { ask, attempt } from "./site.js";

/** The most drafts that the site decides in one request. */
const DECISIONS_MAX = 500;

async function decide(verdict, drafts) {
  const all = [];
  for (let start = 0; start < drafts.length; start += DECISIONS_MAX) {
    const some = drafts.slice(start, start + DECISIONS_MAX).map(({ id, review }) => ({ id, review }));
    all.push(...(await ask(`/v1/drafts/${verdict}`, { drafts: some })).decisions);
  }
  return all;
}

/** The tone, the title and the text that tell the officer what became of the drafts. */
function news(done, decisions) {
  const refused = decisions.filter(({ problem }) => problem);
  const title = `${done} ${plural(decisions.length - refused.length, "draft")}`;
  if (!refused.length) return ["good", title];
  const reasons = paged(refused, ["Draft", "Why not"], ({ id, problem }) => [h("code", id), problem.detail]);
  return ["bad", `${title}, and not ${plural(refused.length, "other")}`, reasons.element];
}

/** `decided` is given the news. */
export function approveMany(ids, decided) {
  const [body, message] = [h("div.stack"), h("p.error", { role: "alert" })];
  async function draw() {
    const drafts = (await ask("/v1/drafts?review=true")).drafts.filter(({ id }) => ids.has(id));
    const rows = drafts.flatMap((draft) => draft.linked.map((linked) => ({ draft, linked })));
    const cells = ({ draft, linked }) => [h("code", draft.linked_to.slice(0, 12)), h("code", linked.id.slice(0, 12)), ...linkedCells(linked)];
    const identifiers = new Set(drafts.flatMap(({ erasures }) => erasures)).size;
    const onclick = attempt(message, async () => {
      const decisions = await decide("approve", drafts);
      const erasures = decisions.flatMap((decision) => decision.erasures);
      decided(...news("Approved", decisions), erasures.length > 0 && h("div.actions", receiptsButton(erasures)));
    });
    body.replaceChildren(
      paged(rows, ["Earlier request", "Linked identifier", ...LINKED_HEADINGS], cells).element,
      h("div.confirm",
        h("p", h("strong", "This cannot be undone. "), "Every hospital deletes the records under these identifiers. If a link is wrong, they are somebody else's."),
        h("button.danger", { onclick }, `Approve ${plural(drafts.length, "draft")} and erase ${plural(identifiers, "identifier")}`)));
  }
  openDialog("Approve the selected drafts", body, message);
  attempt(message, draw)(new Event("open"));
}

export function cancelMany(ids, decided) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => decided(...news("Cancelled", await decide("cancel", [...ids].map((id) => ({ id }))))));
  openDialog("Cancel the selected drafts", h("div.confirm",
    h("p", "Any records under these identifiers are kept, and go back into the model. Do this if the links are wrong."),
    h("button.danger", { onclick }, `Cancel ${plural(ids.size, "draft")}`), message));
}
