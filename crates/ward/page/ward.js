// The ward's page: signing in, and keeping the ranking fresh. Only the token is stored in the browser.

import { HEADINGS, percent, rows } from "./beds.js";
import { PAGE_SIZE, count, duration, facts, fold, h, pager, show, tile } from "./dom.js";

const REFRESH_MS = 400;
const ANSWER_LIMIT_MS = 10_000;
const REFUSALS = { 401: "Your session has ended, or that token is unknown, revoked or expired.", 403: "This page needs a token with the role ward." };
/** The server sends only the code, so that no link can put its own words on this page. */
const PROVIDER_REFUSALS = new Map([
  ["no-role", "Your account has no role on this ward. Ask your IT department for access."],
  ["unreachable", "Your hospital's sign-in service cannot be reached. Try again shortly, or use an access token."],
]);

const [main, notice, account] = ["main", "#notice", "#account"].map((selector) => document.querySelector(selector));

function notify(text) {
  if (notice.textContent !== text) notice.textContent = text;
  notice.hidden = !text;
}

async function ask(path, method = "GET") {
  const token = sessionStorage.getItem("token");
  const headers = { "Tamsin-Console": "1", ...(token && { Authorization: `Bearer ${token}` }) };
  const reply = await fetch(path, { method, headers, signal: AbortSignal.timeout(ANSWER_LIMIT_MS) });
  if (!reply.ok) throw Object.assign(new Error(reply.statusText), { status: reply.status });
  return reply;
}

/** Resolves once somebody has entered a token. The hospital's provider, if it has an `address`, loads this page anew instead. */
function signIn(address, refusal) {
  const token = h("input", { id: "token", type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autocomplete: "current-password" });
  return new Promise((resolve) => {
    const onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem("token", token.value.trim());
      resolve();
    };
    const form = h("form", { onsubmit }, h("label", { for: "token" }, "Access token"), token, h("button.primary", "Sign in"));
    main.replaceChildren(h("div.card.sign-in.stack", h("h1", "Sign in"),
      h("p.note", "The patients whom you see are recorded under your name."),
      refusal && h("p.error", { role: "alert" }, refusal),
      address ? [
        h("button.primary", { onclick: () => location.assign(address) }, "Sign in with your hospital account"),
        h("details", h("summary.note", "I have a token instead"), form),
      ] : form));
    main.querySelector("button, input").focus();
  });
}

/** The last board without its risks, which nobody may rely on while the ward does not answer. */
function withoutRisks(board) {
  const beds = board.beds.map((bed) => ({ ...bed, level: "unknown", data_as_of: null, no_risk_because: null, warnings: [] }));
  return { ...board, beds, high: null, unknown: board.total };
}

const troubleOf = ({ now, alarms }) =>
  alarms.map(({ detail, since }) => `${detail} This began ${duration(new Date(now) - new Date(since))} ago.`).join(" ");

function tiles({ total, high, unknown, alert_threshold }) {
  return [
    tile("High risk", high === null ? "Unknown" : count(high), alert_threshold && `${percent(alert_threshold)} or more`, high ? "bad" : "plain"),
    tile("Not scored", count(unknown), "Their risk may be high", unknown ? "warn" : "plain"),
    tile("Patients", count(total), "Stays in progress"),
  ];
}

/** Shows the ward until the caller is refused, and returns the reason. */
async function watch() {
  let [offset, board, isPressed] = [0, null, false];
  const units = h("select", { onchange: () => { offset = 0; } }, h("option", { value: "" }, "All units"));
  const [figures, list, pages, feed] = [h("div.tiles"), h("div.scroll"), h("div"), h("div")];
  const failure = h("p.error", { role: "alert" });
  // The ranking stands still under a pressed button, or the click would be lost.
  list.onpointerdown = ({ target, button }) => { isPressed = button === 0 && target.matches("button"); };
  window.onpointerup = window.onpointercancel = window.onblur = () => { isPressed = false; };
  list.onclick = async ({ target }) => {
    if (!target.dataset.key) return;
    failure.textContent = await ask(`/v1/beds/${target.dataset.key}/snooze`, target.dataset.method).then(() => "", () => "The snooze was not changed. Try again.");
  };
  const draw = () => {
    const listed = new Set([...units.options].map(({ value }) => value));
    units.append(...board.units.filter((unit) => !listed.has(unit)).map((unit) => h("option", { value: unit }, unit)));
    show(figures, tiles(board));
    show(list, board.total === 0 ? h("p.empty-list", "No stay is in progress.") :
      h("table.beds", h("thead", h("tr", HEADINGS.map((heading) => h("th", { scope: "col" }, heading)))), board.beds.map((bed) => rows(bed, board))));
    show(pages, pager(offset, board.total, (to) => { offset = to; }));
    show(feed, facts({
      Messages: count(board.feed.messages), "With an error": count(board.feed.errors), "Latest error": board.feed.last_error,
      "Unused codes": board.feed.unlisted_codes.join(", ") || null,
    }));
  };
  main.replaceChildren(h("div.heading", h("h1", "Risk of sepsis within six hours"), h("label", "Unit ", units)),
    figures, h("div.card", failure, list, pages), fold("The feed since the ward started", feed));
  for (;;) {
    try {
      const query = new URLSearchParams({ offset, limit: PAGE_SIZE, ...(units.value && { unit: units.value }) });
      board = await (await ask(`/v1/beds?${query}`)).json();
      if (offset >= board.total) offset = 0;
      notify(troubleOf(board));
    } catch (error) {
      if (error.status in REFUSALS) return REFUSALS[error.status];
      board &&= withoutRisks(board);
      notify("The ward's server does not answer, so no risk is known and no alert may be sent.");
    }
    if (board && !isPressed) draw();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

const provider = async () => (await ask("/console/provider")).json();

document.querySelector("#sign-out").onclick = async () => {
  sessionStorage.removeItem("token");
  // If the session could not be ended, the reloaded page shows that it is still open.
  await provider().then(({ signed_in }) => signed_in && ask("/console/sign-out", "POST")).catch(() => {});
  location.reload();
};

const refused = new URLSearchParams(location.search).get("refused");
history.replaceState(null, "", location.pathname);

for (let refusal = refused && (PROVIDER_REFUSALS.get(refused) ?? "You were not signed in. Please try again."); ;) {
  if (!sessionStorage.getItem("token")) {
    const { sign_in, signed_in } = await provider().catch(() => ({}));
    if (!signed_in || refusal) await signIn(sign_in, refusal);
  }
  account.hidden = false;
  refusal = await watch();
  sessionStorage.removeItem("token");
  account.hidden = true;
  notify("");
}
