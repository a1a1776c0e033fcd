// Estimate against actual: one dot for each run, under the line that the engine promises never to cross.

const PROMISED_RATIO = 1.5;

function estimates() {
  const title = "Estimate against actual";
  const dots = runs.filter(run => run.estimated_rows > 0 && !["running", "queued"].includes(run.query.status))
    .sort((a, b) => a.query.events.length - b.query.events.length); // The troubled ones on top.
  if (!dots.length) return card(title, aside("No join has run through the cube."));

  const [width, height, left, right, top, bottom] = [620, 250, 44, 20, 12, 214];
  const powers = dots.map(run => Math.log10(run.estimated_rows));
  const least = Math.floor(-most(powers.map(power => -power), -Infinity));
  const decades = Math.floor(most(powers)) + 1 - least;
  const ceiling = 1.1 * most(dots.map(run => run.shuffled_rows / run.estimated_rows), PROMISED_RATIO);
  const x = rows => left + (width - left - right) * (Math.log10(rows) - least) / decades;
  const y = ratio => bottom - (bottom - top) * ratio / ceiling;

  return card(title, chart(title, width, height,
    Array.from({ length: decades + 1 }, (_, decade) => 10 ** (least + decade))
      .map(rows => [line(x(rows), top, x(rows), bottom, "grid"), label(x(rows), bottom + 15, rough(rows))]),
    [0.5, 1, PROMISED_RATIO].map(ratio => [
      line(left, y(ratio), width - right, y(ratio), ratio === PROMISED_RATIO ? "limit" : "grid"),
      label(left - 6, y(ratio) + 4, `${ratio}×`, "end")]),
    line(left, bottom, width - right, bottom, "grid"),
    label(width - right - 4, y(PROMISED_RATIO) - 5, "the promise", "end", "limit"),
    label(width / 2, height - 4, "rows estimated (across), and rows shuffled as a multiple of them (up)"),
    dots.map(run => svg("circle", {
      ...choosing(run.query, `mark ${run.error ? "failed" : run.query.outcome}`),
      cx: x(run.estimated_rows), cy: y(run.shuffled_rows / run.estimated_rows), r: 4,
    }, tip(`${run.query.name}: ${exact(run.shuffled_rows)} rows, of ${exact(run.estimated_rows)} estimated`)))));
}
