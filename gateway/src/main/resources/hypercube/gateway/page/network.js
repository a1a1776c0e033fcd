// A result's rings or paths as a network of accounts. Cytoscape.js draws on a canvas, so a label is never markup.

const NETWORK_STYLE = [
  { selector: "node", style: {
    label: "data(label)", "text-valign": "center", "font-size": 12, color: "#1c2430", shape: "round-rectangle",
    width: node => 22 + 7 * node.data("label").length, height: 26,
    "background-color": "#e4eefa", "border-color": "#2f6fb7", "border-width": 1.5 } },
  { selector: "edge", style: {
    label: "data(label)", "text-wrap": "wrap", "font-size": 10, color: "#5d6877", "min-zoomed-font-size": 5,
    "text-background-color": "#fff", "text-background-opacity": 0.9, "text-background-padding": 2,
    "curve-style": "bezier", "control-point-step-size": 110, width: 1.5,
    "line-color": "#9aa5b3", "target-arrow-color": "#9aa5b3", "target-arrow-shape": "triangle", "arrow-scale": 1.3 } },
  { selector: "edge.chosen", style: {
    width: 2.5, color: "#1c2430", "line-color": "#c97a0b", "target-arrow-color": "#c97a0b", "z-index": 1 } },
  { selector: "node.chosen", style: { "background-color": "#fdf0dc", "border-color": "#c97a0b" } },
];

const labelledFields = network => [network.amount, network.time].filter(field => field >= 0);

/** Each hop of a route, with the accounts at its ends. */
const stepsOf = route => route.hops.map((values, step) =>
  ({ from: route.accounts[step], to: route.accounts[(step + 1) % route.accounts.length], values }));

/** An account or a hop that several routes have is drawn once. Ids are numbers, so that no text is read as a selector. */
function networkElements(network) {
  const elements = new Map();
  const add = (identity, route, data) => {
    const name = JSON.stringify(identity);
    if (!elements.has(name)) elements.set(name, { data: { ...data, id: `${elements.size}`, routes: [] } });
    elements.get(name).data.routes.push(route);
    return elements.get(name).data.id;
  };
  network.routes.forEach((route, index) => stepsOf(route).forEach(step => {
    const [source, target] = [step.from, step.to].map(account => add(account, index, { label: shorten(account, 24) }));
    const label = labelledFields(network).map(field => step.values[field].replace(" ", "\n")).join("\n");
    add(step, index, { source, target, label });
  }));
  return [...elements.values()];
}

/** A lone ring is a circle, paths run from left to right, and rings that meet are pulled apart. The groups stand in rows. */
function arrangeNetwork(graph, network) {
  const hasRings = network.routes.some(route => route.hops.length === route.accounts.length);
  const groups = graph.elements().components();
  const perRow = Math.ceil(Math.sqrt(groups.length * graph.width() / graph.height() / 1.5));
  let [x, y, tallest] = [0, 0, 0];
  groups.forEach((group, index) => {
    const count = group.nodes().length;
    group.layout(hasRings || count > 60 ? { name: "circle", radius: Math.max(130, 30 * count), startAngle: Math.PI, fit: false, sort: (a, b) => a.id() - b.id() }
      : { name: "breadthfirst", directed: true, fit: false, grid: true, spacingFactor: 1,
        boundingBox: { x1: 0, y1: 0, w: 60 * count, h: 900 }, transform: (node, at) => ({ x: at.y, y: at.x }) }).run();
    if (hasRings && count > 3 && group.edges().length > count) {
      group.layout({ name: "cose", animate: false, fit: false, idealEdgeLength: () => 140, nodeRepulsion: () => 400000 }).run();
    }
    if (index % perRow === 0) [x, y, tallest] = [0, y + tallest, 0];
    const box = group.boundingBox();
    group.nodes().shift({ x: x - box.x1, y: y - box.y1 });
    [x, tallest] = [x + box.w + 60, Math.max(tallest, box.h + 60)];
  });
}

function networkView(network) {
  const { routes, rows } = network;
  if (!routes.length) return aside(rows ? "No row has a hop for each of its accounts." : "There is nothing to draw.");
  const labels = labelledFields(network).map(field => network.fields[field]).join(" and ");
  const canvas = html("div", { class: "network", role: "img" });
  const hops = html("div", { class: "scroll hops" });
  const choice = html("select", { "aria-label": "Ring or path" }, routes.map(route => html("option", {},
    shorten([route.accounts[0], ...stepsOf(route).map(step => step.to)].join(" → "), 120))));

  // Cytoscape measures its element, which is in the page only once the caller has added it.
  queueMicrotask(() => {
    const graph = cytoscape({
      container: canvas, elements: networkElements(network), style: NETWORK_STYLE, layout: { name: "null" }, maxZoom: 1.4 });
    const show = index => {
      choice.selectedIndex = index;
      graph.elements().forEach(element => { element.toggleClass("chosen", element.data("routes").includes(index)); });
      hops.replaceChildren(html("table", {},
        html("tr", {}, ["From", "To", ...network.fields].map(name => html("th", {}, name))),
        stepsOf(routes[index]).map(step => html("tr", {}, [step.from, step.to, ...step.values].map(text => cell(text))))));
    };
    arrangeNetwork(graph, network);
    graph.fit(20);
    graph.on("tap", "node, edge", event => show(event.target.data("routes")[0]));
    choice.onchange = () => {
      show(choice.selectedIndex);
      graph.fit(graph.elements(".chosen"), 40);
    };
    show(0);
    canvas.setAttribute("aria-label", `A network of ${graph.nodes().length} accounts and ${graph.edges().length} hops`);
  });
  return [
    aside(`${routes.length < rows ? `The first ${exact(routes.length)} of ` : ""}${exact(rows)} ${rows === 1 ? "row" : "rows"}. `
      + (labels ? `Arrows show ${labels}. ` : "") + "Drag to move, scroll to zoom, and click an account or a hop to list its ring or path."),
    canvas, choice, hops];
}
