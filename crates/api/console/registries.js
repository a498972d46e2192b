// The registries that this hospital follows: sending a new list, and deciding about those who have left one.

import { callout, count, h, minute, openDialog, paged, plural, show, table, tile } from "./dom.js";
import { LINKED_HEADINGS, linkedCells } from "./draft.js";
import { link, person } from "./erasure.js";
import { largeShare, sentence, shares, unmatched } from "./reach.js";
import { hasRole } from "./sign-in.js";
import { ask, attempt, hospitalName, keepFresh, session } from "./site.js";
import { emptier, keep } from "./typed.js";

/** A first list of millions takes minutes. */
const LIST_PATIENCE_MS = 6 * 3_600_000;
const STATES = { in_progress: "Being taken", interrupted: "Interrupted: send it again", draft_cancelled: "Some are not erased: a draft was cancelled", taken: "Taken" };

const route = (name, rest) => `/v1/registries/${encodeURIComponent(name)}/${rest}`;
const sendFile = (path, bytes) => ask(path, bytes, session.token, LIST_PATIENCE_MS);
const fileField = (id) => h("input", { id, type: "file", accept: ".csv,.tsv,.txt", required: true });
const textField = (id, more) => h("input", { id, type: "text", autocomplete: "off", spellcheck: "false", ...more });
const labelled = (label, field, help) => [h("label", { for: field.id }, label), help && h("p.note", help), field];

const bytesOf = (field) => field.files[0].arrayBuffer().catch(() => {
  field.value = "";
  throw new Error("the file was changed or moved after you chose it, so choose it again");
});

export function showDepartureCount(departures) {
  Object.assign(document.getElementById("departure-count"), { hidden: !departures, textContent: departures ? count(departures) : "" });
}

export function registriesPage(signal, caller) {
  const [overview, names] = [h("section.card", { "aria-label": "Registries" }), h("datalist", { id: "registry-names" })];
  const mayErase = hasRole(caller, "erase");
  const row = ({ name, listed, departures, drafts, received_at, sent_by, state, trouble }) => [
    name,
    count(listed),
    [minute(received_at), person(sent_by)],
    [STATES[state], drafts.length > 0 && [", but ", h("a", { href: "#drafts" }, `${plural(drafts.length, "draft")} must be approved`)], trouble && h("p", h("strong.bad", "Trouble: "), sentence(trouble))],
    departures > 0 ? h("button", { "data-key": name, onclick: () => showDepartures(name, mayErase) }, `Show ${plural(departures, "patient")}`) : "Nobody",
  ];
  keepFresh(signal, async () => {
    const { registries } = await ask("/v1/registries");
    show(names, registries.map(({ name }) => h("option", { value: name })));
    show(overview, registries.length
      ? table(["Registry", "On its list", "Last list", "State", "Left, and awaiting a decision"], registries.map(row))
      : h("p.empty-list", "This hospital follows no registry yet."));
  });
  return [
    h("div.heading", h("h1", "Registries"), h("p.note", "Send a registry's whole list each time. Only those who are new on it are erased.")),
    overview, names, ...(mayErase ? listForm() : []),
  ];
}

