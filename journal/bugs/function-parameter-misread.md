# A stored function missed some parameters, and took other names for them

**Found by.** Independent testers.

| How it showed | Cause | Fix |
|---|---|---|
| `\|> SET` did not see a parameter, and silently read a column of its name | The walk over the parsed body visited only children, and had a case for each other place that we knew of | `ParsedFields` visits every field of a node |
| In `large(amount)` with a `WITH large`, the column `large.amount` was the parameter | Only unqualified names were checked for a clash | `ParameterNames` refuses `f.x` where a table or a struct `f` with an `x` is in sight |
| A parameter won over an alias of its name, earlier in the same SELECT | The same | It is refused |
| A random argument in a lambda was drawn for each element | Readings were counted in the text | An argument that may differ, and may be read twice, is computed once before the body. That also serves `twice(rand())`, which was refused |
| Two parameters with equal constants were one key of a ROLLUP | Both were the same literal | Each constant has its parameter's name until the body is analysed |
| `HAVING f(key)` was refused if the body had a subquery | Spark marks a column there until the whole condition is resolved | `WaitingCall` lets Spark finish first. An aggregate may now be the argument there too |
| A collated parameter could not be compared with a literal | Spark gave the placeholder's collation only a literal's weight | It stands under a cast, which has a column's weight |

Another tester then found two regressions and a gap in these fixes.

| How it showed | Cause | Fix |
|---|---|---|
| With a ROLLUP anywhere in the body, `sum(amount) / n` had more places than with `n`'s value written out, and `window(ts, w)` was refused | Every constant had its parameter's name, which hid the literal from Spark's analyser | `ConstantKey` stays only in a grouping that has the parameter as a key. There it is still typed as a column is |
| Beside a random argument, `12 / (id - 1)` failed in a row for which the body does not read it | All arguments were computed before the body | Only a random argument that is read twice is computed first, and the parts that a lambda cannot have, such as subqueries and aggregates |
| `right(text, n)` drew a random `n` twice | Spark replaces the call by an expression that reads `n` twice | Readings are counted in the replacement |

[The decision](../decisions/stored-functions.md#who-finds-the-parameters) says why Spark's analyser does not resolve the names.

**Test.** `StoredFunctionsTest`.

**Cost.** A call whose random argument is read twice is interpreted, as any lambda is.
