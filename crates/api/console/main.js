// Signs in, and shows the page that the address names.

import { draftsPage, showDraftCount } from "./drafts.js";
import { erasePage } from "./erase.js";
import { networkPage } from "./network.js";
import { requestsPage } from "./requests.js";
import { hasRole, signedIn } from "./sign-in.js";
import { keepFresh, learnNames, notify, session } from "./site.js";
import { trailPage } from "./trail.js";

const PAGES = { "#requests": requestsPage, "#erase": erasePage, "#drafts": draftsPage, "#trail": trailPage, "#network": networkPage };
const main = document.querySelector("main");
let leaving = new AbortController();

async function enter(caller) {
  session.caller = caller;
  // Names are needed before the first page. A site that does not answer is for each page to report.
  const refresh = () => learnNames().then(({ drafts }) => showDraftCount(drafts), () => {});
  await refresh();
  keepFresh(new AbortController().signal, refresh, () => {});
  document.getElementById("site").textContent = caller.site_name ?? caller.site;
  Object.assign(document.getElementById("caller"), { textContent: caller.display_name ?? caller.name, title: `Recorded as ${caller.name}` });
  document.getElementById("sign-out").onclick = () =>
    session.signOut().catch((error) => notify(`You are still signed in: ${error.message}.`));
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
    if (link.hash === page) document.title = `${link.firstChild.data.trim()} · Tamsin`;
  }
  document.querySelector("dialog").close();
  leaving.abort();
  leaving = new AbortController();
  notify("");
  main.replaceChildren(...PAGES[page](leaving.signal, caller));
  main.focus({ preventScroll: true });
}

signedIn(main).then(enter, (error) => notify(`Please reload this page: ${error.message}.`));