function listForm() {
  const [name, file, reference, ignore] = keep("registry", () =>
    [textField("registry-name", { list: "registry-names", required: true }), fileField("whole-list"), textField("list-reference"), textField("list-ignore")]);
  const [message, outcome] = [h("p.error", { role: "alert" }), h("div.stack")];
  let edits = 0;
  const review = attempt(message, async () => {
    outcome.replaceChildren();
    const [registry, editsBefore, emptyForm] = [name.value.trim(), edits, emptier(file, reference)];
    const [bytes, { registries }] = await Promise.all([bytesOf(file), ask("/v1/registries")]);
    const options = { first: !registries.some((known) => known.name === registry), ignore: ignore.value };
    if (reference.value.trim()) options.reference = reference.value;
    const send = (more) => sendFile(route(registry, `list?${new URLSearchParams({ ...options, ...more })}`), bytes);
    const shown = await send({ dry_run: true });
    if (edits !== editsBefore) throw new Error("the form was changed meanwhile, so review it again");
    outcome.replaceChildren(confirmation(shown, options.first, async (allow_unmatched) => {
      show(outcome, result(await send({ replace: shown.needs_replace, review: shown.forecast.review, allow_unmatched })));
      emptyForm();
    }));
    outcome.scrollIntoView({ block: "nearest" });
  });
  // What was reviewed must not stay on offer beside fields that say something else.
  const oninput = () => {
    edits += 1;
    outcome.replaceChildren();
  };
  const form = h("form.card.narrow", { onsubmit: review, oninput },
    h("h2", "Send a list"),
    labelled("Registry's name", name, "In lower-case letters, digits and hyphens, such as national-opt-out."),
    labelled("Its whole list", file, "A plain list, or a CSV file with a column headed patient_id, and perhaps one headed hospital."),
    labelled("Case reference", reference, "Optional. Without one, the requests go under the registry's name."),
    labelled("Columns to ignore", ignore, "Optional. The headings of columns that do not say whose number an id is, separated by commas."),
    h("div.actions", h("button.primary", "Review")), message);
  return [form, outcome];
}

function confirmation({ listed, joined, left, reach, why_drafted, needs_replace, systems, unused_columns, forecast }, isFirst, take) {
  const { linked, linked_total, needs_approval } = forecast;
  const message = h("p.error", { role: "alert" });
  const isChecked = h("input", { type: "checkbox" });
  const [kind, label] = !joined ? ["primary", "Take the list"]
    : needs_approval ? ["primary", `Send ${plural(joined, "patient")} for approval`]
      : ["danger", reach.held ? `Erase ${plural(reach.held, "patient")}` : `Erase ${plural(joined, "id")} that nobody holds`];
  const onclick = attempt(message, () => {
    if (reach.trouble && !isChecked.checked) throw new Error("the list was not taken; mend it and review it again, or tick the box if you have checked its ids");
    return take(isChecked.checked);
  });
  return h("section.card.stack", { "aria-label": "How the list differs" },
    h("div.tiles",
      tile("On the list", count(listed), "without repeats"),
      tile("New", count(joined), needs_approval ? "will wait for a second person" : "their ids will be blocked for good"),
      tile("Held", count(reach.held), !reach.held ? "of the new ones" : `of the new ones; ${needs_approval ? "erased only once that is approved" : "will be erased, which cannot be undone"}`, reach.held ? "warn" : "plain"),
      tile("Left", count(left), "wait for a decision; no erasure is undone")),
    unmatched(reach, h("label.choice", isChecked, " I have checked the ids, and they are right")),
    largeShare(reach), shares(reach),
    needs_approval && h("p", h("strong", "A second person must approve this list. "), "Until then it is only a draft."),
    why_drafted && callout("warn", "Patients of an earlier list go on waiting", h("p", sentence(why_drafted))),
    isFirst && callout("warn", "This is a new registry", h("p", "This hospital has had no list under that name, so everybody on this one is new.")),
    needs_replace && callout("bad", "This may be the wrong file", h("p", "It lacks most of this registry's last list. Check that it is the right file, and that it is whole.")),
    linked_total > 0 && callout("warn", "Linked identifiers are erased too",
      h("p", `Links add ${plural(linked_total, "identifier")}.`, linked_total > linked.length && ` These are the first ${count(linked.length)}.`),
      paged(linked, LINKED_HEADINGS, linkedCells).element),
    Object.entries(systems).map(([system, ids]) => h("p.note", `${plural(ids, "new id")} taken for ${system === "shared" ? "numbers that all hospitals share" : `numbers of ${hospitalName(system)}`}.`)),
    unused_columns.length > 0 && h("p.note", `Columns not used: ${unused_columns.join(", ")}.`),
    h("div.actions", h(`button.${kind}`, { onclick }, label)),
    message);
}

