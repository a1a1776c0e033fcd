// One query: for each block of joins, its graph and grid, where the time went, and the load on the workers.

const PHASE_COLOURS = ["#b5d0ee", "#9aa5b3", "#7aa9dc", "#2f6fb7"];
const PHASES = ["survey", "plan", "turn", "map", "join"];

function queryCard(query) {
  const report = query.report ?? {};
  const blocks = report.blocks ?? [];
  return card(query.name,
    html("p", {}, html("b", { class: query.outcome }, query.outcome), " ", [
      query.runs.length && `in ${span(query.seconds)}` + (query.runs.length > 1 ? ` over ${query.runs.length} runs` : ""),
      query.result_rows >= 0 && `with ${exact(query.result_rows)} rows`,
      report.since != null && `new since version ${report.since}`,
    ].filter(Boolean).join(", ")),
    query.error && html("p", { class: "failed" }, `${query.error.code}: ${query.error.message}`),
    list(report.notes ?? []),
    report.copied_from && aside(`Its result is a copy of that of ${report.copied_from}, an equal query, whose figures follow.`),
    report.network && networkView(report.network),
    blocks.length && html("p", {},
      `Shuffled ${exact(report.shuffled_rows)} rows, ${times(report.shuffled_rows, report.estimated_rows)} the estimate `
      + `of ${exact(report.estimated_rows)}. The textbook cube would ship ${exact(report.textbook_rows)}.`),
    query.sql && html("pre", {}, query.sql),
    list(query.events.map(event => `${clock(event.epoch_millis)} ${event.what}`), "recovered"),
    list((report.fallbacks ?? []).map(join => `Left to Spark: ${join}`)),
    blocks.map((block, index) => blockView(block, report.ledgers[index], blocks.length > 1 ? `Block ${index + 1}: ` : "")),
    query.status === "complete" && !blocks.length && aside("No join of this query ran through the cube."));
}

function blockView(block, ledger, prefix) {
  const variables = variablesOf(block);
  const dimensions = [...new Set([...variables, ...Object.keys(block.shares)])];
  return [
    html("h3", {}, `${prefix}${exact(block.cells)} cells for ${exact(block.workers)} workers`),
    html("div", { class: "columns pair" }, joinGraph(block), html("div", {},
      table(["Dimension", "Share"], dimensions.map((name, index) => [
        [index < variables.length && html("b", {}, letter(index) + " "), name], exact(block.shares[name] ?? 1)])),
      table(["Atom", "Rows", "Copies"], block.atoms.map(atom => [atom.name, rough(atom.rows), atom.copies.toFixed(1)])))),
    list(block.notes),
    ledger && [
      html("div", { class: "columns pair" },
        heatMap("Rows of each cell", ledger.cell_rows, block.idle_workers, rows => `${exact(rows)} rows`),
        heatMap("Time of each cell", ledger.cell_millis, block.idle_workers, millis => span(millis / 1000))),
      heatKey(),
      phases(ledger.phase_millis)],
  ];
}

function phases(millis) {
  const parts = Object.entries(millis).sort(([a], [b]) => PHASES.indexOf(a) - PHASES.indexOf(b))
    .map(([name, time], index) => ({ name, time, colour: PHASE_COLOURS[index % PHASE_COLOURS.length] }));
  const total = Math.max(1, sum(Object.values(millis)));
  return parts.length && [
    html("h3", {}, "Phases"),
    bar(parts.map(part => [part.colour, part.time / total])),
    key(parts.map(part => [part.colour, `${part.name} ${span(part.time / 1000)}`]))];
}

const list = (items, style = "") => items.length && html("ul", { class: style }, items.map(item => html("li", {}, item)));

/** A name, then numbers. */
const table = (headings, rows) => html("table", { style: "margin-bottom:10px" },
  html("tr", {}, headings.map((heading, column) => html("th", { class: column ? "number" : "" }, heading))),
  rows.map(row => html("tr", {}, row.map((text, column) => cell(text, column ? "number" : "")))));
