// Talks to the site. An access token lives only as long as the tab. A person's session is a cookie that no script can
// read, and the site honours it only beside a header that no other page can send.

const TOKEN = "tamsin.token";
const REFRESH_MS = 1000;

export const session = {
  /** Who is signed in, and with which roles. */
  caller: null,
  get token() { return sessionStorage.getItem(TOKEN); },
  begin(token) { sessionStorage.setItem(TOKEN, token); },
  /** Reloading also wipes any patient ids from the page. */
  end() {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  },
  async signOut() {
    if (!session.token) await request("/console/sign-out", {});
    session.end();
  },
};

/** Resolves to the response, or rejects with the site's explanation. A file is sent as it is, and any other body as JSON. */
export async function request(path, body, token = session.token) {
  const [type, content] = body instanceof Blob ? ["text/csv", await body.arrayBuffer()] : ["application/json", body && JSON.stringify(body)];
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { ...(token !== null && { Authorization: `Bearer ${token}` }), "Tamsin-Console": "1", "Content-Type": type },
    body: content,
    cache: "no-store",
  }).catch(() => Promise.reject(new Error("the site does not answer")));
  if (response.status === 401 && token === session.token) session.end();
  if (response.ok) return response;
  const problem = await response.json();
  throw Object.assign(new Error(problem.detail), { kind: problem.type.split(":").pop(), problem });
}

export const ask = async (...what) => (await request(...what)).json();

let [hospitals, people] = [new Map(), new Map()];

/** A hospital that was given no name goes by its code, such as `site-2`. */
export const hospitalName = (site) => hospitals.get(site) ?? site;

/** A person is recorded under their account's id, and an access token under its own name. */
export const personName = (who) => people.get(who) ?? who;

/** Resolves to the site's status. It needs no hub. */
export async function learnNames() {
  const [status, known] = await Promise.all([ask("/v1/status"), ask("/v1/people")]);
  [hospitals, people] = [status.names, known.people].map((names) => new Map(Object.entries(names ?? {})));
  return status;
}

export function notify(text) {
  const notice = document.getElementById("notice");
  notice.hidden = !text;
  if (notice.textContent !== text) notice.textContent = text;
}

/** Calls `refresh` until `signal` ends the page. While it fails, the page says that what it shows is old. */
export async function keepFresh(signal, refresh, report = notify) {
  while (!signal.aborted) {
    if (!document.hidden) {
      const trouble = await refresh().then(() => "", (error) => `This page may be out of date: ${error.message}.`);
      if (!signal.aborted) report(trouble);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

/** An event handler that runs `work`, and writes a failure into `message`. */
export function attempt(message, work) {
  return async (event) => {
    event.preventDefault();
    message.textContent = "";
    try {
      await work(event);
    } catch (error) {
      message.textContent = `That did not work: ${error.message}.`;
    }
  };
}