function result({ joined, left, reach, drafts, why_drafted, last_change: last }) {
  const held = joined > 0 && h("p", `Held by a hospital: ${count(reach.held)} of the ${plural(joined, "new id")}.`);
  const waiting = drafts.length > 0 && callout("warn", "Some patients are not being erased yet",
    h("p", "They, or identifiers that are linked to them, wait for a decision in ", h("a", { href: "#drafts" }, plural(drafts.length, "draft")), "."),
    why_drafted && h("p", sentence(why_drafted)), held);
  if (waiting || reach.trouble) return [unmatched(reach, h("p", "Mend the list, and send it again.")), waiting, shares(reach)];
  const isAll = !last || (last.joined === joined && last.left === left);
  return [callout("good", "The list was taken", isAll
    ? h("p", `Erasure was requested for ${plural(joined, "patient")}, and ${count(left)} left the list.`)
    : h("p", "An earlier try or list did some or all of the work. Since ", minute(last.at),
      `, erasure was requested for ${plural(last.joined, "patient")}, and ${count(last.left)} left the list.`), held), shares(reach)];
}

async function showDepartures(name, mayErase) {
  const [list, message] = [h("div.stack"), h("p.error", { role: "alert" })];
  const [file, ignore] = [fileField("earlier-list"), textField("earlier-ignore")];
  const patientIds = new Map();
  const keepErased = (departures) => attempt(message, async () => {
    await ask(route(name, "decisions"), { decision: "keep_erased", ids: departures.map(({ id }) => id) });
    await refresh();
  });
  const standing = ({ not_erased, draft, never_held, is_complete }) =>
    not_erased ? h("strong", draft ? "Not erased: waits in a draft" : "Not erased")
      : never_held ? h("span.chip.warn.outlined", "Nobody held this identifier")
        : is_complete ? h("span.chip.good", "Erased") : h("span.chip", "Erasure requested");
  const row = (departure) => [
    departure.not_erased ? "None yet" : link(departure.id),
    patientIds.get(departure.id) ?? "",
    minute(departure.left_at),
    standing(departure),
    mayErase && !departure.not_erased && h("button", { "data-key": `Keep ${departure.id}`, onclick: keepErased([departure]) }, departure.never_held ? "Keep blocked" : "Keep erased"),
  ];
  async function refresh() {
    const { total, departures } = await ask(route(name, "departures"));
    if (!total) return list.replaceChildren(h("p.empty-list", "Nobody waits for a decision."));
    const [erased, blocked] = [false, true].map((kind) => departures.filter(({ not_erased, never_held }) => !not_erased && never_held === kind));
    const keepAll = (some, how) => some.length > 0 && h("button.primary", { onclick: keepErased(some) },
      `Keep ${total > some.length ? `${count(some.length)} of ${count(total)}` : `all ${count(total)}`} ${how}`);
    list.replaceChildren(paged(departures, ["Request", "Patient id", "Left", "Status", "Decision"], row).element);
    if (blocked.length) list.append(h("p.note", "Nothing was erased for an identifier that nobody held. It is only blocked, so that no record under it is stored later."));
    if (mayErase) list.append(h("div.actions", keepAll(erased, "erased"), keepAll(blocked, "blocked")));
  }
  const findIds = attempt(message, async () => {
    const named = await sendFile(route(name, `departures/name?${new URLSearchParams({ ignore: ignore.value })}`), await bytesOf(file));
    if (!named.departures.length) throw new Error("that list names none of these patients");
    for (const { id, patient_id } of named.departures) patientIds.set(id, patient_id);
    await refresh();
  });
  openDialog(`Patients who have left ${name}`,
    h("p", "Leaving a list changes nothing by itself. Those who were erased stay so, and their new records are still left out."),
    list, message,
    mayErase && h("form.stack", { onsubmit: findIds },
      labelled("An earlier list", file, "No patient ids are kept here. To see them, choose a list that still had these patients."),
      labelled("Its columns to ignore", ignore),
      h("div.actions", h("button", "Show their ids"))));
  await refresh().catch((error) => (message.textContent = `That did not work: ${error.message}.`));
}
