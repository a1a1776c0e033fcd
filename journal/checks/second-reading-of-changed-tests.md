# A second reading of changed tests

An independent reader compared each changed test with the one that it replaced, as of `5f925731`. Nothing was built or run.

| Test | As strict? | What is no longer checked | The smallest way back |
|---|---|---|---|
| The fault checker, since queries start again (`779c9d3a`) | Not at first. Since mended | It did not read `earlier_runs`. A query of `./hypercube` that one lost worker fails, and whose second run ends, passed P37, P38 and P39 | Done: `failures` and `failed_queries` count those runs, with a self-test |
| Promise D1 (`779c9d3a`) | Weaker by design | The driver may send a statement again after lost workers. `test_restarts.py` holds the version, the key and the six runs | None needed |
| `SinceFuzzTest` | **No**, though its oracle is | A history with both `UPDATE` and `DELETE`, and an update of `amount` | One seed that draws from the three old statements |
| `ReplacedTablesTest` | **No** | The notes after an `UPDATE`, and for a table made after a version that has expired | One case of each |
| `ResultsTest`, `StoredFunctionsTest`, `ChoicesFromTablesTest`, `CodedFailureTest`, `NameNodePair`, `test_lost_manifest.py`, `test_own_spark.py` | Yes | They only gain cases, lose marks or wait for a port. The other tests that changed since `d6cc7ead` only gain lines, or had a second reader | |
| The window in `SchedulerStateMachineTest` | Yes | Still exact. 294 is the new top, `128 + 2000 / 12`, and the old top is held at 32 cores | |
| The deputies, in `ShardHoldersTest` | Stricter | | |
| The marketplace night's strategies (`ebc35bdb`) | Yes | The text, the answers and the estimates are held as before. But five plans changed, one to a single cell on 250 machines, and the commit names no cause or timing | Name the cause, and time them |
| `CsvExactRowsTest` | Partly | The marks for a header's form and for a total are back. `ben,unknown` and the mean of absent rows have none. `x~text`, `kind~text~image` and `c1,c2~A7,B2` once loaded, and are now refused | Add the first two to the marked tests |
| `faults/run ledger` | **No** | The bytes on the wire while commands are relayed, which is the default | A second run that counts the commands' bytes apart |
| `RoundingTest` | **No** | 39 of 41 workers: 37 now pass. Just below a share, up to 17% more rows pass, if the busiest worker gains | Put back the marked test of 41 workers |
| `FuzzerTest` | **No** | Our fixes may overrule stock Spark in any query with widened decimals, in 0.5% of cases at most. On clusters, too high an estimate of probes is no longer capped. Too low a one still fails | Ask an exact oracle. Count probes under an excuse of their own |
| `TpcQueriesTest` | Yes, to Spark's places | The added places in three queries have no oracle here. The same commit took `array_contains` with an overflow, and a literal time in `day IN (SELECT ...)`, out of `TextAndDecimalsTest` | Record those digits, and assert what the two forms now give |
| `RelayingExecutorsTest` | **No** | A fixed cost in bytes, of any size, is subtracted | Bound `code` |
| `MergedHistoriesTest` | **No** | That old layouts go while no query runs. A lasting leak still fails | Let go of ended plans when idle, and restore the wait |
| `ReturningClientTest` | **No** | It asks for listings, and runs no query, load or `expire` | Run the three through its returning client |
| The fault checker's older excuses | Partly | It compares no order, and excuses `TABLE_CHANGED` and a stock client's failure under two faults. The command line must now try six times. The two joins of `NOT IN` are exact. Only `TreeCallerTest` holds the relays' safeguard | One ordered query, compared as a list. Excuse `TABLE_CHANGED` only beside a rival |
| `ArbitraryChoicesTest` | Nearly | It asks for each id again, but the executor dies between jobs, not in one | A second case that kills in a task |
| `UnreadableInputTest` | Stricter | | |
| `test_crowd.py`, `SkewTest`, `SparkSqlFilesTest` | Yes | By [their record](chance-failures.md), no limit was raised. They stay close to their limits | |
| Skipped tests, and Spark's SQL files | A gap, no replacement | CI runs none of 267 files. Each excused statement has its own exact answer | Run them, with exceptions for the nine that depart |
