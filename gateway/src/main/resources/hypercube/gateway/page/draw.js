// Elements and words. Everything that comes from the data enters the page as text, never as markup.

const builder = create => (tag, attributes = {}, ...children) => {
  const element = create(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) if (child) element.append(child);
  return element;
};
const html = builder(tag => document.createElement(tag));
const svg = builder(tag => document.createElementNS("http://www.w3.org/2000/svg", tag));

const chart = (label, width, height, ...children) =>
  svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label }, children);
const label = (x, y, text, anchor = "middle", style = "") => svg("text", { x, y, "text-anchor": anchor, class: style }, text);
const line = (x1, y1, x2, y2, style) => svg("line", { x1, y1, x2, y2, class: style });
const tip = text => svg("title", {}, text);
const card = (title, ...children) => html("section", { class: "card" }, html("h2", {}, title), children);
const aside = text => html("p", { class: "soft" }, text);
const cell = (text, style = "") => html("td", { class: style }, text);
const key = entries => html("p", { class: "key soft" },
  entries.map(([colour, text]) => [html("span", {}, html("i", { style: `background:${colour}` }), text), " "]));
const bar = parts => html("div", { class: "bar" },
  parts.map(([colour, fraction]) => html("div", { style: `background:${colour};width:${100 * fraction}%` })));

const sum = numbers => numbers.reduce((total, number) => total + number, 0);
const most = (numbers, floor = 0) => numbers.reduce((a, b) => Math.max(a, b), floor);
const exact = number => Math.round(number).toLocaleString("en");
const rough = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const times = (actual, expected) => expected > 0 ? `${(actual / expected).toFixed(2)}×` : "–";
const clock = millis => new Date(millis).toLocaleTimeString("en-GB");
const shorten = (text, length) => text.length > length ? text.slice(0, length - 1) + "…" : text;

function span(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 59.95) return `${seconds.toFixed(1)} s`;
  const whole = Math.round(seconds);
  return whole < 3600
    ? `${Math.floor(whole / 60)} min ${whole % 60} s`
    : `${Math.floor(whole / 3600)} h ${Math.floor(whole % 3600 / 60)} min`;
}
