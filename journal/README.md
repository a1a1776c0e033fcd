# The journal

Why things are as they are. The bugs that are still open are the README's [known issues](../README.md#known-issues).

## Bugs

Each entry says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

- [The audit log missed parts of what was run, and queries that crashed a gateway during analysis](bug-audit-log-omissions.md)
- [Two equal queries with `BETWEEN` both ran in a night](bug-between-has-no-equal.md)
- [A wildcard character in a path multiplied a load's Parquet rows](bug-bracket-in-path-multiplies-rows.md)
- [A query that nobody had cancelled ended with "The query was cancelled."](bug-busy-executor-cancels-night.md)
- [A cancelled query that had been reduced kept its cores](bug-cancel-reduced.md)
- [`CancellationTest.whenAnotherStageOfTheQueryFails` timed out now and then](bug-cancellation-test-timed-out.md)
- [The shell called a saved load cancelled](bug-cancelled-load-is-published.md)
- [A query with to_date('yesterday') got a copy of another's result](bug-clock-query-is-copied.md)
- [A cold start could form a majority without the most advanced disk](bug-cold-start-leaves-out-the-best-disk.md)
- [One flipped bit in a layout's file changed the answer](bug-corrupt-layout-file.md)
- [A damaged bzip2 file was loaded in part](bug-damaged-bz2-loads-in-part.md)
- [One flipped bit in a Parquet footer of the embedded store invented rows](bug-damaged-footer-invents-rows.md)
- [Two kinds of damaged Parquet file were loaded](bug-damaged-parquet-is-loaded.md)
- [A filter on a date from 5 to 14 October 1582 skipped its rows](bug-date-filter-in-october-1582.md)
- [Text in a query or in its data decided an error's code, and halted a night](bug-error-text-halts-night.md)
- [EXPLAIN carried out the statement that it was to explain](bug-explain-carries-out-statement.md)
- [After a failover, a result held the files of two runs](bug-failover-mixes-two-runs.md)
- [A join that was left to Spark after an error failed if its condition read a shared choice](bug-fallback-misses-a-shared-choice.md)
- [Two files of a night were taken for one query](bug-file-names-collide.md)
- [Files of a folder were left out of a load in silence, or loaded many times](bug-files-left-out-of-a-folder.md)
- [A filter failed over a table with wide decimals](bug-filter-fails-over-decimal-arrays.md)
- [A join read rows that had been deleted from a Delta table](bug-filters-of-a-scan-are-skipped.md)
- [The command line gave up without asking a second time](bug-finder-gives-up-after-one-try.md)
- [A result that could not be written to standard output gave exit code 0](bug-full-stdout-exits-0.md)
- [One long query with emoji made a gateway refuse every query until it was restarted](bug-half-a-character-stops-a-gateway.md)
- [A join that only had to wait was refused with `DISK_FULL`](bug-half-written-tiles-count-twice.md)
- [The size of a cell's hash table overflowed at 2^29 keys](bug-hash-table-overflow.md)
- [On a secure cluster, anyone who reached HDFS could read every table, make an operator and delete loads](bug-hdfs-believes-strangers.md)
- [A few unfinished requests silenced a supervisor, and so made its machine look lost](bug-idle-connections-silence-a-supervisor.md)
- [A saved load ended with exit code 1 if its reply was damaged](bug-load-saved-but-exit-1.md)
- [A correlated LIMIT counted the rows of several outer rows together](bug-nested-correlated-limits.md)
- [A new master could kill the executor of a healthy worker](bug-new-master-kills-executors.md)
- [In a night, a floating sum did not equal its own maximum](bug-night-float-sum-differs-from-itself.md)
- [A night read the latest version although a setting named another](bug-night-ignores-version-setting.md)
- [In a night, OFFSET and first() read an ordered LIMIT in the order of a key](bug-night-offset-of-a-laid-out-limit.md)
- [In a night, `rand()` in a join's condition failed the query](bug-night-rand-in-a-join.md)
- [An analyst's file in a night ran with the rights of the operator who started the night](bug-night-runs-analysts-commands.md)
- [In a night, a comparison with a scalar subquery lost rows at a change of the clocks](bug-night-subquery-at-clock-change.md)
- [In a night, a subquery that Spark had copied made its arbitrary choice twice](bug-night-subquery-chooses-twice.md)
- [A resumed night swept away another command's draft, which was then published in part](bug-night-sweeps-live-draft.md)
- [A join lost rows if one column was two of its keys, under two names](bug-one-column-two-keys.md)
- [One full disk could drive every executor away](bug-one-full-disk-drives-executors-away.md)
- [One old disk could stop the cluster for good](bug-one-old-disk-stops-the-cluster.md)
- [With --pairwise, Spark's own wrong answers were published as complete](bug-pairwise-has-sparks-wrong-answers.md)
- [Parquet files in `column=value` folders were left out or given other values](bug-parquet-partition-folders.md)
- [Columns of Parquet files were lost or altered in a load](bug-parquet-values-altered.md)
- [Printing altered results](bug-printed-rows-altered.md)
- [A command could wait for ever after its query had ended](bug-progress-watcher-waits-for-ever.md)
- [`""` became NULL in a numeric CSV column, and a very large upload ran out of blocks](bug-quoted-empty-field-and-long-uploads.md)
- [A lost executor lost and repeated rows that were shuffled by a random value](bug-random-shuffle-loses-rows.md)
- [A join's RDD lost and repeated rows when it was repartitioned and an executor died](bug-rdd-repartition-after-a-loss.md)
- [A replaced token still worked on a call that had been opened before](bug-replaced-token-still-works.md)
- [A resumed night published one result inside another](bug-results-nest.md)
- [A resumed night kept the results of another store, time zone or setting](bug-resumed-night-keeps-foreign-results.md)
- [An analyst could run shell commands on the executors through an argument of `rings`](bug-rings-window-runs-commands.md)
- [A sample of a join, or any other choice over one, differed between its readers](bug-sample-of-a-join-read-twice.md)
- [Computing a choice over a join once made good queries fail, or left them to Spark](bug-shared-choices-break-good-queries.md)
- [After a failover the shell restored a view's earlier path](bug-shell-failover-restores-old-view.md)
- [The shell skipped statements with exit code 0, and ran some that were commented out](bug-shell-splits-scripts-wrongly.md)
- [A condition with a subnormal factor filtered rows that it passes](bug-tiny-factor-becomes-a-range.md)
- [A path with `..` after a link loaded another file](bug-two-dots-after-a-link.md)
- [Two views of one folder, listed at different times, were joined as one source](bug-two-listings-of-one-folder.md)
- [Two nights that began together at one URL read two versions](bug-two-nights-share-one-folder.md)
- [A load that uploads chose other files than one that reads in place](bug-upload-chooses-other-files.md)
- [An upload was swept away half-way, and the rest of it was acknowledged](bug-upload-swept-half-way.md)
- [A pinned session read the latest version through a temporary view or a SQL function](bug-view-ignores-the-pin.md)
- [Survivors that could never be fetched were computed again without end](bug-wide-survivors-loop.md)

## Design decisions, measurements and checks

- [Batches, the order of the loops, and sums](batches.md)
- [Bounds, however they are spelled](bounds.md)
- [What a reduced query promises before its first pass](ceilings.md)
- [The check of the first fixes after the audit](check-of-the-first-fixes.md)
- [Keys that collide](colliding-keys.md)
- [Computed inputs as temporary tables](computed-tables.md)
- [Other people's tests](conformance.md)
- [What a night's query costs apart from its join](cost-of-a-query.md)
- [CSV: exact values, and the number of the bad line](csv.md)
- [Equal queries run once](equal-queries.md)
- [What the estimate means for a query of several blocks](estimates-of-several-blocks.md)
- [One round for many queries](families.md)
- [Checking the promises from outside](faults.md)
- [Fewer rows: what each means saves](fewer-rows.md)
- [What many VMs showed that one machine had not](first-run-at-scale.md)
- [Testing the join from outside](fuzzing.md)
- [Does a gateway leak?](gateway-memory.md)
- [Letting 400 analysts into one Spark driver](guarding-connect.md)
- [Fuzzing what we parse](hostile-bytes.md)
- [Joins that left cores idle](idle-cores.md)
- [Leaving rows where they lie](in-place.md)
- [The local join](kernel.md)
- [The last check](last-check.md)
- [The launcher: builds that never change, and an archive of the libraries only](launcher.md)
- [Layered SQL](layered-sql.md)
- [Layout at load: the encoding pays, and sorting does not](layout.md)
- [Load versions: one rename, and nothing else, publishes](load-versions.md)
- [What a night pays for losing its gateway](losing-a-gateway.md)
- [Where the join meets Spark's optimiser](meeting-spark.md)
- [Where the heap went](memory.md)
- [Moving executors between gateways](moving-executors.md)
- [Plain names](names.md)
- [In which order a night runs its queries](night-order.md)
- [The night runner: a thin client that trusts only published folders](night-runner.md)
- [What a night's queries share](night-sharing.md)
- [Cliffs in the local join](no-cliffs.md)
- [What one lost machine may cost](one-lost-machine.md)
- [One version for a request, and for a session that moves](one-version-per-request.md)
- [Ordering the passes](ordering-the-passes.md)
- [Placement under a simulated host](placement-simulation.md)
- [Placement that is ours](placement.md)
- [Cancelling a query, and freeing and bounding its scratch space](query-scopes.md)
- [Reduce, then join](reduce-then-join.md)
- [The night's page: data in a file that draws itself](report-page.md)
- [Requests that the stock client sends twice](requests-sent-twice.md)
- [A machine that returns with an empty or an old disk](returning-machines.md)
- [The work that was set aside](set-aside.md)
- [The search for shares](share-search.md)
- [One cube for several queries: measured, and not built](sharing-a-cube.md)
- [Cells that do not fit](sifting.md)
- [Not waiting for a silent machine](silent-machines.md)
- [Skew: weighted slots and split blocks, against SharesSkew](skew.md)
- [Everything through CALL](sql-surface.md)
- [Gateways that stall, crash, or never start](stalls-and-crashes.md)
- [Standing on Spark](standing-on-spark.md)
- [Storing the layout](storing-the-layout.md)
- [Telling a client that its connection is gone](stray-clients.md)
- [Keeping the daemons alive, and quick to notice silence](supervising.md)
- [The tile shuffle, and an estimate that is exact](tile-shuffle.md)
