// Builds elements and formats values. Every string becomes a text node or an attribute, and never markup.

const BAD_STATES = new Set(["down", "unavailable", "full", "failed", "missing", "read_only", "recovering"]);
const GOOD_STATES = new Set(["up", "healthy"]);

export function createElement(tag, attributes = {}, ...children) {
  const isGraphic = ["svg", "path", "line", "text"].includes(tag);
  const element = isGraphic ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}

export function createSection(title, isWide, ...children) {
  return createElement("section", { class: isWide ? "wide" : "" }, createElement("h2", {}, title), ...children);
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const table = createElement("table", {}, createRow("th", headings), rows.map((cells) => createRow("td", cells)));
  return createElement("div", { class: "rows" }, table);
}

/** Each figure is a label, a value and an optional class. */
export function createFigures(figures) {
  const createFigure = ([label, value, className = ""]) =>
    createElement("div", {}, createElement("strong", { class: className }, value), createElement("span", { class: "muted" }, label));
  return createElement("div", { class: "figures" }, figures.map(createFigure));
}

/** `kind` is "volume" or "node". */
export function createLink(kind, name) {
  return createElement("a", { href: formatLocation(kind, name) }, name);
}

export function formatLocation(kind, name) {
  return `#${new URLSearchParams({ [kind]: name })}`;
}

export function getStateClass(state) {
  return GOOD_STATES.has(state) ? "good" : BAD_STATES.has(state) ? "bad" : "warning";
}

export function createState(state) {
  return createElement("span", { class: getStateClass(state) }, state.replaceAll("_", "-"));
}

export function createEventSection(events) {
  const rows = events.toReversed().map((event) => [new Date(event.time_ms).toLocaleString(), event.kind, event.message]);
  return createSection("Events", true, createTable(["Time", "Kind", "Message"], rows, "There are none."));
}

export function formatCount(count) {
  return count.toLocaleString("en", { maximumFractionDigits: count < 10 ? 1 : 0 });
}

export function formatSize(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatLatency(microseconds) {
  return `${Number((microseconds / 1000).toPrecision(3))} ms`;
}

export function formatDuration(seconds) {
  const units = [["days", 86400], ["h", 3600], ["min", 60]];
  const [name, length] = units.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${formatCount(Math.round(seconds / length))} ${name}`;
}
