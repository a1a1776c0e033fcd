# Plain names

**The problem.** Classes were named by private metaphors, such as `Desk`, `Lot` and `Errand`, and 31 file names occurred twice or more.
A reader of a stack trace could not tell what a class was for, nor always which file was meant.

**The rule.** A class's name says its role, in the field's own word where there is one. The papers' words stay: atom, variable, share,
grid, cell, tile, slice, band, fold, heavy key, split, snapshot and lease. The command line, its JSON, the settings and the error codes
keep their names, so `survey_passes`, `ledgers` and `SLACK_EXHAUSTED` are still there. `FileNamesTest` keeps file names unique.

**How.** Types and packages were renamed by a script, from a table, in one commit that did nothing else. Variables and comments followed
package by package, because one word had several meanings: a *lane* was a routing group in the planner and a column in an index.
The compiler checks all of this except names that are looked up by text, and one rename of that kind broke a test's `@ForAll` provider.

The older entries of this journal name classes as they are called now, but keep the words of their time:

| There | In the code |
|---|---|
| survey, tally | collecting statistics (`StatisticsCollector`), `KeyHistogram` |
| layout of a grid, means | `GridScheme`, `OptimizerFeatures` |
| lane, party | `RoutingGroup`, `GridScheme.AtomGroup` |
| placement, dealer | `JoinStageScheduler`, `SliceAssigner` |
| seat, sealed | `OutputPartition`, committed |
| lot | `FetchGroup` |
| ledger, slack | `ShuffleAccounting`, `RetryBudget` |
| keeper, heir | holder and recovery executor, in `RecoveryAffinity` |
| sifting, sieve | `OutOfCoreJoin`, `FingerprintFilter` |
| desk, site | `DriverRuntime` (on a gateway, `ServerContext`), `ExecutorRuntime` |
| pulse, roll call, witness | `Heartbeater`, `FailureDetector`, `HostProbe` |
| door | `AuthInterceptor` |
| stray, knock | a client with a half-open connection, `HalfOpenProbe` |
| draft, hold | `LoadTransaction`, `VersionPin` |

## A reader who had not seen the code

Given only the README and 30 class names drawn at random, one reader said what 26 of the classes do. Four of those answers were doubtful, so a strict count is 22.
That was before the classes for layered SQL were written.
