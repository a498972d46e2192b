// Every request in the network, the most pressing first. The hub does the sorting and paging.

import { PAGE_SIZE, count, duration, h, minute, pager, show, table, tile } from "./dom.js";
import { askedBy, caseOf, link, progress, standing } from "./erasure.js";
import { exporter } from "./exporter.js";
import { ruleOf } from "./list.js";
import { ask, attempt, hospitalName, keepFresh } from "./site.js";

const REQUEST_ID = /^[0-9a-f]{32,}$/;

export function requestsPage(signal) {
  const tiles = h("div.tiles");
  const list = h("div");
  const message = h("p.error", { role: "alert" });
  const words = h("input", { type: "search", "aria-label": "Patient id or request id", placeholder: "Patient id or request id", autocomplete: "off", spellcheck: "false" });
  let offset = 0;
  let found = null;
  let latest = 0;

  async function refresh() {
    const turn = ++latest;
    const page = found ? ask("/v1/erasures/lookup", { ids: found }) : ask(`/v1/erasures?offset=${offset}&limit=${PAGE_SIZE}`);
    const [network, { erasures, total = 0 }] = await Promise.all([ask("/v1/network"), page]);
    if (turn !== latest) return;
    const known = erasures.filter(Boolean);
    const nothing = found ? "No erasure has been requested under that id." : "No erasure has been requested yet.";
    show(tiles, backlogTiles(network));
    show(list, known.length ? rows(known, network) : h("p.empty-list", nothing), pager(offset, total, turnTo));
  }

  function turnTo(page) {
    offset = page;
    refresh().catch(() => {}); // The next round reports it.
  }

  const search = attempt(message, async () => {
    const text = words.value.trim();
    found = text ? await requestIds(text) : null;
    turnTo(0);
  });
  words.oninput = (event) => words.value || search(event);

  keepFresh(signal, refresh);
  return [
    h("div.heading", h("h1", "Erasure requests"), h("p.note", "Across the whole network. Each is due 72 hours after it was accepted.")),
    tiles,
    h("section.card", h("div.toolbar", h("form", { role: "search", onsubmit: search }, words, h("button", "Search")), exporter("/v1/erasures/export", "erasures", message)), message, list),
  ];
}

function backlogTiles({ backlog, as_of }) {
  const { overdue, blocked, open, complete, oldest_accepted_at } = backlog;
  const oldest = open && duration(Math.max(0, Date.parse(as_of) - Date.parse(oldest_accepted_at)));
  return [
    tile("Overdue", count(overdue), overdue ? "past their 72 hours" : "nothing is late", overdue ? "bad" : "plain"),
    tile("Blocked", count(blocked), blocked ? "waiting for a hospital that is away" : "nothing is held up", blocked ? "warn" : "plain"),
    tile("Open", count(open), open ? `the oldest for ${oldest}` : "nothing is waiting"),
    tile("Closed", count(complete), "erased, or held by nobody"),
  ];
}

/** The requests that `text` may name: as a patient's id, or as a request's own. */
async function requestIds(text) {
  try {
    const { erasures: [erasure] } = await ask("/v1/erasures/find", { patient_ids: [text] });
    return [erasure?.id ?? text];
  } catch (error) {
    if (!error.problem?.row) throw error;
    if (REQUEST_ID.test(text)) return [text];
    throw new Error(ruleOf(error));
  }
}

function rows(erasures, network) {
  const now = Date.parse(network.as_of);
  const away = new Map(network.sites.filter((site) => site.state !== "online").map((site) => [site.site, site.state]));
  const holder = (site) => h(away.has(site) ? "span.chip.warn" : "span.chip", `Waiting for ${hospitalName(site)}`, away.has(site) && ` · ${away.get(site)}`);
  return table(["Request", "Case reference", "Asked by", "Status", "Accepted", "Records deleted", "Deadline"], erasures.map((erasure) => [
    link(erasure.id), caseOf(erasure), askedBy(erasure), h("div.chips", standing(erasure), erasure.waiting_for.map(holder)),
    minute(erasure.accepted_at), erasure.purged_at && erasure.outcome !== "not_found" && minute(erasure.purged_at), progress(erasure, now),
  ]));
}
