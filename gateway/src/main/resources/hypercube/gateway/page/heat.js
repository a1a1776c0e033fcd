// The workers' load: a square for each cell, coloured by its load over the mean. An even load is one flat blue.

const HEAT = [[0.5, "#e4eefa", "< 0.5×"], [0.9, "#b5d0ee", "< 0.9×"], [1.1, "#7aa9dc", "≈ mean"],
  [1.25, "#f3cf8a", "> 1.1×"], [2, "#e8963a", "> 1.25×"], [Infinity, "#c23b32", "> 2×"]];
const IDLE = "#d3d7dd";

const heatKey = () => key([...HEAT.map(([, colour, text]) => [colour, text]), [IDLE, "idle"]]);

/** @param load the `peaks` of every `group` neighbouring cells, and the `total` of all `cells` */
function heatMap(title, load, idleWorkers, words) {
  const mean = load.total / Math.max(1, load.cells);
  const squares = load.peaks.length + Math.round(idleWorkers / load.group);
  const columns = Math.max(14, Math.ceil(Math.sqrt(squares * 1.8)));
  const side = 360 / columns;
  const square = (index, fill, text) => svg("rect", {
    x: side * (index % columns), y: side * Math.floor(index / columns), width: 0.9 * side, height: 0.9 * side, fill,
  }, tip(text));

  return html("div", {}, html("h3", {}, title),
    chart(title, 360, side * Math.max(1, Math.ceil(squares / columns)), Array.from({ length: squares }, (_, index) => {
      const peak = load.peaks[index];
      if (peak === undefined) return square(index, IDLE, "idle");
      const name = load.group > 1 ? `The busiest of ${load.group} cells from ${index * load.group}` : `Cell ${index}`;
      return square(index, HEAT.find(([below]) => peak / (mean || 1) < below)[1], `${name}: ${words(peak)}`);
    })),
    aside(`Busiest ${words(most(load.peaks))}, ${times(most(load.peaks), mean)} the mean.`
      + (load.group > 1 ? ` A square is the busiest of ${load.group} cells.` : "")));
}
