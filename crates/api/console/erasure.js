// One request: how it looks in a list, and in full.

import { beforeAndAfter } from "./chain.js";
import { download, duration, h, meter, moment, openDialog, show } from "./dom.js";
import { ask, attempt, keepFresh, request } from "./site.js";

const AT_RISK_MS = 24 * 3_600_000;

const STATES = {
  accepted: { tone: "busy", name: "Accepted", meaning: "Safely stored. It will not be lost." },
  fenced: { tone: "busy", name: "Fenced", meaning: "No new prediction, anywhere, owes anything to the patient." },
  complete: { tone: "good", name: "Complete", meaning: "Every hospital that held them has deleted and retrained." },
};

export const stateOf = ({ state }) => h(`span.chip.${STATES[state].tone}`, STATES[state].name);

export const link = (id) =>
  h("button.quiet", { "data-key": id, "aria-label": `Request ${id}`, onclick: () => showErasure(id) }, h("code", id.slice(0, 12)));

/** How long it took, or how much of the 72 hours is left. */
export function progress({ accepted_at, completed_at, due_at }, now) {
  const [accepted, completed, due] = [accepted_at, completed_at, due_at].map(Date.parse);
  if (completed > due) return h("strong.bad", `took ${duration(completed - accepted)}, which was late`);
  if (completed_at) return h("span.note", completed > accepted ? `took ${duration(completed - accepted)}` : "done at once");
  if (now >= due) return h("strong.bad", `overdue by ${duration(now - due)}`);
  const left = Math.min(due - now, due - accepted);
  const hoursLeft = Math.ceil(left / 3_600_000);
  const words = `${duration(left)} left`;
  return h("span.time-left", meter(words, [[left < AT_RISK_MS ? "warn" : "good", hoursLeft], ["empty", 72 - hoursLeft]]), words);
}

function showErasure(id) {
  const [timeline, proof] = [h("div.stack"), h("div.stack")];
  const signal = openDialog(["Request ", h("code", id)], timeline, proof);
  keepFresh(signal, async () => {
    if (proof.hasChildNodes()) return;
    const erasure = await ask(`/v1/erasures/${id}`);
    const waiting = erasure.waiting_for.length > 0 && h("p", `Waiting for ${erasure.waiting_for.join(", ")}${erasure.reason ? ` (${erasure.reason})` : ""}.`);
    show(timeline, steps(erasure), waiting, erasure.reason && h("p.error", erasure.reason), progress(erasure, Date.now()));
    if (erasure.state === "complete") show(proof, await certificate(id));
  });
}

function steps({ accepted_at, fenced_at, completed_at }) {
  const times = [accepted_at, fenced_at, completed_at];
  return h("ol.timeline", Object.values(STATES).map(({ name, meaning }, index) =>
    h(times[index] ? "li.good" : "li.empty", h("strong", name), times[index] ? moment(times[index]) : "Not yet", h("span.note", meaning))));
}

async function certificate(id) {
  // The file is handed on byte for byte: JavaScript's numbers could not carry all that is signed.
  const file = await (await request(`/v1/erasures/${id}/certificate`)).blob();
  const { holders } = JSON.parse(await file.text()).content.evidence;
  const message = h("p.error", { role: "alert" });
  const print = attempt(message, async () => printPage(await (await request(`/v1/erasures/${id}/certificate.html`)).text()));
  return [
    holders.length ? holders.map(beforeAndAfter) : h("p", "No hospital held this patient. Records under this id will never be stored."),
    h("div.actions",
      h("button.primary", { onclick: () => download(`certificate-${id}.json`, file) }, "Download certificate"),
      h("button", { onclick: print }, "Print for the patient's file")),
    message,
  ];
}

/** A link could not carry the token, so the page is fetched and printed from a hidden frame. */
function printPage(html) {
  document.querySelector("iframe")?.remove();
  const frame = h("iframe", { srcdoc: html, title: "Printable certificate", tabindex: -1, onload: () => frame.contentWindow.print() });
  document.querySelector("dialog").append(frame);
}
