// The last step of erasing: following a list's requests, or its draft until somebody has decided it.

import { PAGE_SIZE, callout, count, facts, h, meter, paged, pager, plural, show, table } from "./dom.js";
import { draftMark } from "./drafts.js";
import { askedBy, caseOf, isWhole, link, notFoundHint, progress, standing, standingAndDelay } from "./erasure.js";
import { IDS_PER_LOOKUP, receiptsButton } from "./receipts.js";
import { ask, hospitalNames, keepFresh } from "./site.js";

export const rowAndId = ({ line, patient_id }) => [count(line), h("code", patient_id)];

export const requestCells = (erasure, network) => [link(erasure.id), standingAndDelay(erasure, network), caseOf(erasure), askedBy(erasure)];

const waitingCard = (total, request) => h("section.card.draft.stack.narrow",
  h("div.heading", h("h2", "Waiting for a second person"), draftMark()),
  h("p", "Nothing has been erased because of this draft, and no deadline runs. Ask a colleague who may erase to approve the list under Drafts. " +
    "Give them your copy of it to check, since Tamsin keeps no patient ids."),
  facts({ "Patients": count(total), "Case reference": caseOf(request) }),
  h("p.note", "Once the list is approved, this page follows its requests. If you have closed it by then, review the same list again to see them."),
  h("div.actions", h("a.button", { href: "#drafts" }, "See the drafts")));

const draftIsGone = () => callout("warn", "The draft is gone, and the list was not requested",
  h("p", "The audit trail says who cancelled it. You can send the list again."));

export function followDraft(page, patients, draftId, listId) {
  page.step(1, waitingCard(patients.length, page));
  awaitDecision(page.signal, draftId, patients, () => follow(page, patients, listId), () => page.step(1, draftIsGone()));
}

/** Nothing if the site took no such list, or only as a draft that was cancelled. */
const fetchList = (listId) => ask(`/v1/erasure-lists/${listId}`).catch((error) => (error.problem?.status === 404 ? null : Promise.reject(error)));

function progressOf(total, { erased, missing, open, drafted, awaited, hasMoreToDo }) {
  const words = [
    `${count(erased)} of ${count(total)} ${drafted || hasMoreToDo ? "wholly erased" : "erased"}`,
    missing && `${count(missing)} held by nobody`,
    open - drafted && `${count(open - drafted)} in progress`,
    awaited.length && `waiting for ${hospitalNames(awaited)}`,
    drafted && `${count(drafted)} with a linked id in a draft`,
  ].filter(Boolean).join(", ");
  return [h("h2", words), meter(words, [["good", erased], ["warn", missing], ["empty", open]])];
}

const countsIn = (list) => ({ erased: list.erased, missing: list.not_found, open: list.total - list.states.complete, drafted: 0, awaited: list.waiting_for });

const adviceOn = (missing) => missing > 0 && callout("warn", `Nothing was erased for ${plural(missing, "identifier")} that nobody held`, notFoundHint());

/** Follows a list after a reload, which has wiped its patient ids from the tab. */
export function followAgain(page, listId) {
  const body = h("div.stack");
  let offset = 0;
  async function refresh() {
    const list = await fetchList(listId);
    if (!list || list.draft) return show(body, list ? waitingCard(list.total, list) : draftIsGone());
    const first = offset;
    const [{ erasures }, network] = await Promise.all([ask(`/v1/erasure-lists/${listId}/erasures?offset=${first}&limit=${PAGE_SIZE}`), ask("/v1/network")]);
    const cells = (erasure, index) => [count(first + index + 1),
      ...(erasure ? [...requestCells(erasure, network), progress(erasure, Date.parse(network.as_of))] : ["Not requested", "", "", "", ""])];
    const rest = [list.with_drafts && `${count(list.with_drafts)} with a linked id in a draft`, list.unfinished && `${count(list.unfinished)} with records that are still being erased`];
    show(body,
      h("section.card", h("div", { role: "status" }, progressOf(list.total, countsIn(list))),
        h("p.note", "The page was reloaded, so it no longer has the patients' ids. For receipts that have them, review the same list again.")),
      rest.some(Boolean) && callout("warn", "Some of these patients are not wholly erased", h("p", `${rest.filter(Boolean).join(", and ")}.`)),
      adviceOn(list.not_found),
      h("section.card", table(["Place", "Request", "Status", "Case reference", "Asked by", "Deadline"], erasures.map(cells)), pager(first, list.total, turnTo)));
  }
  function turnTo(next) {
    offset = next;
    refresh().catch(() => {}); // The next round reports it.
  }
  page.step(2, body);
  keepFresh(page.signal, refresh);
}

