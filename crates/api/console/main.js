// Signs in, and shows the page that the address names.

import { h, show } from "./dom.js";
import { erasePage } from "./erase.js";
import { networkPage } from "./network.js";
import { requestsPage } from "./requests.js";
import { ask, attempt, notify, session } from "./site.js";

const PAGES = { "#requests": requestsPage, "#erase": erasePage, "#network": networkPage };
const main = document.querySelector("main");
const hasRole = (caller, ...roles) => caller.roles.some((role) => role === "admin" || roles.includes(role));
let leaving = new AbortController();

function signIn() {
  const token = h("input", { id: "token", type: "password", required: true, autocomplete: "current-password" });
  const message = h("p.error", { role: "alert" });
  const onsubmit = attempt(message, async () => {
    const caller = await ask("/v1/me", null, token.value.trim())
      .catch(() => Promise.reject(new Error("the site did not accept that token")));
    if (!hasRole(caller, "erase", "audit")) throw new Error("the console needs the role erase or audit");
    session.begin(token.value.trim());
    enter(caller);
  });
  show(main, h("form.card.sign-in", { onsubmit },
    h("h1", "Sign in"),
    h("p.note", "Your site's operator gives you a token. What you erase or look up is logged under its name."),
    h("label", { for: "token" }, "Access token"), token, message, h("button.primary", "Sign in")));
  token.focus();
}

function enter(caller) {
  document.getElementById("site").textContent = caller.site;
  document.getElementById("caller").textContent = caller.name;
  document.getElementById("sign-out").onclick = session.end;
  if (!hasRole(caller, "erase")) {
    document.querySelector('nav a[href="#erase"]').remove();
    delete PAGES["#erase"];
  }
  for (const element of document.querySelectorAll("nav, #account")) element.hidden = false;
  window.onhashchange = () => open(caller);
  open(caller);
}

function open(caller) {
  const page = location.hash in PAGES ? location.hash : "#requests";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === page ? "page" : null;
    if (link.hash === page) document.title = `${link.textContent} · Tamsin`;
  }
  leaving.abort();
  leaving = new AbortController();
  notify("");
  main.replaceChildren(...PAGES[page](leaving.signal, caller));
  main.focus({ preventScroll: true });
}

if (session.token) ask("/v1/me").then(enter, signIn);
else signIn();
