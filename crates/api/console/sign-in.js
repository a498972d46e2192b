// The sign-in page: through the hospital's identity provider if the site has one, or with an access token.

import { h } from "./dom.js";
import { ask, attempt, keepFresh, notify, session } from "./site.js";

/** The site sends only the code, so that no link can put its own words on this page. */
const REFUSALS = new Map([
  ["unreachable", "Your hospital's sign-in service cannot be reached, or is out of order. Try again shortly, or use an access token."],
  ["not-begun", "That sign-in was not started in this browser, or it took too long. Please sign in again."],
  ["declined", "The sign-in was cancelled, or your hospital's sign-in service declined it."],
  ["unconfirmed", "Your hospital's sign-in service did not confirm who you are. Try again; if this goes on, tell the site's operator."],
  ["no-role", "Your account has no role in Tamsin. Ask your IT department for access."],
]);

export const hasRole = (caller, ...roles) => caller.roles.some((role) => role === "admin" || roles.includes(role));

/** Why the site no longer takes a token or a session that it took before. */
const lapse = ({ kind }) => kind === "expired"
  ? "Your access token has expired. Ask your operator for a new one."
  : "Your session has ended, or your token was revoked. Please sign in again.";

/** Resolves to the first true value of `look`, and meanwhile says why it fails. */
function waitFor(look, signal = new AbortController().signal) {
  const found = new AbortController();
  return new Promise((resolve) => keepFresh(AbortSignal.any([signal, found.signal]), async () => {
    const value = await look();
    if (!value) return;
    found.abort();
    notify("");
    resolve(value);
  }));
}

/** Resolves to the caller, once somebody is signed in. `refusal` is what ended the last session, and `hasList` says that the page keeps a list. */
export async function signedIn(main, { refusal, hasList } = {}) {
  const failure = REFUSALS.get(new URLSearchParams(location.search).get("refused"));
  history.replaceState(history.state, "", location.pathname + location.hash);
  const { provider, caller } = await waitFor(async () => {
    const provider = await ask("/console/provider");
    // Asking with nothing to show would put a refusal in the audit trail at every visit.
    const caller = (session.token || provider.signed_in) && await ask("/v1/me").catch((error) => {
      if (error.status !== 401) throw error;
      session.forget();
      refusal = error;
    });
    return { provider, caller };
  });
  if (caller) return caller;
  const entered = new AbortController();
  return new Promise((enter) => {
    const [form, reason] = [tokenForm(enter), failure ?? (refusal && lapse(refusal))];
    main.replaceChildren(h("div.card.sign-in.stack",
      h("h1", "Sign in"),
      h("p.note", "What you erase or look up is recorded under your name."),
      reason && h("p.error", { role: "alert" }, reason),
      hasList && h("p", "Your list is kept for as long as you do not close or reload this tab."),
      provider.sign_in ? [
        providerButton(provider.sign_in, hasList, enter, entered.signal),
        h("details", h("summary.note", "I have a token instead"), form),
      ] : form));
    main.querySelector("button, input").focus();
  }).finally(() => entered.abort());
}

/** Leaving this tab would lose its list, and patient ids must not go into the browser's storage. So the provider then gets a tab of its own. */
function providerButton(address, hasList, enter, signal) {
  const note = h("p.note", { role: "status" });
  let tab;
  if (hasList) {
    waitFor(async () => (await ask("/console/provider")).signed_in && ask("/v1/me"), signal).then((caller) => {
      tab?.close();
      enter(caller);
    });
  }
  const onclick = () => {
    note.textContent = hasList ? "Sign in on the new tab, and then come back to this one." : "Waiting for your hospital's sign-in service…";
    if (hasList) tab = window.open(address);
    else location.assign(address);
  };
  return [h("button.primary", { onclick }, "Sign in with your hospital account"), note];
}

function tokenForm(enter) {
  const token = h("input", { id: "token", type: "password", required: true, autocomplete: "current-password" });
  const message = h("p.error", { role: "alert" });
  const onsubmit = attempt(message, async () => {
    const unknown = new Error("the site did not accept that token");
    // The browser would refuse to send any other character, which would look like a site that is down.
    if (!/^[!-~]+$/.test(token.value.trim())) throw unknown;
    const caller = await ask("/v1/me", null, token.value.trim()).catch((error) => Promise.reject(error.kind === "unauthenticated" ? unknown : error));
    if (!hasRole(caller, "erase", "audit")) throw new Error("the console needs the role erase or audit");
    session.begin(token.value.trim());
    enter(caller);
  });
  return h("form", { onsubmit }, h("label", { for: "token" }, "Access token"), token, message, h("button.primary", "Sign in"));
}
