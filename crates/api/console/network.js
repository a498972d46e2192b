// The live picture: the hospitals, the backlog, and how long erasures have taken. Shards and hubs are under a fold.

import { callout, count, duration, facts, fold, h, meter, moment, plural, show, table, tile } from "./dom.js";
import { showChain } from "./chain.js";
import { ask, hospitalName, keepFresh } from "./site.js";

const SHARD_STATES = { serving: "good", "rolled-back": "warn", retraining: "busy", withdrawn: "empty" };

export function networkPage(signal, caller) {
  const [tiles, chart, hospitals, shards, machinery] = [h("div.tiles"), h("div"), h("ul.hospitals"), h("div.shards"), h("div.stack")];
  const proposals = h("section.card.stack", { hidden: true, "aria-label": "Proposed changes" });
  const warnings = h("div.stack");
  const section = (title, kinds, content) => h("section.card", h("div.toolbar", h("h2", title), legend(kinds)), content);
  const states = (...names) => names.map((name) => [SHARD_STATES[name], name.replace("-", " ")]);
  keepFresh(signal, async () => {
    // A site can speak of its own records and shards even when no hub answers.
    const status = await ask("/v1/status");
    show(warnings, ownTrouble(status), ownStandby(status), ownRecords(status));
    show(shards, (await ask("/v1/shards")).shards.map(shardButton));
    const network = await ask("/v1/network");
    show(tiles, summary(network));
    show(chart, waits(network.waits));
    show(hospitals, network.sites.map((site) => hospital(site, caller)));
    show(machinery, hubsAndShards(network, status));
    const { open } = await ask("/v1/proposals");
    proposals.hidden = !open.length;
    show(proposals, h("h2", "Proposed changes"), openProposals(open),
      h("p.note", "An administrator reads one with ", h("code", "tamsin proposals show"), ", and agrees with ", h("code", "tamsin approve"), "."));
  });
  return [
    h("div.heading", h("h1", "Network"), h("p.note", "The hospitals that train the model together, live.")),
    warnings,
    tiles,
    proposals,
    section("Hospitals", [["good", "in the model"], ["empty", "out of use"]], hospitals),
    section("How long requests have taken", [["good", "median"], ["pale", "longest"]], chart),
    fold("Technical details", section("This hospital's shards", states("serving", "rolled-back", "retraining"), shards), h("section.card", machinery)),
  ];
}

const ownTrouble = ({ trouble }) => Boolean(trouble) && callout("warn", "This hospital's site needs its operator",
  h("p", `${trouble[0].toUpperCase()}${trouble.slice(1)}.`));

const ownStandby = ({ standby, refusal }) => Boolean(standby?.serving) && callout("warn", "Sepsis risks come from the standby model",
  h("p", `The federation's model cannot answer here: ${refusal}.`),
  h("p", "The standby is less accurate, and each of its risks says so. It has seen none of the federation's patients, so no erasure concerns it."));

const ownRecords = ({ implausible_records, records_missing }) => [
  implausible_records?.length > 0 && callout("bad", "This hospital's records look wrong",
    h("ul.points", implausible_records.map(({ detail }) => h("li", `${detail[0].toUpperCase()}${detail.slice(1)}.`))),
    h("p", "The model learns from them as they are. Ask your operator to load corrected records; this warning then goes by itself. Erasures are not affected.")),
  records_missing && callout("warn", "This hospital has lost some of its records", h("p", "Ask your operator to load them again. Erased patients stay out.")),
];

const legend = (kinds) => h("ul.legend", kinds.map(([tone, name]) => h("li", h(`i.${tone}`), name)));

const openProposals = (open) => table(["Change", "Agreed by", "Still needs", "Lapses", "Id"], open.map((proposal) => [
  proposal.summary,
  proposal.approved_by.map(hospitalName).join(", "),
  plural(proposal.approvals_missing, "hospital"),
  moment(proposal.expires_at),
  h("code", { title: proposal.id }, proposal.id.slice(0, 12)),
]));