/** Calls `requested` once each of `named` has a request, whether through this draft or another, or else `dropped` once the draft is gone. */
export function awaitDecision(signal, draftId, named, requested, dropped) {
  const decided = new AbortController();
  const lookUp = async (some) => (await ask("/v1/erasures/lookup", { ids: some.map(({ id }) => id) })).erasures;
  // While the draft waits, a long list is looked up only once this one has a request.
  let awaited = named.find(({ erasure }) => !erasure);
  keepFresh(AbortSignal.any([signal, decided.signal]), async () => {
    const isWaiting = (await ask("/v1/drafts")).drafts.some(({ id }) => id === draftId);
    if (isWaiting && !(awaited && (await lookUp([awaited]))[0])) return;
    const erasures = await lookUp(named);
    awaited = named.find((_, index) => !erasures[index]);
    if (signal.aborted || (isWaiting && awaited)) return;
    decided.abort();
    (awaited ? dropped : requested)();
  });
}

/** A long list's counts, unless they have to be made from its erasures: if some are complete with more to do, or the site does not know it. */
async function countsOf(listId) {
  const list = await fetchList(listId);
  return !list || list.with_drafts || list.unfinished ? null : countsIn(list);
}

export function follow(page, patients, listId) {
  const summary = h("div", { role: "status" });
  const advice = h("div");
  const isOpen = (patient) => !isWhole(patient.erasure);
  let network;
  const list = paged(patients, ["Row", "Patient", "Request", "Status", "Case reference", "Asked by", "Deadline"], (patient) => [
    ...rowAndId(patient),
    ...(patient.erasure
      ? [...requestCells(patient.erasure, network), network && progress(patient.erasure, Date.parse(network.as_of))]
      : [link(patient.id), standing({ state: "accepted" }), caseOf(page), "", ""]),
  ]);
  page.step(2,
    h("section.card", summary, h("p.note", "The requests are safely stored, and go on if you close this page."),
      h("div.actions", receiptsButton(patients, page.reference), h("a.button", { href: "#requests" }, "All requests"))),
    advice, h("section.card", list.element));

  // Open requests take turns, so that a blocked few do not hide the progress of the rest.
  let queue = patients;
  let counts;
  keepFresh(page.signal, async () => {
    const isOver = counts?.open === 0 && list.visible().every((patient) => !patient.erasure || !isOpen(patient));
    if (listId && patients.length > IDS_PER_LOOKUP && !isOver) counts = await countsOf(listId);
    const turn = counts ? [] : queue.slice(0, IDS_PER_LOOKUP);
    // A closed request on the screen is asked about too, since a later link can give it a draft.
    const asked = [...new Set([...turn, ...list.visible()])];
    const [{ erasures }, fresh] = await Promise.all([ask("/v1/erasures/lookup", { ids: asked.map(({ id }) => id) }), ask("/v1/network")]);
    asked.forEach((patient, index) => (patient.erasure = erasures[index]));
    network = fresh;
    queue = [...new Set([...queue.slice(turn.length), ...asked])].filter(isOpen);
    const whole = (outcome) => patients.filter((patient) => !isOpen(patient) && patient.erasure.outcome === outcome).length;
    const shown = counts ?? {
      erased: whole("erased"),
      missing: whole("not_found"),
      open: queue.length,
      drafted: queue.filter((patient) => patient.erasure?.drafts?.length).length,
      awaited: [...new Set(queue.flatMap((patient) => patient.erasure?.waiting_for ?? []))],
      hasMoreToDo: queue.some(({ erasure }) => erasure?.outcome),
    };
    show(summary, progressOf(patients.length, shown));
    show(advice, adviceOn(shown.missing));
    list.draw();
  });
}
