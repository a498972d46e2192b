// Every request in the network, the most pressing first. The hub does the sorting and paging.

import { PAGE_SIZE, count, duration, h, minute, pager, plural, show, table, tile } from "./dom.js";
import { askedBy, caseOf, link, progress, standingAndDelay } from "./erasure.js";
import { exporter } from "./exporter.js";
import { MATCHED_BY, isInDoubt, nothingFound, preamble, search } from "./search.js";
import { ask, keepFresh } from "./site.js";

const SEARCH_HINT = "Patient, case or request id";

export function requestsPage(signal) {
  const tiles = h("div.tiles");
  const list = h("div.stack");
  const addenda = h("div", { hidden: true });
  const message = h("p.error", { role: "alert" });
  const words = h("input", { type: "search", "aria-label": SEARCH_HINT, placeholder: SEARCH_HINT, autocomplete: "off", spellcheck: "false" });
  // What the list answers: no `text` for all the requests, or else a search, which has `found` once the site has answered it.
  // Any change replaces it, so an answer to an earlier one is never drawn.
  let view = { offset: 0 };

  async function refresh() {
    const asked = view;
    const { text, found, offset } = asked;
    const page = found ? ask("/v1/erasures/lookup", { ids: found.erasures.slice(offset, offset + PAGE_SIZE) })
      : !text && ask(`/v1/erasures?offset=${offset}&limit=${PAGE_SIZE}`);
    const [network, status, answer] = await Promise.all([ask("/v1/network"), ask("/v1/status"), page]);
    show(tiles, backlogTiles(network, status));
    await showAddenda(addenda, network);
    if (asked !== view || !answer) return;
    const known = found && isInDoubt(found) ? [] : answer.erasures.filter(Boolean);
    const nothing = found ? nothingFound(found) : "No erasure has been requested yet.";
    show(list, found && preamble(found), known.length ? rows(known, network, found) : h("p.empty-list", nothing),
      pager(offset, answer.total ?? found.erasures.length, (offset) => turnTo({ ...view, offset })));
    if (found?.drafts.length) await noticeDecision(asked);
  }

  /** Each search is in the audit trail, so one is repeated only when a draft has come or gone. */
  async function noticeDecision(asked) {
    const waiting = (await ask("/v1/drafts")).drafts.map(({ id }) => id).join();
    if (waiting === (asked.waiting ??= waiting) || asked !== view) return;
    const found = await search(asked.text);
    if (asked === view) turnTo({ ...asked, found, waiting, offset: 0 });
  }

  function turnTo(next) {
    view = next;
    refresh().catch(() => {}); // The next round reports it.
  }

  /** A result goes as soon as the words above it change, or it would be read as the status of another patient. */
  function startOver(placeholder) {
    const text = words.value.trim();
    message.textContent = "";
    show(list, h("p.empty-list", text ? placeholder : "Fetching the requests…"));
    view = { text, offset: 0 };
    if (!text) turnTo(view);
    return view;
  }

  words.oninput = () => void startOver("Press Search to look for this.");
  async function onsubmit(event) {
    event.preventDefault();
    if (view.isSearching) return;
    const asked = startOver("Searching…");
    if (!asked.text) return;
    asked.isSearching = true;
    try {
      const found = await search(asked.text);
      if (asked === view) turnTo({ text: asked.text, found, offset: 0 });
    } catch (error) {
      if (asked !== view) return;
      startOver("The search did not finish, so nothing is known of this.");
      message.textContent = `That did not work: ${error.message}.`;
    }
  }

  keepFresh(signal, refresh);
  return [
    h("div.heading", h("h1", "Erasure requests"), h("p.note", "Across the whole network. Each is due 72 hours after it was accepted.")),
    tiles,
    addenda,
    h("section.card", h("div.toolbar", h("form", { role: "search", onsubmit }, words, h("button", "Search")), exporter("/v1/erasures/export", "erasures", message)), message, list),
    h("p.note", h("a", { href: "#erase/retention" }, "The limit on the age of stays, and its certificates")),
  ];
}

/** These requests are closed, so the main list would bury them. */
async function showAddenda(place, network) {
  const { addenda_open, addenda_overdue } = network.backlog;
  place.hidden = !addenda_open;
  if (place.hidden) return show(place);
  const { erasures } = await ask(`/v1/addenda?limit=${PAGE_SIZE}`);
  show(place, h("section.card", h("h2", "Records of erased patients have turned up"),
    h("p.note", `Addenda: ${count(addenda_open)} open, ${count(addenda_overdue)} overdue. Each has 72 hours of its own, and the oldest come first.`),
    rows(erasures, network)));
}

function backlogTiles({ backlog, as_of }, status) {
  const { overdue, addenda_overdue, blocked, open, complete, oldest_accepted_at } = backlog;
  // The hub counts every hospital's drafts, but only the oldest. The site counts all of its own.
  const [drafts, drafts_overdue] = [status.drafts, Math.max(backlog.drafts_overdue, status.drafts_overdue)];
  const oldest = open && duration(Math.max(0, Date.parse(as_of) - Date.parse(oldest_accepted_at)));
  const waiting = [open && `the oldest for ${oldest}`, drafts && `besides ${plural(drafts, "draft")} to decide`].filter(Boolean);
  const late = overdue + drafts_overdue + addenda_overdue;
  const kinds = [
    drafts_overdue && plural(drafts_overdue, "draft"),
    addenda_overdue && `${count(addenda_overdue)} of the addenda`,
  ].filter(Boolean).join(" and ");
  return [
    tile("Overdue", count(late), late ? `past their 72 hours${kinds && `, counting ${kinds}`}` : "nothing is late", late ? "bad" : "plain"),
    tile("Blocked", count(blocked), blocked ? "waiting for a hospital that is away" : "nothing is held up", blocked ? "warn" : "plain"),
    tile("Open", count(open), waiting.join(", ") || "nothing is waiting"),
    tile("Closed", count(complete), "erased, or held by nobody"),
  ];
}

function rows(erasures, network, found) {
  const foundBy = ({ id }) => found ? [MATCHED_BY[found.matched_by[found.erasures.indexOf(id)]]] : [];
  const now = Date.parse(network.as_of);
  return table(["Request", ...found ? ["Found by"] : [], "Case reference", "Asked by", "Status", "Accepted", "Records deleted", "Deadline"], erasures.map((erasure) => [
    link(erasure.id), ...foundBy(erasure), caseOf(erasure), askedBy(erasure), standingAndDelay(erasure, network),
    minute(erasure.accepted_at), erasure.purged_at && erasure.outcome !== "not_found" && minute(erasure.purged_at), progress(erasure, now),
  ]));
}
