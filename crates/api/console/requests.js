// Every request in the network, the most pressing first. The hub does the sorting and paging.

import { PAGE_SIZE, count, download, duration, h, moment, pager, show, table, tile } from "./dom.js";
import { link, progress, stateOf } from "./erasure.js";
import { ask, attempt, keepFresh, request } from "./site.js";

const DAY_MS = 24 * 3_600_000;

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
    found = text ? [text, (await ask("/v1/erasures/find", { patient_ids: [text] })).erasures[0]?.id ?? ""] : null;
    turnTo(0);
  });
  words.oninput = (event) => words.value || search(event);

  keepFresh(signal, refresh);
  return [
    h("div.heading", h("h1", "Erasure requests"), h("p.note", "Across the whole network. Each is due 72 hours after it was accepted.")),
    tiles,
    h("section.card", h("div.toolbar", h("form", { role: "search", onsubmit: search }, words, h("button", "Search")), exporter(message)), message, list),
  ];
}

function backlogTiles({ backlog, as_of }) {
  const { overdue, blocked, open, complete, oldest_accepted_at } = backlog;
  const oldest = open && duration(Math.max(0, Date.parse(as_of) - Date.parse(oldest_accepted_at)));
  return [
    tile("Overdue", count(overdue), overdue ? "past their 72 hours" : "nothing is late", overdue ? "bad" : "plain"),
    tile("Blocked", count(blocked), blocked ? "waiting for a hospital that is away" : "nothing is held up", blocked ? "warn" : "plain"),
    tile("Open", count(open), open ? `the oldest for ${oldest}` : "nothing is waiting"),
    tile("Complete", count(complete), "each with a certificate"),
  ];
}

function rows(erasures, network) {
  const now = Date.parse(network.as_of);
  const away = new Map(network.sites.filter((site) => site.state !== "online").map((site) => [site.site, site.state]));
  const holder = (site) => (away.has(site) ? h("span.chip.warn", `${site} · ${away.get(site)}`) : h("span.chip", site));
  return table(["Request", "State", "Waiting for", "Accepted", "Time"], erasures.map((erasure) =>
    [link(erasure.id), stateOf(erasure), erasure.waiting_for.map(holder), moment(erasure.accepted_at), progress(erasure, now)]));
}

function exporter(message) {
  const day = (label, ms) => h("input", { type: "date", "aria-label": label, required: true, value: new Date(ms).toISOString().slice(0, 10) });
  const [first, last] = [day("First day of the export", Date.now() - 30 * DAY_MS), day("Last day of the export", Date.now())];
  const onsubmit = attempt(message, async () => {
    const period = new URLSearchParams({ from: new Date(first.valueAsNumber).toISOString(), to: new Date(last.valueAsNumber + DAY_MS).toISOString(), format: "csv" });
    download(`erasures-${first.value}-to-${last.value}.csv`, await (await request(`/v1/erasures/export?${period}`)).blob());
  });
  return h("form", { onsubmit }, first, h("span.note", "to"), last, h("button", "Export"));
}
