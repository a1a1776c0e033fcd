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
