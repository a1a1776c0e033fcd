# What `results('x')` means, and when

Testers found eight ways for a complete night to miss or invent alerts. In each, some feature decided for itself what a result was: a DataFrame kept the one that it was built on, a view took its reader's,
`since` took any for old, a sweep took all of its rows, and expiry guessed which one a comparison would want. The options below were judged by reading the code. None was timed.

## One resolver

`ResultLookup` chooses for an owner, a reader and a night. `ResultSeries` says which result precedes which, for readers and for expiry alike. The plan keeps the call in a `ResultMark`, so that it can be asked again.

| Where the call is asked | |
|---|---|
| Only in analysis, and a night refuses a stale DataFrame | No DataFrame could be part of a chain |
| Only just before optimisation, where tables are bound | Too late for a night, whose order, guards, digests and provenance come from the analysed plan |
| **In analysis, also inside a DataFrame's view, and again before optimisation unless a procedure has begun the run** | A report names the results that were read |

The mark is an alias. An operator of our own would have changed the provenance of every stored reader, and a tag on a node is lost when a rule copies the node.

## A chain under `--since`

| Option | |
|---|---|
| Refuse | The tutorial's chain could not run |
| Leave `--since` off the reader | A reader that also unites or excludes a table's rows would repeat old alerts |
| Put the first query's text in the result's place | It would equal the single query. But `since` refuses a join with groups, which is what most first steps give |
| **The result's rows are all new, and its old rows unknown** | A reader follows up tonight's rows. What would need the old ones of two results, or their absence, is refused |

## Back-tests

A mark on the whole night was my first plan. But a weekly night of a later version would have marked the next daily one as a back-test, if that reads a version that lags. So versions are compared for each query.
Ordering by version alone is wrong after a restore, which uses numbers again. A night whose load is not the store's own for that number therefore displaces no other.

## Expiry

A record of what has expired would be enough to avoid false alerts, but a weekly hunt would then fail after each expiry. Keeping alone is not enough either, since the oldest kept night always lacks its predecessor. So both are done.
A weekly hunt cannot be told from a retired one, and so both keep their last two nights. Where queries are retired every day, few nights expire. Expiring single results would cure that, and is not built.
