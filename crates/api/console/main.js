// Signs in, and shows the page that the address names.

import { draftsPage, showDraftCount } from "./drafts.js";
import { erasePage, hasList, leaveReview } from "./erase.js";
import { networkPage } from "./network.js";
import { registriesPage, showDepartureCount } from "./registries.js";
import { requestsPage } from "./requests.js";
import { retentionPage } from "./retention.js";
import { hasRole, signedIn } from "./sign-in.js";
import { keepFresh, learnNames, notify, session } from "./site.js";
import { trailPage } from "./trail.js";

const PAGES = { "#requests": requestsPage, "#erase": erasePage, "#drafts": draftsPage, "#registries": registriesPage, "#trail": trailPage, "#network": networkPage };
const main = document.querySelector("main");
const recordsAlert = document.getElementById("records-alert");
let leaving = new AbortController();

/** An access token does not say whose it is, and its replacement may have another name. */
const areTwoPeople = (one, other) => one.name !== other.name && [one, other].every(({ name }) => name.startsWith("oidc:"));

async function enter(caller) {
  const signedOut = new AbortController();
  const frame = document.querySelectorAll("nav, #account");
  session.caller = caller;
  // The page is not reloaded, so that a list stays in its memory, out of sight, until somebody has signed in again.
  session.onlost = (refusal) => {
    session.forget();
    signedOut.abort();
    leave();
    leaveReview();
    window.onhashchange = null;
    for (const element of [...frame, recordsAlert]) element.hidden = true;
    signedIn(main, { refusal, hasList: hasList() }).then((next) => (areTwoPeople(caller, next) ? location.reload() : enter(next)));
  };
  const refresh = () => learnNames().then(({ drafts, implausible_records, registry_departures }) => {
    showDepartureCount(registry_departures);
    showDraftCount(drafts);
    recordsAlert.hidden = signedOut.signal.aborted || !implausible_records?.length;
  }, () => {});
  // Names are needed before the first page. A site that does not answer is for each page to report.
  await refresh();
  if (signedOut.signal.aborted) return;
  keepFresh(signedOut.signal, refresh, () => {});
  document.getElementById("site").textContent = caller.site_name ?? caller.site;
  Object.assign(document.getElementById("caller"), { textContent: caller.display_name ?? caller.name, title: `Recorded as ${caller.name}` });
  document.getElementById("sign-out").onclick = () =>
    session.signOut().catch((error) => notify(`You are still signed in: ${error.message}.`));
  document.querySelector('nav a[href="#erase"]').hidden = !hasRole(caller, "erase");
  for (const element of frame) element.hidden = false;
  // A link to the page that is open starts it afresh, although the address does not change.
  document.querySelector("nav").onclick = ({ target }) => {
    if (target.closest("a")?.hash === location.hash) open(caller);
  };
  window.onhashchange = () => open(caller);
  open(caller);
}

function leave() {
  const dialog = document.querySelector("dialog");
  dialog.close();
  dialog.replaceChildren();
  leaving.abort();
  leaving = new AbortController();
  notify("");
  main.replaceChildren();
}

function open(caller) {
  const links = [...document.querySelectorAll("nav a")];
  const current = links.find((link) => !link.hidden && link.hash === location.hash.split("/")[0]) ?? links[0];
  for (const link of links) link.ariaCurrent = link === current ? "page" : null;
  document.title = `${current.firstChild.data.trim()} · Tamsin`;
  leave();
  // An auditor may read this page, though it lies under one that is hidden from them.
  const page = location.hash === "#erase/retention" ? retentionPage : PAGES[current.hash];
  main.replaceChildren(...page(leaving.signal, caller));
  main.focus({ preventScroll: true });
}

// By the second click of a double click, another button may lie under the pointer, such as the one that erases.
document.addEventListener("click", (event) => {
  if (event.detail > 1 && event.target.closest("button, a") && !event.target.closest(".pager")) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });

signedIn(main).then(enter);
