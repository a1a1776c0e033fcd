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

Reading Spark's source for ways round the lists turned up these, which we had not foreseen: `SET` and the config call read
secrets; `${...}` in SQL text reads settings and the environment; `from_xml` opens a file; a computed `IDENTIFIER` hides a function's
name from the parser; and turning our join off evades the limit on rows, since Spark's joins have no estimate.

Connect has no hook around a request. A plain query is therefore admitted by a rule, on the thread that Connect gives it, and ends
with that thread.

## A second reading

The lists judge the *shape* of a request. A second reader asked what Spark does with the *strings* inside one that is allowed, and
tried each suspicion with the stock client (`test_smuggling.py`; 15 of its 17 tests failed before the guards were extended).

| Way in | What it gave an analyst | Closed by |
|---|---|---|
| The unit of `timestamp_add` or `timestamp_diff` in a DataFrame, which Spark pastes into generated Java | **Any code on the executors.** The probe got `System.getProperty("user.name")` back in an error | `FunctionGuard` wants a word. It had not looked at the registry that only DataFrames reach |
| A file `_spark_metadata/0`, written with `save` in their own folder: a stream's log, which lists the files to read | **Another's result**, if it was partitioned | Spark is told to ignore such logs |
| A hint such as `MERGE`, which leaves the join to Spark | No estimate, so no limit on rows | Hints are off in an analyst's session |
| A Java user-defined type in a JSON schema | An instance of any such type on the class path. Spark 4.1.3 already refuses other classes | Spark's setting against it |
| A Python one, in a schema or a Parquet footer | It reached an operator's client, which imports the class that it names. The stock client refuses its pickle | `TypeGuard` |
| `compression` as an option of `from_json` | Any class on the class path loaded and initialised | `FunctionGuard` |
| `EXISTS_DEFAULT` in a schema's metadata | By reading, not by trial: SQL evaluated on executors, whose registry of functions is whole | `TypeGuard` |

The wrong guess was which mattered. We set out after user-defined types, the least of these; the worst came from searching Spark's
code generators for a quoted `$variable`. These held: `${...}` in a setting's value, a subquery in a parameter or in a function's
default, a computed `IDENTIFIER`, and paths in the names of pins and queries.

## The crowd

`test_crowd.py` connects 400 stock Python clients over TLS, each with its own token, to one gateway with four cores, and has them all
ask at once beside a user who sends 60 endless queries. All 400 answers were exact. The greedy user had 4 running and 32 waiting,
and 24 were refused. The median answer took 70 s and the slowest 90 s, on a machine that others kept at four times its
cores; the greedy tasks held a share of the four throughout.

## Limits

Spark takes no core from a task that has begun, so fairness holds only among short tasks. And with no isolation of memory, an analyst
who wants to can bring a gateway down; docs/operating/security.md says so.

## Kerberos

The first recipe, a ticket cache on every machine and no code of ours, was written untested. Spark's source shows why it could not
work: a standalone executor runs its tasks as a user made afresh, which inherits tokens but no ticket, and the standalone master hands
out no tokens. A plug-in, `server/KerberosLogin`, now logs each process in from a keytab and has each executor fetch its own token.
