# Trying to get round the security fixes

Someone who had written none of them tried to get round three fixes: [`rings()`](../bugs/rings-window-runs-commands.md),
[a night's files](../bugs/night-runs-analysts-commands.md) and [HDFS](../bugs/hdfs-believes-strangers.md). They read our code and Spark's, and sent about 250
different requests with the stock client and its stubs, to a secure gateway and to a secure cluster of three machines. Each looked for a file that a command would
make, or for a secret in the answer. It took about 30 minutes by the clock, in four sittings, in the first of which the fixes were written too.

No way was found for an analyst to run code, read a path, or call an operator's procedure. But malformed Arrow data
[reached the gateway's memory](../bugs/local-rows-read-memory.md).

| Tried | What happened |
|---|---|
| `TRANSFORM`, `MAP` and `REDUCE` in 20 places: a `FILTER` or window of a computed `IDENTIFIER`, recursion, `rings(TABLE(...))`, a pivot, a hint, a `LIMIT`, an argument of `CALL`, a parameter, a function's default | Refused |
| `EXECUTE IMMEDIATE`, scripts, variables, `USE`, a table by a computed name | Refused |
| `${...}` and ``text.`/path` `` in views, SQL functions and their defaults, which Spark parses again under other settings; `${...}` in schemas, types, names and ten settings | Taken as plain text, or as a table that does not exist |
| Every string that Spark's code generators put between quotes or into a name, with quotes and `\u0022` | Escaped, or fixed by Spark, or the unit that `FunctionGuard` checks |
| A column's default in a schema, under lambdas, aggregates, `CUBE`, SQL functions, `to()` and a reader | Refused. In `VALUES` the gateway evaluates it before any check, but with its own guarded functions |
| Paths with dots, commas, escapes and line ends; a partition column named `../..`; no path; a path as an option | Refused, or kept in the analyst's folder |
| Hand-made requests: the old SQL field, a command as a relation, a compressed plan, a claimed name, a cloned session | Refused |
| Much of the above as a night's query, sent by an operator, and `INSERT OVERWRITE DIRECTORY` | Refused, but for [hints](../bugs/night-obeyed-hints.md) |
| Quotes in names, parameters, comments and variants | [Three became SQL](../bugs/data-became-sql.md), with the rights of whoever passed them |
| The passwords of HDFS on the command lines of 38 running processes, and in folders that other users can read | None, but [the scratch folder was open](../bugs/scratch-open-to-other-users.md) |
| A real night with links to the token, to `/proc` and to other links, a pipe, two statements in a file, and names such as `%2e%2e%2f` | Each failed alone, or was published in its analyst's folder |
| HDFS's errors, plans and descriptions, as an analyst gets them | None quoted a password |
| A stranger at HDFS: no name, `~`, `*`, a proxy user, eight more protocols, five more operations on blocks, and nine requests to every port of a machine | Refused |

Reading how Spark pastes parameters also showed a wrong answer: it [mixes up five or more `?`](../bugs/positional-parameters-mixed-up.md).

1,111 damaged sketches, given to the functions that merge them, did no harm. Malformed variants and Parquet files were not tried, and
their readers use unchecked memory too.