function summary({ sites, backlog, hubs, hubs_voting }) {
  const members = sites.filter((site) => site.state !== "removed");
  const sum = (field) => members.reduce((total, site) => total + site[field], 0);
  const online = members.filter((site) => site.state === "online").length;
  const serving = members.reduce((total, site) => total + site.patients * site.share_serving, 0);
  const share = sum("patients") ? serving / sum("patients") : 0;
  const trouble = backlog.overdue ? "bad" : backlog.blocked ? "warn" : "plain";
  return [
    tile("Hospitals online", `${online} of ${members.length}`,
      hubs_voting < hubs ? "a coordinating server is down" : online < members.length ? "requests may have to wait" : "all are connected",
      online < members.length || hubs_voting < hubs ? "warn" : "plain"),
    tile("In the model", `${Math.floor(share * 1000) / 10}%`, `of ${plural(sum("patients"), "patient")}, counted at each hospital that holds them`),
    tile("Open requests", count(backlog.open), `${count(backlog.blocked)} blocked, ${count(backlog.overdue)} overdue`, trouble),
    tile("Closed", count(backlog.complete), "erased, or held by nobody"),
  ];
}

function hospital({ site, state, silent_ms, patients, share_serving, erasures_owed, over_quota, lagging }, caller) {
  const name = hospitalName(site);
  const presence = state === "away" ? `away ${duration(silent_ms)}` : state !== "online" ? state : site === caller.site && "here";
  return h(state === "online" ? "li" : "li.away",
    h("div", h("strong", name), h("span.note", presence)),
    meter(`${Math.floor(100 * share_serving)}% in the model`, [["good", patients * share_serving], ["empty", patients * (1 - share_serving)]]),
    h("div.note", h("span", name !== site && [h("code", site), " · "], plural(patients, "patient")),
      lagging && h("strong", "not keeping up"),
      over_quota && h("strong", "over its quota"),
      erasures_owed > 0 && h("strong", `${count(erasures_owed)} to erase`)));
}

const hubsAndShards = ({ sites, hubs, hubs_voting, lease_ms }, { standby }) => [
  facts({ "Hubs voting": `${hubs_voting} of ${hubs}`, Lease: `${lease_ms / 1000} s`, "Standby model": standby ? `trained on ${plural(standby.trained_on.stays, "stay")}` : "none" }),
  table(["Hospital", "Shards serving", "Rolled back", "Withdrawn"],
    sites.map(({ site, shards }) => [hospitalName(site), ...[shards.serving, shards.rolled_back, shards.withdrawn].map(count)])),
];

function shardButton({ shard, state, records }) {
  const words = `Shard ${shard}: ${state.replace("-", " ")}, ${plural(records, "record")}`;
  return h(`button.${SHARD_STATES[state]}`, { "data-key": shard, "aria-label": words, title: words, onclick: () => showChain(shard) }, shard);
}

/** Bars on a logarithmic scale, since waits run from milliseconds to days. */
function waits(periods) {
  if (!periods.some((period) => period.completed)) return h("p.empty-list", "No request has been closed yet.");
  const [width, height, left, top, bottom] = [1100, 170, 52, 8, 146];
  const longest = Math.max(...periods.map((period) => period.longest_ms));
  const marks = [[10, "10 ms"], [100, "100 ms"], [1000, "1 s"], [10_000, "10 s"], [60_000, "1 min"], [3_600_000, "1 h"], [259_200_000, "72 h"]];
  const ceiling = marks.find(([ms]) => ms >= Math.max(longest, 1000))?.[0] ?? longest;
  const y = (ms) => bottom - ((bottom - top) * Math.log(Math.max(ms, 1.5))) / Math.log(ceiling);
  const step = (width - left) / periods.length;
  const bar = (tone, index, ms) => h(`rect.${tone}`, { x: left + index * step + 2, width: step - 4, y: y(ms), height: bottom - y(ms), rx: 2 });
  const long = Date.parse(periods.at(-1).from) - Date.parse(periods[0].from) > 86_400_000;
  const clock = (time) => new Date(time).toLocaleString(undefined, long ? { dateStyle: "short", timeStyle: "short" } : { timeStyle: "medium" });
  return h("svg.chart", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `Recent waits. The longest was ${duration(longest)}.` },
    marks.filter(([ms]) => ms <= ceiling).map(([ms, label]) => [
      h("line", { x1: left, x2: width, y1: y(ms), y2: y(ms) }),
      h("text", { x: left - 8, y: y(ms) + 4, "text-anchor": "end" }, label),
    ]),
    periods.map(({ from, completed, median_ms, longest_ms }, index) => [
      index % 10 === 0 && h("text", { x: left + index * step, y: height - 4 }, clock(from)),
      completed > 0 && h("g",
        h("title", `${count(completed)} closed; median ${duration(median_ms)}, longest ${duration(longest_ms)}`),
        bar("pale", index, longest_ms), bar("good", index, median_ms)),
    ]));
}
