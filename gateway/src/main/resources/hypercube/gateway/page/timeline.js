// The night against its deadline: results so far, and below them every run in the first lane that was free.

function timeline() {
  const [width, left, right, top, curve] = [1280, 48, 28, 22, 110];
  // A distant deadline would squeeze the night into a sliver, so then only the bar above shows it.
  const near = deadline && deadline > start && deadline - start < 2 * (end - start);
  const length = Math.max(1000, (near ? Math.max(end, deadline) : end) - start);
  const x = millis => left + (width - left - right) * Math.min(1, Math.max(0, (millis - start) / length));
  const y = done => top + curve * (1 - done / Math.max(1, queries.length));

  const laneEnds = [];
  const placed = [...runs].sort((a, b) => a.started_epoch_millis - b.started_epoch_millis).map(run => {
    const free = laneEnds.findIndex(laneEnd => laneEnd <= run.started_epoch_millis + 1);
    const lane = free < 0 ? laneEnds.length : free;
    laneEnds[lane] = run.started_epoch_millis + 1000 * run.seconds;
    return { run, lane, from: x(run.started_epoch_millis), to: x(laneEnds[lane]) };
  });
  const laneHeight = Math.min(16, 240 / Math.max(1, laneEnds.length));
  const lanesTop = top + curve + 14;
  const bottom = lanesTop + laneHeight * laneEnds.length + 4;

  const step = 1000 * ([1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600]
    .find(seconds => length / seconds <= 10_000) ?? 86400 * Math.ceil(length / 864e6));
  const ticks = [];
  for (let tick = Math.ceil(start / step) * step; tick <= start + length; tick += step) ticks.push(tick);

  return card("Timeline",
    deadline && againstTheDeadline(),
    chart("Timeline", width, bottom + 20,
      ticks.map(tick => [line(x(tick), top, x(tick), bottom, "grid"), label(x(tick), bottom + 15, clock(tick))]),
      line(left, top, width - right, top, "grid"),
      label(left - 6, top + 4, exact(queries.length), "end"), label(left - 6, top + curve, "0", "end"),
      label(left, top - 8, "queries complete", "start"),
      svg("path", {
        class: "progress",
        d: `M${left},${y(0)}${completions.map((at, done) => `H${x(at)}V${y(done + 1)}`).join("")}H${x(end)}V${y(0)}`,
      }),
      placed.map(({ run, lane, from, to }) => svg("rect", {
        ...choosing(run.query, `mark ${run.error ? "failed" : run.query.outcome}`),
        x: from, y: lanesTop + lane * laneHeight, width: Math.max(1, to - from - 0.7), height: 0.8 * laneHeight,
      }, tip(`${run.query.name}: ${span(run.seconds)}${run.gateway ? " at " + run.gateway : ""}`))),
      events.map(event => svg("path", {
        ...choosing(event.query, "mark recovered"), d: `M${x(event.epoch_millis)},${lanesTop - 2}l-5,-9h10z`,
      }, tip(`${clock(event.epoch_millis)} ${event.what}`))),
      near && [line(x(deadline), top, x(deadline), bottom, "limit"),
        label(x(deadline), top - 8, `deadline ${clock(deadline)}`, x(deadline) < 300 ? "start" : "end", "limit")]),
    key([["var(--blue)", "a run"], ["var(--amber)", "recovered from a fault (▼)"], ["var(--red)", "failed"]]));
}

function againstTheDeadline() {
  const whole = Math.max(1, Math.max(end, deadline) - start);
  const inTime = Math.max(0, Math.min(end, deadline) - start) / whole;
  return [
    bar([["var(--blue)", Math.max(0.004, inTime)], ["var(--red)", end > deadline ? 1 - inTime : 0]]),
    aside(`From ${clock(start)} to ${clock(end)}: ` + (end > deadline
      ? `past the deadline of ${clock(deadline)}.`
      : `${(100 * inTime).toFixed(inTime < 0.1 ? 1 : 0)}% of the time until the deadline of ${clock(deadline)}.`)),
  ];
}
