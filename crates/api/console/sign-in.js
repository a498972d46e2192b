// The sign-in page: through the hospital's identity provider if the site has one, or with an access token.

import { h, show } from "./dom.js";
import { ask, attempt, session } from "./site.js";

/** The site sends only the code, so that no link can put its own words on this page. */
const REFUSALS = new Map([
  ["unreachable", "Your hospital's sign-in service cannot be reached. Try again shortly, or use an access token."],
  ["not-begun", "That sign-in was not started in this browser, or it took too long. Please sign in again."],
  ["declined", "The sign-in was cancelled, or your hospital's sign-in service declined it."],
  ["unconfirmed", "Your hospital's sign-in service did not confirm who you are. Try again; if this goes on, tell the site's operator."],
  ["no-role", "Your account has no role in Tamsin. Ask your IT department for access."],
]);

export const hasRole = (caller, ...roles) => caller.roles.some((role) => role === "admin" || roles.includes(role));

/** Resolves to the caller, once somebody is signed in. */
export async function signedIn(main) {
  const refusal = REFUSALS.get(new URLSearchParams(location.search).get("refused"));
  history.replaceState(null, "", location.pathname + location.hash);
  const provider = await ask("/console/provider");
  // Asking with nothing to show would put a refusal in the audit trail at every visit.
  const caller = (session.token || provider.signed_in) && await ask("/v1/me").catch(() => null);
  return caller || new Promise((enter) => {
    const form = tokenForm(enter);
    show(main, h("div.card.sign-in.stack",
      h("h1", "Sign in"),
      h("p.note", "What you erase or look up is recorded under your name."),
      refusal && h("p.error", { role: "alert" }, refusal),
      provider.sign_in ? [
        h("button.primary", { onclick: () => location.assign(provider.sign_in) }, "Sign in with your hospital account"),
        h("details", h("summary.note", "I have a token instead"), form),
      ] : form));
    main.querySelector("button, input").focus();
  });
}

function tokenForm(enter) {
  const token = h("input", { id: "token", type: "password", required: true, autocomplete: "current-password" });
  const message = h("p.error", { role: "alert" });
  const onsubmit = attempt(message, async () => {
    const caller = await ask("/v1/me", null, token.value.trim()).catch((error) =>
      Promise.reject(error.kind === "expired" ? error : new Error("the site did not accept that token")));
    if (!hasRole(caller, "erase", "audit")) throw new Error("the console needs the role erase or audit");
    session.begin(token.value.trim());
    enter(caller);
  });
  return h("form", { onsubmit }, h("label", { for: "token" }, "Access token"), token, message, h("button.primary", "Sign in"));
}
