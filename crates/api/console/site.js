// Talks to the site. An access token lives only as long as the tab. A person's session is a cookie that no script can
// read, and the site honours it only beside a header that no other page can send.

const TOKEN = "tamsin.token";
const REFRESH_MS = 1000;
/** After this long without an answer, the page says so. */
const SLOW_MS = 4000;
/** After this long without the beginning of an answer, the page gives up. */
const PATIENCE_MS = 60_000;
/** These take a body, but change nothing. So a failure leaves no doubt about what was done. */
const QUESTIONS = /\/(preview|search|lookup|certificates|lists\/read|departures\/name)(\?|$)|[?&]dry_run=true/;
export const FOREIGN_PAGE = "the site does not answer, and something in front of it sent a page of its own";

// All tabs share a person's session. A tab that waits for a sign-in may have a list too.
const signOuts = new BroadcastChannel("tamsin.sign-outs");
signOuts.onmessage = ({ data: { wasShared } }) => {
  if (!session.token && (wasShared || !session.caller)) location.reload();
};

export const session = {
  /** Who is signed in, and with which roles. */
  caller: null,
  get token() { return sessionStorage.getItem(TOKEN); },
  begin(token) { sessionStorage.setItem(TOKEN, token); },
  forget() {
    sessionStorage.removeItem(TOKEN);
    session.caller = null;
  },
  /** Is given the site's refusal, when the site no longer takes the token or the session. */
  onlost() {},
  /** Reloading also wipes any patient ids from the page. */
  async signOut() {
    // A session that has ended already needs no signing out.
    if (!session.token) await request("/console/sign-out", {}).catch((error) => error.status === 401 || Promise.reject(error));
    signOuts.postMessage({ wasShared: !session.token });
    session.forget();
    location.reload();
  },
};

/** Resolves to the whole response, or rejects with the site's explanation. A file's bytes are sent as they are, and any other body as JSON. */
export async function request(path, body, token = session.token, patienceMs = PATIENCE_MS) {
  const [type, content] = body instanceof ArrayBuffer ? ["text/csv", body] : ["application/json", body && JSON.stringify(body)];
  const { caller } = session;
  const isChange = Boolean(body) && !QUESTIONS.test(path);
  const unanswered = () => Promise.reject(Object.assign(new Error("the site does not answer"), { isUnconfirmed: isChange }));
  const patience = new AbortController();
  const timer = setTimeout(() => patience.abort(), patienceMs);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: {
      ...(token !== null && { Authorization: `Bearer ${token}` }),
      ...(caller && { "Tamsin-Person": encodeURIComponent(caller.name) }),
      "Tamsin-Console": "1",
      "Content-Type": type,
    },
    body: content,
    cache: "no-store",
    // The page that a gateway redirects to would pass for the site's confirmation.
    redirect: "error",
    signal: patience.signal,
  }).catch(unanswered).finally(() => clearTimeout(timer));
  if (response.ok) {
    const isPage = /^text\/html/i.test(response.headers.get("Content-Type"));
    if (isPage && !path.endsWith(".html")) throw Object.assign(new Error(FOREIGN_PAGE), { isUnconfirmed: isChange });
    // A reply that breaks off leaves as much doubt as one that never begins.
    return new Response(await response.blob().catch(unanswered), { headers: response.headers });
  }
  const { status } = response;
  // A proxy in front of the site answers with a page of its own.
  const problem = await response.json().catch(() => null);
  const reason = problem?.detail ?? `the site does not answer, and something in front of it gave the error ${status}`;
  const error = Object.assign(new Error(reason), { status, kind: problem?.type?.split(":").pop(), problem, isUnconfirmed: isChange && status >= 500 });
  if (status === 401 && caller && caller === session.caller) session.onlost(error);
  throw error;
}

export const ask = async (...what) => (await request(...what)).json();

let [hospitals, people] = [new Map(), new Map()];

/** A hospital that was given no name goes by its code, such as `site-2`. */
export const hospitalName = (site) => hospitals.get(site) ?? site;

export const HOSPITALS_SHOWN = 5;

export const hospitalNames = (sites) =>
  sites.slice(0, HOSPITALS_SHOWN).map(hospitalName).join(", ") + (sites.length > HOSPITALS_SHOWN ? ` and ${sites.length - HOSPITALS_SHOWN} more` : "");

/** A person is recorded under their account's id, an access token under its own name, and somebody at another hospital under its code. */
export const personName = (who) => people.get(who) ?? hospitalName(who);

/** Resolves to the site's status. It needs no hub. */
export async function learnNames() {
  const [status, known] = await Promise.all([ask("/v1/status"), ask("/v1/people")]);
  [hospitals, people] = [status.names, known.people].map((names) => new Map(Object.entries(names ?? {})));
  return status;
}

/** An open dialog covers the page's notice, and so has one of its own. */
export function notify(text) {
  for (const notice of document.querySelectorAll("#notice, dialog .notice")) {
    notice.hidden = !text;
    if (notice.textContent !== text) notice.textContent = text;
  }
}

/** Calls `refresh` until `signal` ends the page. While it fails or hangs, the page says that what it shows is old. */
export async function keepFresh(signal, refresh, report = notify) {
  const say = (cause) => signal.aborted || report(cause && `This page may be out of date: ${cause}.`);
  let cause = "";
  while (!signal.aborted) {
    if (!document.hidden) {
      const timer = setTimeout(() => say(cause || "the site has not answered yet"), SLOW_MS);
      cause = await refresh().then(() => "", (error) => error.message);
      clearTimeout(timer);
      say(cause);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

/** An event handler that runs `work`, and writes a failure into `message`. It ignores further presses until the work has ended. */
export function attempt(message, work) {
  let isBusy = false;
  let isInDoubt = false;
  return async (event) => {
    event.preventDefault();
    if (isBusy) return;
    isBusy = true;
    const button = event.submitter ?? event.currentTarget;
    button?.setAttribute("aria-busy", "true");
    message.textContent = "";
    const timer = setTimeout(() => (message.textContent = "Still waiting for the site to answer…"), SLOW_MS);
    try {
      await work(event);
      [message.textContent, isInDoubt] = ["", false];
    } catch (error) {
      if (error.isUnconfirmed) message.textContent = `That may or may not have been done, and it is safe to press again: ${error.message}.`;
      else if (isInDoubt) message.textContent = `An earlier press was not confirmed, and may have been carried out. This one was refused: ${error.message}.`;
      else message.textContent = `That did not work: ${error.message}.`;
      // A button sends the same request each time, while a form's fields may have changed.
      isInDoubt ||= error.isUnconfirmed && event.type === "click";
    }
    clearTimeout(timer);
    button?.removeAttribute("aria-busy");
    isBusy = false;
  };
}
