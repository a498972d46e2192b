// Every request in the network, the most pressing first. The hub does the sorting and paging.

import { PAGE_SIZE, count, duration, h, minute, pager, show, table, tile } from "./dom.js";
import { askedBy, caseOf, link, progress, standing } from "./erasure.js";
import { exporter } from "./exporter.js";
import { ask, attempt, hospitalName, keepFresh } from "./site.js";

const SEARCH_HINT = "Patient, case or request id";
const MATCHED_BY = { patient: "The patient's id", reference: "The case reference", request_id: "The request's own id" };

export function requestsPage(signal) {
  const tiles = h("div.tiles");
  const list = h("div");
  const message = h("p.error", { role: "alert" });
  const words = h("input", { type: "search", "aria-label": SEARCH_HINT, placeholder: SEARCH_HINT, autocomplete: "off", spellcheck: "false" });
  let offset = 0;
  let found = null;
  let latest = 0;

  async function refresh() {
    const turn = ++latest;
    const page = found ? ask("/v1/erasures/lookup", { ids: found.erasures.slice(offset, offset + PAGE_SIZE) }) : ask(`/v1/erasures?offset=${offset}&limit=${PAGE_SIZE}`);
    const [network, { erasures, total = found?.erasures.length }] = await Promise.all([ask("/v1/network"), page]);
    if (turn !== latest) return;
    const known = found && isInDoubt(found) ? [] : erasures.filter(Boolean);
    const nothing = found ? nothingFound(found) : "No erasure has been requested yet.";
    show(tiles, backlogTiles(network));
    show(list, known.length ? rows(known, network, found) : h("p.empty-list", nothing), pager(offset, total, turnTo));
  }

  function turnTo(page) {
    offset = page;
    refresh().catch(() => {}); // The next round reports it.
  }

  const onsubmit = attempt(message, async () => {
    const text = words.value.trim();
    found = text ? await search(text) : null;
    turnTo(0);
  });
  words.oninput = (event) => words.value || onsubmit(event);

  keepFresh(signal, refresh);
  return [
    h("div.heading", h("h1", "Erasure requests"), h("p.note", "Across the whole network. Each is due 72 hours after it was accepted.")),
    tiles,
    h("section.card", h("div.toolbar", h("form", { role: "search", onsubmit }, words, h("button", "Search")), exporter("/v1/erasures/export", "erasures", message)), message, list),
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

/** A case may have no erasure yet because its list still waits for a second person. */
async function search(text) {
  const [matches, { drafts }] = await Promise.all([ask("/v1/erasures/search", { text }), ask("/v1/drafts")]);
  return { ...matches, text, isDrafted: drafts.some(({ reference }) => reference?.toLowerCase() === text.toLowerCase()) };
}

/** A patient's number, or a short id, may equal the beginning of a stranger's request id, whose status must not pass for the patient's. */
const isInDoubt = ({ text, matched_by, not_a_patient_id }) =>
  matched_by.includes("request_id") && !not_a_patient_id && (text.length < 12 || /^\d+$/.test(text));

const nothingFound = (found) => [noErasure(found), isInDoubt(found) && [" If you meant a request's own id, open ", found.erasures.map((id) => [link(id), " "])]];

const noErasure = ({ isDrafted, not_a_patient_id, erasures }) => isDrafted
  ? ["Nothing is requested under that reference yet: its list waits under ", h("a", { href: "#drafts" }, "Drafts"), "."]
  : erasures.length ? ["No erasure has been requested for a patient with that id, or under that reference."]
  : ["No erasure has been requested under that id or reference. A reference is known only at the hospital that took the request.",
    not_a_patient_id && ` It cannot be a patient's id: ${not_a_patient_id}.`];

function rows(erasures, network, found) {
  const foundBy = ({ id }) => found ? [MATCHED_BY[found.matched_by[found.erasures.indexOf(id)]]] : [];
  const now = Date.parse(network.as_of);
  const away = new Map(network.sites.filter((site) => site.state !== "online").map((site) => [site.site, site.state]));
  const holder = (site) => h(away.has(site) ? "span.chip.warn" : "span.chip", `Waiting for ${hospitalName(site)}`, away.has(site) && ` · ${away.get(site)}`);
  return table(["Request", ...found ? ["Found by"] : [], "Case reference", "Asked by", "Status", "Accepted", "Records deleted", "Deadline"], erasures.map((erasure) => [
    link(erasure.id), ...foundBy(erasure), caseOf(erasure), askedBy(erasure), h("div.chips", standing(erasure), erasure.waiting_for.map(holder)),
    minute(erasure.accepted_at), erasure.purged_at && erasure.outcome !== "not_found" && minute(erasure.purged_at), progress(erasure, now),
  ]));
}
