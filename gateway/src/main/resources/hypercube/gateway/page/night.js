// The data: night.json, in which a query may also have its `report` and its `sql`.

const night = JSON.parse(document.getElementById("data").textContent);
const start = night.started_epoch_millis;
const end = start + 1000 * night.seconds;
const deadline = night.deadline_epoch_millis;

const queries = night.queries.map((query, index) => {
  const events = [
    ...(query.report?.ledgers ?? []).flatMap(ledger => ledger.events),
    ...query.runs.filter(run => run.error).map(run => ({
      epoch_millis: run.started_epoch_millis + 1000 * run.seconds,
      what: `A run failed: ${run.error.code}. ${run.error.message}`,
    })),
  ];
  const last = query.runs.at(-1);
  return {
    ...query, index, events,
    outcome: query.status === "complete" && events.length ? "recovered" : query.status,
    seconds: sum(query.runs.map(run => run.seconds)),
    shuffled: sum(query.runs.map(run => run.shuffled_rows)),
    // The promise binds each run to its own estimate.
    ratio: last?.estimated_rows > 0 ? last.shuffled_rows / last.estimated_rows : undefined,
  };
});
const runs = queries.flatMap(query => query.runs.map(run => ({ ...run, query })));
const events = queries.flatMap(query => query.events.map(event => ({ ...event, query })))
  .sort((a, b) => a.epoch_millis - b.epoch_millis);
const completions = queries.filter(query => query.status === "complete")
  .map(query => start + 1000 * query.completion_seconds).sort((a, b) => a - b);

/** The attributes that make an element choose a query. */
const choosing = (query, style = "") => ({ "data-query": query.index, class: style });
