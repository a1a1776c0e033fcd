// The page: headline figures, the charts of the night, and a list from which any query can be opened.

function headline() {
  const tile = (name, figure, detail, style = "") =>
    html("div", { class: "card" }, aside(name), html("b", { class: style }, figure), aside(detail));
  const failed = queries.filter(query => query.status === "failed").length;
  const total = field => sum(runs.map(run => run[field]));
  const rank = quantile => span((completions[Math.ceil(quantile * completions.length) - 1] - start) / 1000);
  return html("header", {},
    html("h1", {}, night.title),
    aside([new Date(start).toLocaleString("en-GB", { dateStyle: "full", timeStyle: "long" }),
      night.version && `version ${night.version}`, night.pairwise && "Spark's pairwise joins"].filter(Boolean).join(" · ")),
    night.error && html("p", { class: "failed" }, night.error.message),
    html("div", { class: "columns tiles" },
      tile("Queries complete", `${exact(completions.length)} of ${exact(queries.length)}`,
        `${exact(failed)} failed, ${exact(queries.length - completions.length - failed)} to go`, failed ? "failed" : ""),
      tile("Time", span(night.seconds), completions.length ? [`half by ${rank(0.5)}`, html("br"), `95% by ${rank(0.95)}`] : ""),
      deadline && tile(end > deadline ? "Late by" : "Time to spare", span(Math.abs(deadline - end) / 1000),
        `deadline ${clock(deadline)}`, end > deadline ? "failed" : "complete"),
      tile("Rows shuffled", rough(total("shuffled_rows")),
        [`of ${rough(total("estimated_rows"))} estimated`, html("br"), `and ${rough(total("other_rows"))} outside the cube`]),
      tile("Recovery events", exact(events.length), `in ${exact(queries.filter(query => query.events.length).length)} queries`)));
}

function recoveries() {
  return card("Recovery events", !events.length ? aside("No query had to recover from a fault.") : html("div", { class: "scroll" },
    html("table", {}, events.map(event => html("tr", choosing(event.query),
      cell(clock(event.epoch_millis), "number"), cell([html("a", {}, event.query.name), " ", event.what]))))));
}

function queryList() {
  const columns = [["Query", query => -query.index], ["Outcome", query => ["recovered", "running", "failed"].indexOf(query.outcome)],
    ["Time", query => query.seconds], ["Shuffled", query => query.shuffled], ["÷ estimate", query => query.ratio ?? 0]];
  const rows = queries.map(query => html("tr", { ...choosing(query), tabindex: 0 },
    cell(query.name), cell(query.outcome, `number ${query.outcome}`), cell(span(query.seconds), "number"),
    cell(rough(query.shuffled), "number"), cell(times(query.ratio, query.ratio >= 0 ? 1 : 0), "number")));
  const body = html("tbody");
  const sortBy = worth => body.replaceChildren(...[...queries].sort((a, b) => worth(b) - worth(a)).map(query => rows[query.index]));
  const find = text => queries.forEach(query =>
    rows[query.index].hidden = !`${query.name} ${query.outcome}`.toLowerCase().includes(text.toLowerCase()));
  sortBy(query => query.seconds);
  return card("Queries",
    html("input", { type: "search", placeholder: "Find by name or outcome", oninput: event => find(event.target.value) }),
    html("div", { class: "scroll" }, html("table", {},
      html("thead", {}, html("tr", {}, columns.map(([name, worth], column) =>
        html("th", { class: column ? "number" : "" }, html("button", { title: "Sort", onclick: () => sortBy(worth) }, name))))),
      body)));
}

const detail = html("div", { id: "detail" });

function choose(query) {
  document.querySelectorAll("[data-query]").forEach(mark => mark.classList.toggle("chosen", mark.dataset.query === `${query.index}`));
  detail.replaceChildren(queryCard(query));
}

function onChoice(event) {
  const mark = event.target.closest("[data-query]");
  if (mark && (event.type === "click" || event.key === "Enter")) {
    choose(queries[mark.dataset.query]);
    detail.firstChild.firstChild.scrollIntoView({ block: "nearest", behavior: "smooth" });
  }
}

document.title = night.title;
document.body.append(headline());
if (queries.length) {
  document.body.append(timeline(), html("div", { class: "columns" }, estimates(), recoveries()),
    html("div", { class: "browser" }, queryList(), detail));
  document.onclick = document.onkeydown = onChoice;
  // night.html#analyst/query opens that query; otherwise one that found rings, or the longest, is worth a look.
  choose(queries.find(query => encodeURI(query.name) === location.hash.slice(1))
    ?? queries.find(query => query.report?.network?.routes.length)
    ?? queries.reduce((a, b) => b.seconds > a.seconds ? b : a));
}
