// Builds elements. Text is only ever set as text, so nothing that a file or a server says can become markup.

const SVG_TAGS = new Set(["svg", "line", "rect", "text", "g", "title"]);

/** `h("a.quiet", {href, onclick}, ...children)`. The attributes may be left out; absent children are skipped. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (name === "style") Object.assign(element.style, value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...rest.flat(Infinity).filter(isPresent));
  return element;
}

const isPresent = (value) => value !== null && value !== undefined && value !== false;

/** Replaces what `parent` holds, unless it would look the same. The keyboard stays on the control with the same `data-key`. */
export function show(parent, ...children) {
  const fresh = [...h("div", children).childNodes];
  const old = parent.childNodes;
  if (fresh.length === old.length && fresh.every((node, index) => node.isEqualNode(old[index]))) return;
  const key = parent.contains(document.activeElement) && document.activeElement.dataset.key;
  parent.replaceChildren(...fresh);
  if (key) parent.querySelector(`[data-key="${key}"]`)?.focus({ preventScroll: true });
}

export function table(headings, rows) {
  const head = h("thead", h("tr", headings.map((heading) => h("th", { scope: "col" }, heading))));
  return h("div.scroll", h("table", head, h("tbody", rows.map((cells) => h("tr", cells.map((cell) => h("td", cell)))))));
}

export function tile(label, value, note, tone = "plain") {
  return h(`div.tile.${tone}`, h("span.label", label), h("strong", value), h("span.note", note));
}

/** Something that the reader must not miss. */
export const callout = (tone, title, ...content) => h(`section.callout.${tone}`, { "aria-label": title }, h("h2", title), content);

/** Closed until asked for. Keep it out of `show`, which would close it again. */
export const fold = (title, ...content) => h("details", h("summary", title), h("div.stack", content));

/** Names and their values, leaving out those that have none. */
export const facts = (values) =>
  h("dl.facts", Object.entries(values).map(([name, value]) => isPresent(value) && [h("dt", name), h("dd", value)]));

/** A bar of `[class, amount]` parts. */
export function meter(label, parts) {
  const filled = parts.filter(([, amount]) => amount > 0);
  return h("span.meter", { role: "img", "aria-label": label },
    filled.map(([kind, amount]) => h(`span.${kind}`, { style: { flexGrow: amount } })));
}

export const PAGE_SIZE = 25;

/** Its buttons are never `disabled`, which would drop the keyboard's place on the last page. */
export function pager(offset, total, go) {
  const button = (label, to) => {
    const possible = to >= 0 && to < total;
    return h("button", { "data-key": label, "aria-disabled": String(!possible), onclick: () => possible && go(to) }, label);
  };
  const range = `${count(offset + 1)}–${count(Math.min(total, offset + PAGE_SIZE))} of ${count(total)}`;
  return total > PAGE_SIZE &&
    h("div.pager", h("span.note", range), button("Previous", offset - PAGE_SIZE), button("Next", offset + PAGE_SIZE));
}

/** A table of `items`, a page at a time. `draw` brings it up to date. */
export function paged(items, headings, cellsOf) {
  let offset = 0;
  const view = { element: h("div"), visible: () => items.slice(offset, offset + PAGE_SIZE) };
  view.draw = (to = offset) => {
    offset = to;
    show(view.element, table(headings, view.visible().map(cellsOf)), pager(offset, items.length, view.draw));
  };
  view.draw();
  return view;
}

let closed;

/** Returns a signal that ends when the dialog is closed or replaced. */
export function openDialog(title, ...content) {
  const dialog = document.querySelector("dialog");
  // One dialog may lead to another, such as from a request to its draft.
  closed?.abort();
  closed = new AbortController();
  const opener = document.activeElement.dataset.key;
  const close = h("button", { onclick: () => dialog.close() }, "Close");
  dialog.replaceChildren(h("div.stack", h("div.heading", h("h2", { id: "dialog-title" }, title), close), h("p.notice", { role: "alert", hidden: true }), content));
  dialog.onclose = () => {
    closed.abort();
    // The list may have been drawn afresh meanwhile.
    document.querySelector(`[data-key="${opener}"]`)?.focus();
  };
  if (!dialog.open) dialog.showModal();
  return closed.signal;
}

export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** No spreadsheet runs this as a formula, even one that starts a cell after each semicolon. */
const defused = (text) => text.replace(/(^|;)(?=[\s"]*[=+\-@])/g, "$1'");

export function downloadCsv(name, rows) {
  const quote = (cell) => `"${defused(String(cell)).replaceAll('"', '""')}"`;
  download(name, new Blob(rows.map((cells) => `${cells.map(quote).join(",")}\n`)));
}

export const count = (number) => number.toLocaleString("en");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function duration(ms) {
  const minutes = Math.floor(ms / 60_000);
  const hours = Math.floor(minutes / 60);
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (minutes < 1) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  if (hours < 1) return `${minutes} min`;
  return hours < 100 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

const timeTo = (timeStyle) => {
  const format = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle });
  return (time) => h("time", { datetime: time }, format.format(new Date(time)));
};

/** A time to the second, and one to the minute for where room is short. */
export const [moment, minute] = [timeTo("medium"), timeTo("short")];
