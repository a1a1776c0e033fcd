# Letting 400 analysts into one Spark driver

## The problem

Spark Connect has one shared token, no TLS, and believes the user's name that a client sends. Whoever gets in can run code, read any
file, and read the cluster's secret from the session's settings.

## Options

1. **A proxy in front.** Not built: it sees SQL only as text, and is one more process and hop.
2. **A driver for each analyst.** Not built: executors belong to a driver, so 400 analysts could share nothing.
3. **Checks on the analysed plan.** Too late: Spark lists files, evaluates `VALUES` and runs `CALL` while it analyses.
4. **Our own listener around Spark's service, and lists of what is allowed**, applied before anything is resolved: message types,
   parsed operators, functions, settings and paths. Chosen.

Reading Spark's source for ways round the lists turned up these, which the issue had not named: `SET` and the config call read
secrets; `${...}` in SQL text reads settings and the environment; `from_xml` opens a file; a computed `IDENTIFIER` hides a function's
name from the parser; and turning our join off evades the limit on rows, since Spark's joins have no estimate.

Connect has no hook around a request. A plain query is therefore admitted by a rule, on the thread that Connect gives it, and ends
with that thread.

## The crowd

`test_crowd.py` connects 400 stock Python clients over TLS, each with its own token, to one gateway with four cores, and has them all
ask at once beside a user who sends 60 endless queries. All 400 answers were exact. The greedy user had 4 running and 32 waiting,
and 24 were refused. The median answer took 70 s and the slowest 90 s, on a machine that others kept at four times its
cores; the greedy tasks held a share of the four throughout.

## Limits

Spark takes no core from a task that has begun, so fairness holds only among short tasks. And with no isolation of memory, an analyst
who wants to can bring a gateway down; docs/security.md says so.
