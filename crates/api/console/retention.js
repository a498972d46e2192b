// How long this hospital keeps its stays.

import { callout, count, download, h, moment, paged, plural, show } from "./dom.js";
import { draftLink } from "./draft.js";
import { person } from "./erasure.js";
import { hasRole } from "./sign-in.js";
import { ask, attempt, keepFresh, request } from "./site.js";

const CERTIFICATES_PER_REQUEST = 32;
const DRAFTS_SHOWN = 5;

export function retentionPage(signal, caller) {
  const mayErase = hasRole(caller, "erase");
  const [standing, result, history] = [h("div.stack.narrow"), h("div.stack.narrow"), h("div")];
  const message = h("p.error", { role: "alert" });
  const years = h("input", { id: "years", type: "number", min: 1, max: 255, required: true });
  const change = async (limit) => {
    draw(await ask("/v1/retention/limit", limit));
    result.replaceChildren();
  };
  const lift = mayErase && attempt(message, () => change({ years: null }));
  let batchCount = 0;
  function draw({ limit, batches, waiting = [], stays_waiting }) {
    show(standing, describe(limit, lift), waiting.length > 0 && waitingBatches(waiting, stays_waiting));
    // Drawing the table again would turn it back to its first page.
    if (batches.length === batchCount) return;
    batchCount = batches.length;
    history.replaceChildren(h("section.card", { "aria-label": "Batches" }, h("h2", "Batches"),
      paged(batches, ["Requested", "Stays", "Case reference", "Certificate"], batchCells).element));
  }
  const onsubmit = attempt(message, async () => {
    const asked = years.valueAsNumber;
    const preview = await ask("/v1/retention/preview", { years: asked });
    if (years.valueAsNumber === asked) result.replaceChildren(review(asked, preview, change));
  });
  keepFresh(signal, async () => draw(await ask("/v1/retention")));
  return [
    h("div.heading", h("h1", "How long stays are kept")),
    standing,
    mayErase && h("form.card.narrow", { onsubmit, oninput: () => result.replaceChildren() },
      h("label", { for: "years" }, "Years after admission"), years, message,
      h("div.actions", h("button.primary", "Review"), h("span.note", "Nothing is erased until you confirm."))),
    result, history,
  ].filter(Boolean);
}

function describe(limit, lift) {
  if (!limit) return h("p", { role: "status" }, "This hospital keeps its stays for any length of time.");
  return [
    h("p", { role: "status" }, `This hospital keeps each stay for ${plural(limit.years, "year")}, as `, person(limit.set_by), " decided on ", moment(limit.set_at), "."),
    limit.is_suspended && callout("warn", "No stay is leaving",
      h("p", "A batch's draft was cancelled, or the audit trail may have lost a later change of the limit. Set it again, or lift it.")),
    limit.awaits_approval && !limit.is_suspended && h("p", "No stay leaves before a second person has approved a batch."),
    lift && h("div.actions", h("button", { "data-key": "lift", onclick: lift }, "Lift the limit"), h("span.note", "That also withdraws any batch that waits for a second person.")),
  ];
}

function waitingBatches(waiting, stays) {
  return callout("warn", "Waiting for a second person",
    h("p", `Still held: ${plural(stays, "stay")} past the limit. Ask a colleague who may erase to approve them under `, h("a", { href: "#drafts" }, "Drafts"), "."),
    h("div.actions", waiting.slice(0, DRAFTS_SHOWN).map(({ id }) => draftLink(id)), waiting.length > DRAFTS_SHOWN && `and ${waiting.length - DRAFTS_SHOWN} more`));
}

function review(years, { admitted_before, stays, records, patients, records_held, undated_records, needs_approval, review: shown }, change) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, () => change({ years, stays_shown: stays, review: shown }));
  return h("section.card.stack", { "aria-label": "What would be erased" },
    h("p", h("strong", plural(stays, "stay")), ` of ${plural(patients, "patient")} began before ${admitted_before}, and would ` +
      (needs_approval ? "wait for a second person. " : "be erased now. ") +
      `That is ${count(records)} of this hospital's ${plural(records_held, "record")}.`),
    undated_records > 0 && callout("warn", `${plural(undated_records, "record")} would never leave`,
      h("p", "They have no date of admission. Ask whoever loads the records to send them again with their dates.")),
    h("p", h("strong", "This cannot be undone. "), "Each later stay is erased when it reaches that age."),
    h("div.actions", h("button.danger", { onclick }, `Keep stays for ${plural(years, "year")}`)), message);
}

const batchCells = ({ requested_at, stays, reference }) => [moment(requested_at), count(stays), h("span.reference", reference), certificateButton(reference)];

function certificateButton(reference) {
  const message = h("span.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    const contents = await ask(`/v1/retention/batches/${encodeURIComponent(reference)}`);
    const [{ erasures }, parts] = [contents, [`\x1e${JSON.stringify(contents)}`]];
    for (let start = 0; start < erasures.length; start += CERTIFICATES_PER_REQUEST) {
      const reply = await request("/v1/erasures/certificates", { ids: erasures.slice(start, start + CERTIFICATES_PER_REQUEST) });
      parts.push(await reply.blob());
    }
    download(`${reference}.json-seq`, new Blob(parts));
  });
  return [h("button", { onclick }, "Download"), message];
}
