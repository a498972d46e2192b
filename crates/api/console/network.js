// The live picture: hospitals and their shards, the backlog, and how long erasures have taken.

import { count, duration, h, meter, plural, show, tile } from "./dom.js";
import { showChain } from "./chain.js";
import { ask, keepFresh } from "./site.js";

const SHARD_STATES = { serving: "good", "rolled-back": "warn", retraining: "busy", withdrawn: "empty" };

export function networkPage(signal, caller) {
  const [tiles, chart, hospitals, shards] = [h("div.tiles"), h("div"), h("ul.hospitals"), h("div.shards")];
  const section = (title, kinds, content) => h("section.card", h("div.toolbar", h("h2", title), legend(kinds)), content);
  const states = (...names) => names.map((name) => [SHARD_STATES[name], name.replace("-", " ")]);
  keepFresh(signal, async () => {
    // A site can show its own shards even when no hub answers.
    show(shards, (await ask("/v1/shards")).shards.map(shardButton));
    const network = await ask("/v1/network");
    show(tiles, summary(network));
    show(chart, waits(network.waits));
    show(hospitals, network.sites.map((site) => hospital(site, caller)));
  });
  return [
    h("div.heading", h("h1", "Network"), h("p.note", "Live, as the leading hub sees it.")),
    tiles,
    section("From accepted to complete", [["good", "median"], ["pale", "longest"]], chart),
    section("Hospitals and their shards", states("serving", "rolled-back", "withdrawn"), hospitals),
    section(`Shards of ${caller.site}`, states("serving", "rolled-back", "retraining"), shards),
  ];
}

const legend = (kinds) => h("ul.legend", kinds.map(([tone, name]) => h("li", h(`i.${tone}`), name)));

function summary({ sites, backlog, hubs, hubs_voting }) {
  const members = sites.filter((site) => site.state !== "removed");
  const sum = (field) => members.reduce((total, site) => total + site[field], 0);
  const online = members.filter((site) => site.state === "online").length;
  const share = sum("records") ? sum("records_serving") / sum("records") : 0;
  const trouble = backlog.overdue ? "bad" : backlog.blocked ? "warn" : "plain";
  return [
    tile("Hospitals online", `${online} of ${members.length}`, `${hubs_voting} of ${plural(hubs, "hub")} voting`,
      online < members.length || hubs_voting < hubs ? "warn" : "plain"),
    tile("In the model", `${Math.floor(share * 1000) / 10}%`, `of ${plural(sum("records"), "record")}`),
    tile("Open erasures", count(backlog.open), `${count(backlog.blocked)} blocked, ${count(backlog.overdue)} overdue`, trouble),
    tile("Complete", count(backlog.complete), "each with a certificate"),
  ];
}

function hospital(site, caller) {
  const { serving, rolled_back, withdrawn } = site.shards;
  const words = `${serving} serving, ${rolled_back} rolled back, ${withdrawn} withdrawn`;
  const state = site.state === "away" ? `away ${duration(site.silent_ms)}` : site.state;
  return h(site.state === "online" ? "li" : "li.away", { title: `Shards: ${words}` },
    h("div", h("strong", site.site), h("span.note", site.site === caller.site ? "here" : state !== "online" && state)),
    meter(words, [["good", serving], ["warn", rolled_back], ["empty", withdrawn]]),
    h("div.note", h("span", plural(site.records, "record")), site.erasures_owed > 0 && h("strong", `owes ${count(site.erasures_owed)}`)));
}

function shardButton({ shard, state, records }) {
  const words = `Shard ${shard}: ${state.replace("-", " ")}, ${plural(records, "record")}`;
  return h(`button.${SHARD_STATES[state]}`, { "data-key": shard, "aria-label": words, title: words, onclick: () => showChain(shard) }, shard);
}

/** Bars on a logarithmic scale, since waits run from milliseconds to days. */
function waits(periods) {
  if (!periods.some((period) => period.completed)) return h("p.empty-list", "No erasure has completed yet.");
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
        h("title", `${count(completed)} complete; median ${duration(median_ms)}, longest ${duration(longest_ms)}`),
        bar("pale", index, longest_ms), bar("good", index, median_ms)),
    ]));
}
