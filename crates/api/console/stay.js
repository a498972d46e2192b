// Erasing one stay, and leaving the patient's others.

import { callout, count, facts, h, show } from "./dom.js";
import { link, standingAndDelay } from "./erasure.js";
import { awaitDecision } from "./follow.js";
import { previewStay, withoutRow } from "./list.js";
import { ask, attempt, keepFresh } from "./site.js";
import { emptier, keep } from "./typed.js";

const field = (id, required) => h("input", { id, type: "text", autocomplete: "off", required });

export function stayPage(signal) {
  const result = h("div.stack.narrow");
  const message = h("p.error", { role: "alert" });
  const fields = keep("stay", () => [field("patient", true), field("encounter", true), field("reference", false)]);
  const [patient, encounter, reference] = fields;
  // What is shown below the form belongs to the ids as they were, so any edit ends it.
  let shown = new AbortController();
  function forget() {
    shown.abort();
    shown = new AbortController();
    result.replaceChildren();
    message.textContent = "";
  }
  const onsubmit = attempt(message, async () => {
    forget();
    const page = { result, signal: AbortSignal.any([signal, shown.signal]), emptyForm: emptier(...fields) };
    const request = {
      stays: [{ patient_id: patient.value.trim(), encounter_id: encounter.value.trim() }],
      reference: reference.value.trim() || undefined,
    };
    const preview = await previewStay(request);
    if (!page.signal.aborted) review(page, request, preview);
  });
  return [
    h("div.heading", h("h1", "Erase one stay"), h("a", { href: "#erase" }, "Erase whole patients instead")),
    h("form.card.narrow", { onsubmit, oninput: forget },
      h("p", "Use this if a patient objects to one admission, or if it was charted on the wrong person. The stay must be this hospital's."),
      h("label", { for: "patient" }, "Patient's id"), patient,
      h("label", { for: "encounter" }, "Encounter's id"), encounter,
      h("label", { for: "reference" }, "Case reference"),
      h("p.note", "Optional, such as DSR-42. It is kept for good, so it must not name a patient."), reference, message,
      h("div.actions", h("button.primary", "Review"), h("span.note", "The look-up is recorded. Nothing is erased until you confirm."))),
    result,
  ];
}

const names = ({ stays: [{ patient_id, encounter_id }] }) => ({ "Patient": h("code", patient_id), "Encounter": h("code", encounter_id) });

function review(page, request, { stays: [stay], needs_approval }) {
  const message = h("p.error", { role: "alert" });
  const onclick = attempt(message, async () => {
    try {
      await ask("/v1/erasures/stays", { ...request, draft_only: needs_approval });
    } catch (error) {
      if (error.problem?.draft) return waitForApproval(page, request, stay, error.problem.draft);
      throw error.isUnconfirmed ? error : withoutRow(error);
    }
    page.emptyForm();
    follow(page, request, stay.id);
  });
  const [label, ...findings] = stay.already_requested
    ? ["Record this request too",
      facts({ "Earlier request": link(stay.id) }),
      h("p", h("strong", "This stay's erasure has been requested already. "), "Your own request is not recorded yet. Confirm it to have it in the audit trail, under its case.")]
    : ["Erase this stay",
      facts({ "Records": count(stay.records), "Admitted on": stay.admission_date ?? "not known" }),
      h("p", h("strong", "This cannot be undone. "), "The stay's records are deleted, the model is rebuilt without them, and they are " +
        "never stored under this patient again. The patient's other stays remain.")];
  page.result.replaceChildren(h("section.card.stack", { "aria-label": "The stay" },
    findings,
    needs_approval && h("p", h("strong", "A second person must approve this. "), "Until then it is only a draft."),
    h("div.actions", h(needs_approval ? "button.primary" : "button.danger", { onclick }, needs_approval ? "Send this stay for approval" : label)),
    message));
}

function waitForApproval(page, request, stay, draftId) {
  page.emptyForm();
  if (page.signal.aborted) return;
  page.result.replaceChildren(callout("warn", "Waiting for a second person", facts(names(request)),
    h("p", "Nothing has been erased because of this draft. Ask a colleague who may erase to approve it under ", h("a", { href: "#drafts" }, "Drafts"),
      ". Give them these two ids to check, since Tamsin keeps neither.")));
  awaitDecision(page.signal, draftId, [{ id: stay.id, erasure: stay.already_requested }], () => follow(page, request, stay.id), () =>
    page.result.replaceChildren(callout("warn", "The draft is gone, and the stay was not requested", facts(names(request)),
      h("p", "The audit trail says who cancelled it."))));
}

function follow({ result, signal }, request, id) {
  if (signal.aborted) return;
  const status = h("section.card", { role: "status" }, "The request is safely stored.");
  result.replaceChildren(status);
  keepFresh(signal, async () => {
    const erasure = await ask(`/v1/erasures/${id}`);
    show(status, facts({ ...names(request), "Request": link(id), "Status": standingAndDelay(erasure) }));
  });
}
