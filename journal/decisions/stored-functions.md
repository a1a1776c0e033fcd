# Stored functions, expanded in place

**The problem.** A team's scenarios repeat their formulas, such as "passes on at least 95%". Spark has SQL functions, but keeps lasting ones only in its session catalog, which here is in memory.
A call must also reduce and plan as its body would, or a function would be a trap for the night.

## Where they are kept

A function is a name in a version with no files, as a view is, and its definition is one more trait of the snapshot. So owners, sharing, pins, rollback, backups, the allowance and the audit log needed no new code.
The trait is left out of the JSON when there is none, so tables and views are written as before. The price is that a function cannot have a table's name.
A map of functions in the manifest would have needed a new manifest format, and each of those features a second time.

## How a call is expanded

These were judged from Spark 4.1's source. Only the last was built.

| Option | |
|---|---|
| Register stored functions as temporary ones in each session | The registry would have to follow the version of each query, and a night's queries share a session |
| Hand Spark its own `SQLFunctionExpression` | Spark analyses the body in the caller's context, so a temporary view or the caller's own table would replace the owner's. It uses fresh settings, which drops a night's ban on hints. A parameter is an outer reference, so it cannot be the `tolerance` of `rings` |
| Analyse the body as a view's query is analysed, with constants put in before and placeholders for the other arguments | Chosen. The optimised plan equals that of the written-out query, which `StoredFunctionsTest` checks |

Putting constants in before analysis means that a name is taken for a parameter before it is known whether it is also a column. Spark's temporary functions prefer the column, so `WHERE src = src` is true of every row.
We refuse such a body. The check runs at each call, so a table that gains a column cannot silently change a function's meaning.

## One version

A DataFrame remembers the bodies that it was built on. A view is analysed again in that case. A scalar body may have been moved into groupings and windows by then, so it is not replaced: each call leaves a mark, and the query is refused if its version has another definition.
A call in a place that is evaluated during analysis, such as an argument of `rings`, leaves no mark. A DataFrame that is kept across a replacement then has the old value, as it has for a variable.

## Who finds the parameters

Our walk over the parsed body [missed some names and captured others](../bugs/function-parameter-misread.md), so we looked for a way to let Spark's analyser resolve them.
These were judged from its source. Only the last was built.

| Option | |
|---|---|
| Offer the parameters as the outer row | They reach only one level of subqueries, and are no constants |
| Offer them as a script's variables, which Spark tries last | A variable is always a constant, so an argument that is a column would need a second rule. And a column would win in silence, so refusing `src = src` needs the walk all the same |
| Bind the names in a resolution rule of ours | Spark analyses a subquery to its end within one of its own rules, so ours would need the call in a thread-local, and would have to tell the body from the views that it reads |
| Keep the walk, but over every field of each node, and refuse each name that has a second meaning | Chosen. It has no list of places to forget. It cannot reach an expression that the parser keeps in a closure, as for the arguments of `IDENTIFIER('range')(n)` |

An argument that is read twice is computed once by a lambda over an array of one element. Spark's `With` was the obvious way, but Spark writes it out within a `CASE`.
A lambda cannot have a subquery, so a body with one still refuses a random argument that it reads twice.
