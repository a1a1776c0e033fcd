// The join graph: a box for each atom, a circle for each variable, and a line where an atom holds a variable.

/** Greek, since atoms are often called a, b and c. */
const letter = index => "αβγδεζηθλμξπρστφχψω"[index % 19] + (index < 19 ? "" : Math.floor(index / 19));
const variablesOf = block => [...new Set(block.atoms.flatMap(atom => atom.variables))];

function joinGraph(block) {
  const variables = variablesOf(block);
  const atoms = block.atoms.length;
  const edges = block.atoms.flatMap((atom, from) => atom.variables.map(name => [from, atoms + variables.indexOf(name)]));
  const points = layOut(atoms + variables.length, edges);

  const [xs, ys] = [0, 1].map(axis => points.map(point => point[axis]));
  const [unit, margin] = [72, 46];
  const width = Math.max(360, unit * (Math.max(...xs) - Math.min(...xs)) + 2 * margin);
  const height = Math.max(120, unit * (Math.max(...ys) - Math.min(...ys)) + margin);
  const at = points.map(([x, y]) => [
    width / 2 + unit * (x - (Math.max(...xs) + Math.min(...xs)) / 2),
    height / 2 + unit * (y - (Math.max(...ys) + Math.min(...ys)) / 2)]);

  return chart("Join graph", width, height,
    edges.map(([from, to]) => line(...at[from], ...at[to], "edge")),
    block.atoms.map((atom, index) => {
      const [x, y] = at[index], name = shorten(atom.name, 13), half = 3.6 * name.length + 7;
      return [
        svg("rect", { class: "atom", x: x - half, y: y - 11, width: 2 * half, height: 22, rx: 4 }, tip(atom.name)),
        label(x, y + 4, name)];
    }),
    variables.map((name, index) => {
      const [x, y] = at[atoms + index];
      return [
        svg("circle", { class: block.shares[name] > 1 ? "variable cut" : "variable", cx: x, cy: y, r: 13 }, tip(name)),
        label(x, y + 4, letter(index))];
    }));
}

/** Stress majorisation: moves the points until their distances match those along the edges, so a ring looks like one. */
function layOut(count, edges) {
  const nodes = [...Array(count).keys()];
  const hops = nodes.map(from => nodes.map(to => from === to ? 0 : Infinity));
  for (const [from, to] of edges) hops[from][to] = hops[to][from] = 1;
  for (const via of nodes) for (const from of nodes) for (const to of nodes) {
    hops[from][to] = Math.min(hops[from][to], hops[from][via] + hops[via][to]);
  }
  const apart = 1 + most(hops.flat().filter(Number.isFinite)) / 2;

  // Starting on a circle in depth-first order keeps rings from twisting.
  const order = [];
  const visit = node => order.includes(node) || (order.push(node), nodes.filter(next => hops[node][next] === 1).forEach(visit));
  nodes.forEach(visit);
  const points = nodes.map(node => 2 * Math.PI * order.indexOf(node) / count)
    .map(angle => [1.3 * Math.sin(angle), -Math.cos(angle)].map(coordinate => coordinate * count / 6));

  for (let round = 0; round < 150; round++) for (const node of nodes) {
    let [x, y, weights] = [0, 0, 0];
    for (const other of nodes.filter(other => other !== node)) {
      const wanted = Number.isFinite(hops[node][other]) ? hops[node][other] ** 0.85 : apart;
      const [dx, dy] = [points[node][0] - points[other][0], points[node][1] - points[other][1]];
      const [stretch, weight] = [wanted / (Math.hypot(dx, dy) || 1), wanted ** -2];
      x += weight * (points[other][0] + stretch * dx);
      y += weight * (points[other][1] + stretch * dy);
      weights += weight;
    }
    if (weights) points[node] = [x / weights, y / weights];
  }
  return points;
}
