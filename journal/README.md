# The journal

Why things are as they are. The bugs that are still open are the [known issues](../README.md#known-issues).

## Bugs

Each entry says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

- [A cancelled task left a spill on the disk for good](bug-abandoned-spills.md)
- [`accept-loss` gave up the only image of the file tree](bug-accept-loss-gives-up-the-only-image.md)
- [An accepted loss brings back files without their data](bug-accepted-loss-revives-empty-files.md)
- [After `accept-loss` the NameNode could stay in safe mode for ever](bug-accepted-loss-stays-in-safe-mode.md)
- [A machine that was cut off used up the retry budget with other executors' outputs](bug-accusation-with-small-cells.md)
- [A detached night of `admin` outlived the replacement of its token](bug-admins-night-outlives-its-token.md)
- [A column that is named like another's field failed its load without a reason](bug-ambiguous-column-is-plain-failure.md)
- [An analyst could fill the store, and so stop the day's load](bug-analyst-fills-store.md)
- [Two queries of one analyst could hold both layouts, so that the night ran unreduced](bug-analyst-holds-both-layouts.md)
- [Operators could not reach the tables of an analyst named public](bug-analyst-named-public.md)
- [An analyst's long tasks could keep a night from running at all](bug-analyst-starves-night.md)
- [Two analysts' tasks declined each other's slots for eight minutes](bug-analysts-swap-no-slots.md)
- [An append stored the account 0042 as 42](bug-append-drops-leading-zeros.md)
- [`UPDATE ... SET m = coalesce(m, r)` was refused](bug-assigned-choice-refused.md)
- [A loss of power could erase the record of queries that ran](bug-audit-log-not-synced.md)
- [The audit log missed parts of what was run, and queries that crashed a gateway during analysis](bug-audit-log-omissions.md)
- [`backup` copied damage, and `restore` reported a restore that it had not made](bug-backup-and-restore-pass-over-damage.md)
- [A backup that Hadoop's tools had made could not be opened](bug-backup-by-hadoops-tools.md)
- [A bad value in SET blocked the session](bug-bad-setting-blocks-session.md)
- [A barrier stage cannot read a join's RDD](bug-barrier-over-join-fails.md)
- [Two equal queries with `BETWEEN` both ran in a night](bug-between-has-no-equal.md)
- [`reverse` read a BINARY as text](bug-binary-reversed-as-text.md)
- [A cell's blocks were joined while another task read them](bug-blocks-joined-under-a-reader.md)
- [A query failed because executors came to its gateway](bug-bound-for-a-part-of-the-cluster.md)
- [The bounds on computed values refused or broke queries that Spark answers](bug-bounds-refuse-ordinary-queries.md)
- [A wildcard character in a path multiplied a load's Parquet rows](bug-bracket-in-path-multiplies-rows.md)
- [`network_bytes` counted a broadcast before compression](bug-broadcast-bytes-uncompressed.md)
- [A join in place never ended after executors had arrived](bug-broadcast-tasks-decline-for-ever.md)
- [The rows of a layout's building that broke off were in no count](bug-broken-building-not-counted.md)
- [A broken fetch from a small mapper was paid from a budget that had no reserve for it](bug-broken-fetch.md)
- [A broken layout was reported only once](bug-broken-layout-reported-once.md)
- [A query that nobody had cancelled ended with "The query was cancelled."](bug-busy-executor-cancels-night.md)
- [A cached DataFrame mixed two choices after two executors were lost](bug-cache-mixes-two-choices.md)
- [One session's cache gave others the rows of a removed result](bug-cache-outlives-result.md)
- [A cached DataFrame with a draw over a join of files was computed again if a query used it twice](bug-cached-draw-drawn-again.md)
- [A cached table made new queries fail after a load](bug-cached-table-keeps-old-columns.md)
- [A view of cached files kept its old rows after its session wrote to the folder](bug-cached-view-misses-own-write.md)
- [A cancelled query that had been reduced kept its cores](bug-cancel-reduced.md)
- [`CancellationTest.whenAnotherStageOfTheQueryFails` timed out now and then](bug-cancellation-test-timed-out.md)
- [A query that was cancelled while its rows were counted was told an estimate of 10^15](bug-cancelled-count-tells-estimate.md)
- [The shell called a saved load cancelled](bug-cancelled-load-is-published.md)
- [A cancelled task cost an executor its shards](bug-cancelled-task-abandons-runtime.md)
- [A cancelled task kept its core](bug-cancelled-task-keeps-its-core.md)
- [A Cartesian product fetched more rows than its estimate, and reported few of them](bug-cartesian-product-outside-estimate.md)
- [A filter on a local time lost rows where the clocks change](bug-cast-time-compared-uncast.md)
- [A single cell joined on the wrong column of a window](bug-cell-reads-wrong-column.md)
- [One loss could exhaust a single cell whose second fetch was still under way](bug-cell-started-beside-its-fetch.md)
- [The command line refused `WITH ... INSERT`](bug-change-after-with-refused.md)
- [A DELETE or UPDATE shuffles two or three times its first estimate](bug-change-outgrows-first-estimate.md)
- [Two lost executors mixed two versions of a shuffle](bug-changed-map-output-overlooked.md)
- [A join lost rows if a Java function gave another key each time](bug-changing-function-is-believed.md)
- [Two changing queries could be taken for equal](bug-changing-queries-taken-for-equal.md)
- [A night's check ran a job that nothing could stop](bug-check-runs-a-job.md)
- [The fault checker excused what the promises do not](bug-checker-excused-too-much.md)
- [A query with to_date('yesterday') got a copy of another's result](bug-clock-query-is-copied.md)
- [A closed peer endpoint still answered](bug-closed-peer-still-answers.md)
- [`cluster up` hid the loads of the embedded store](bug-cluster-up-hides-embedded-store.md)
- [Two coordinators started without the third's acknowledged loads](bug-cold-start-forgets-loads.md)
- [A cold start could form a majority without the most advanced disk](bug-cold-start-leaves-out-the-best-disk.md)
- [A colon in a result's name failed its query at a URL](bug-colon-in-result-name.md)
- [A comment became a part of a variable](bug-comment-becomes-part-of-variable.md)
- [A comment before `SINCE VERSION` or `EXPLAIN ANALYZE` was a syntax error](bug-comment-hides-our-clauses.md)
- [The common type of a long decimal dropped digits](bug-common-type-drops-digits.md)
- [A column between two joins was computed before the subquery that guards it](bug-computed-before-its-guard.md)
- [A table with a computed name could declare CHAR and VARCHAR columns](bug-computed-name-allows-char.md)
- [A change to a table with a computed name was forbidden](bug-computed-name-is-forbidden.md)
- [One large constant crashed a gateway](bug-constant-crashes-gateway.md)
- [A constant was taken for the key of a grouping](bug-constant-taken-for-a-key.md)
- [A constant that came through an equality escaped the bounds](bug-constant-through-an-equality.md)
- [Two kinds of constant escaped the bounds, and crashed a gateway](bug-constants-escape-the-bounds.md)
- [With `TERM=dumb`, Ctrl-C closed the shell's session](bug-control-c-closes-dumb-shell.md)
- [A node did not notice that the cluster file had changed the coordinators](bug-coordinators-change-unnoticed.md)
- [A correlated LIMIT lost its correlation or its order, depending on how its condition was spelled](bug-correlated-limit-judged-before-simplifying.md)
- [Five forms of correlated subquery ended in INTERNAL_ERROR](bug-correlated-subqueries-fail-internally.md)
- [One flipped bit in a layout's file changed the answer](bug-corrupt-layout-file.md)
- [The counts for a bound could outlast the query by hours](bug-counting-never-ends.md)
- [The counts for an estimate made long texts for rows that a join drops](bug-counting-repeats-text.md)
- [`CREATE` dropped lengths and a default collation in silence](bug-create-drops-lengths-and-collation.md)
- [A table in `spark_catalog` was confirmed, and gone at the next command](bug-created-table-vanishes.md)
- [Appends merged folders, and stored amounts as text](bug-csv-appends-change-values.md)
- [A bank's preamble was refused for its balance](bug-csv-balance-in-preamble-refused.md)
- [`28-01-26` and `9.` became text](bug-csv-dashed-dates-and-bare-points.md)
- [Amounts with a dash and short dates became text](bug-csv-dashes-and-short-dates.md)
- [A doubled carriage return added NULL rows](bug-csv-doubled-carriage-return.md)
- [The first rows of a CSV file were taken for its title or its header](bug-csv-first-rows-lost.md)
- [The CSV loader's guesses changed or dropped real rows](bug-csv-guesses-change-rows.md)
- [A row of identifiers, and a table of dates, were left out](bug-csv-identifiers-and-dated-rows-lost.md)
- [The margin of a pandas pivot table loaded as a row](bug-csv-margins-loaded-as-rows.md)
- [Ordinary CSV files were misread in silence](bug-csv-misread-in-silence.md)
- [Three refusals named options that did not work](bug-csv-named-options-failed.md)
- [One file's notation changed another's amounts and dates](bug-csv-notation-crosses-files.md)
- [Plain CSV files were refused](bug-csv-plain-files-refused.md)
- [Two stray quotes swallowed the rows between them](bug-csv-quotes-misread.md)
- [Round totals and rows of means loaded as rows](bug-csv-round-totals-and-means.md)
- [R's row names shifted every column](bug-csv-row-names-shifted-columns.md)
- [A database shell's lines became rows, and more amounts and dates became text](bug-csv-shell-output-and-spellings.md)
- [The option that a refusal named dropped payments](bug-csv-skip-drops-payments.md)
- [Totals on top, above a footnote or in another language loaded as rows](bug-csv-totals-elsewhere-loaded.md)
- [Totals were loaded as rows, and rows were dropped as totals](bug-csv-totals-loaded-or-rows-dropped.md)
- [Totals without a label loaded as rows](bug-csv-unlabelled-totals-loaded.md)
- [Ordinary days were refused, and absurd files were not](bug-csv-untrue-refusals-and-no-limits.md)
- [Amounts and dates still became text](bug-csv-values-still-become-text.md)
- [12:00 BST was saved ten hours early](bug-csv-zone-names-shift-times.md)
- [Functions read beyond a cut character](bug-cut-characters.md)
- [One cut link holds a join for as long as the cut lasts](bug-cut-link-holds-query.md)
- [A gateway that was cut off from the cluster kept its clients waiting, and said that it was ready](bug-cut-off-gateway.md)
- [A report of damage was lost if no NameNode led](bug-damage-reported-while-nobody-leads.md)
- [A damaged bzip2 file was loaded in part](bug-damaged-bz2-loads-in-part.md)
- [A disk that damaged a cell's files gave the code `FAILED`](bug-damaged-cell-is-plain-failure.md)
- [With three storage machines, a damaged copy was never mended](bug-damaged-copy-never-mended.md)
- [One flipped bit in a Parquet footer of the embedded store invented rows](bug-damaged-footer-invents-rows.md)
- [Two kinds of damaged Parquet file were loaded](bug-damaged-parquet-is-loaded.md)
- [A load did not name a damaged Parquet file](bug-damaged-parquet-is-not-named.md)
- [Damage to Spark's own scratch files gave wrong answers](bug-damaged-scratch-files.md)
- [A damaged index of a shuffle lost rows, and a short spill stopped a query for good](bug-damaged-shuffle-index.md)
- [A field's name, a field's comment or a variant could become an operator's SQL](bug-data-became-sql.md)
- [A filter on a date skipped rows in some machines' time zones](bug-date-filter-depends-on-zone.md)
- [A filter on a date from 5 to 14 October 1582 skipped its rows](bug-date-filter-in-october-1582.md)
- [A date parameter in October 1582 changed](bug-date-parameter-changes.md)
- [A gateway that died in a backup left its copy for ever](bug-dead-backup-leaves-its-copy.md)
- [A query whose retry budget was spent started tasks for ever](bug-declined-tasks-spin.md)
- [An analyst's DELETEs could use up the store's reserve](bug-deletes-use-up-the-reserve.md)
- [A night kept the result of another version of a Delta table](bug-delta-version-not-compared.md)
- [A deposed NameNode answered reads, and `expire` deleted an acknowledged load](bug-deposed-namenode-answers-reads.md)
- [A deposed NameNode had every copy of an acknowledged load deleted](bug-deposed-namenode-deletes-blocks.md)
- [A deposed NameNode in safe mode told a stale latest version](bug-deposed-namenode-in-safe-mode.md)
- [An array that was computed from a `sequence` had no bound](bug-derived-array-has-no-bound.md)
- [A DISTINCT over more than 2^63 tuples failed with an overflow](bug-distinct-over-too-many-tuples.md)
- [A table with the columns sira and sıra could not be read](bug-dotless-i-columns.md)
- [`cluster down` failed although every process had gone](bug-down-waits-for-a-stranger.md)
- [A drained machine kept a damaged copy from being replaced](bug-drained-machine-blocks-repair.md)
- [Removing drained workers left blocks with one copy](bug-drained-machines-count-again.md)
- [An early block, or a join under an RDD's `coalesce`, could exhaust its retry budget](bug-early-block-exhausted.md)
- [A stock client's single cell could be fetched any number of times](bug-early-planned-cell-unbounded.md)
- [A change of the file tree could be acknowledged before it was journalled](bug-edit-acknowledged-unjournalled.md)
- [An empty fractional RANGE frame dropped the peers of a NULL key](bug-empty-frame-drops-null-peers.md)
- [A pad with an empty filler was refused as too large](bug-empty-pad-refused.md)
- [One session's artifact failed the queries of all](bug-ended-sessions-artifact-fails-all.md)
- [Text in a query or in its data decided an error's code, and halted a night](bug-error-text-halts-night.md)
- [Some errors in a group that a join drops were not left to Spark](bug-errors-without-a-class.md)
- [A query moved its rows although no client had taken its estimate](bug-estimate-told-to-nobody.md)
- [A join over EXCEPT ALL was told a bound of 10^15](bug-except-all-has-no-bound.md)
- [EXPLAIN ANALYZE with a parameter was a syntax error](bug-explain-analyze-lacks-parameters.md)
- [EXPLAIN carried out the statement that it was to explain](bug-explain-carries-out-statement.md)
- [`explain` left out the blocks that run as probes](bug-explain-omits-probed-blocks.md)
- [A failed overwrite of a static partition lost its previous rows](bug-failed-overwrite-loses-partition.md)
- [A pass that met an error in a key fetched its input again and again, in no count](bug-failed-pass-fetches-again.md)
- [After a failover, a half-written copy was never replaced](bug-failover-forgets-a-copy.md)
- [After a failover, a result held the files of two runs](bug-failover-mixes-two-runs.md)
- [A join that was left to Spark after an error failed if its condition read a shared choice](bug-fallback-misses-a-shared-choice.md)
- [A join that was left to Spark after an error met that error again in a night](bug-fallback-was-reduced.md)
- [Two files of a night were taken for one query](bug-file-names-collide.md)
- [Files of a folder were left out of a load in silence, or loaded many times](bug-files-left-out-of-a-folder.md)
- [An aggregate failed on a row that its FILTER drops](bug-filter-does-not-guard-aggregate.md)
- [A filter failed over a table with wide decimals](bug-filter-fails-over-decimal-arrays.md)
- [A filter took rows out of a collated partition](bug-filter-splits-collated-partition.md)
- [A FILTER with a subquery did not guard its aggregate](bug-filter-with-subquery-does-not-guard.md)
- [Under a covering query, a scan reported too few filtered rows](bug-filtered-rows-under-a-cover.md)
- [A join read rows that had been deleted from a Delta table](bug-filters-of-a-scan-are-skipped.md)
- [The command line gave up without asking a second time](bug-finder-gives-up-after-one-try.md)
- [A query's first estimate covered only some of its joins](bug-first-estimate.md)
- [Wrong answers that later releases of Spark have fixed](bug-fixed-in-later-sparks.md)
- [93 queries waited for ever for covering queries that nobody ran](bug-followed-cover-never-ends.md)
- [On another site's HDFS, a deposed NameNode hid loads and input](bug-foreign-hdfs-deposed-namenode.md)
- [`expire` deleted versions that it was told to keep](bug-fraction-cut-to-whole-number.md)
- [A fraction was rounded to fit a wide decimal](bug-fraction-rounded-to-wide-decimal.md)
- [1.4 found the key 1 in a map and in a PIVOT](bug-fraction-takes-keys-type.md)
- [A frozen NameNode was replaced after 30 s, and not after 10 to 15](bug-frozen-namenode-replaced-late.md)
- [One coordinator that could not start kept the cluster down](bug-full-disk-blocks-cold-start.md)
- [A disk that had been full left a NameNode without images](bug-full-disk-leaves-namenode-without-images.md)
- [A result that could not be written to standard output gave exit code 0](bug-full-stdout-exits-0.md)
- [On another site's HDFS, a gateway accepted a revoked token and missed results](bug-gateway-reads-at-deposed-namenode.md)
- [A coordinator that was given up while it ran replaced the survivors' log](bug-given-up-coordinator-keeps-running.md)
- [A coordinator that had been given up stopped the cluster when it returned](bug-given-up-coordinator-returns.md)
- [Giving up an old manifest broke a live table's statements](bug-given-up-old-manifest.md)
- [A later block's grid outgrew its query's bound](bug-grid-outgrows-bound.md)
- [A grouping key was rounded by another key's cast](bug-grouping-key-takes-anothers-cast.md)
- [A night computed a column for groups that an outer join drops](bug-groups-of-survivors-computed-early.md)
- [One long query with emoji made a gateway refuse every query until it was restarted](bug-half-a-character-stops-a-gateway.md)
- [Half a line of the audit log spoilt the next](bug-half-an-audit-line.md)
- [With three storage machines, a half-written copy was never replaced](bug-half-written-copy-never-replaced.md)
- [A join that only had to wait was refused with `DISK_FULL`](bug-half-written-tiles-count-twice.md)
- [The size of a cell's hash table overflowed at 2^29 keys](bug-hash-table-overflow.md)
- [On a secure cluster, anyone who reached HDFS could read every table, make an operator and delete loads](bug-hdfs-believes-strangers.md)
- [A secure cluster's HDFS sent its passwords, and all rows, in the clear](bug-hdfs-password-in-the-clear.md)
- [A heap that had room could be reported as full](bug-heap-with-room-looks-full.md)
- [`--help` gave exit code 4 only to loads and changes](bug-help-narrows-exit-code-4.md)
- [A load of `{a,_b}.csv` left `_b.csv` out](bug-hidden-name-in-braces.md)
- [A load of `[_a]*` or `{a,\_b}` left `_b` out](bug-hidden-name-in-brackets.md)
- [A resumed night lost the pin of an Iceberg table that is read by its path](bug-iceberg-path-loses-pin.md)
- [A NULL index read the last element through IDENTIFIER](bug-identifier-call-reads-last-element.md)
- [A few unfinished requests silenced a supervisor, and so made its machine look lost](bug-idle-connections-silence-a-supervisor.md)
- [IN (subquery) was false where it should be NULL](bug-in-subquery-loses-null.md)
- [A night did not pin an incremental read of Iceberg](bug-incremental-read-not-pinned.md)
- [One flipped bit in an input's footer loaded the wrong number of rows](bug-input-footer-miscounts-rows.md)
- [A secure cluster's own traffic was not encrypted](bug-internal-traffic-in-the-clear.md)
- [JDBC's `executeUpdate` throws after its change is saved](bug-jdbc-update-throws-after-saving.md)
- [A join listed no input files](bug-join-lists-no-input-files.md)
- [A program could not read a join's RDD twice](bug-join-read-twice.md)
- [A large join waited for ever for its own query's EXISTS or LIMIT](bug-join-waits-for-own-limit.md)
- [JDBC could not read `SELECT a.id, b.id`](bug-jvm-client-refuses-repeated-names.md)
- [A worker that lost a kept cell's file failed the query](bug-kept-cell-unreadable.md)
- [A join whose key read two earlier tables became a Cartesian product](bug-key-from-two-tables.md)
- [A killed night went on saying that it ran](bug-killed-night-says-running.md)
- [With Kryo, every query failed](bug-kryo-fails-every-query.md)
- [One large partition filled a gateway's heap before it was counted](bug-large-partition-fills-gateway.md)
- [Iceberg's readers misread old rows after a decimal's scale had grown](bug-larger-scale-misread-by-iceberg.md)
- [A healthy gateway was killed a minute after a cut had healed](bug-late-disconnection-kills-successor.md)
- [`toLocalIterator` and a cached RDD mixed two choices after two executors were lost](bug-later-job-mixes-two-choices.md)
- [A lost layout was built again for a query that had been told nothing of it](bug-layout-outside-estimate.md)
- [Nobody replaced a frozen gateway while the leading master's supervisor was frozen](bug-leading-master-without-supervisor.md)
- [`least` and `greatest` ordered numeric parameters as text](bug-least-orders-parameters-as-text.md)
- [The check of the ledger measured while an executor was joining](bug-ledger-test-met-a-late-executor.md)
- [Changing a limit at one gateway brought back a token that was revoked at another](bug-limit-revives-a-token.md)
- [A database that changed between two readings lost a join's rows](bug-live-source-read-twice.md)
- [After a backup was restored, a load was acknowledged and saved nothing](bug-load-after-a-restore.md)
- [Gateways took loads before the embedded store was copied](bug-load-during-takeover.md)
- [A saved load ended with exit code 1 if its reply was damaged](bug-load-saved-but-exit-1.md)
- [The check of local rows refused honest slices, and passed offsets that run backwards](bug-local-rows-misjudged.md)
- [An analyst's local rows could read or crash a gateway's memory](bug-local-rows-read-memory.md)
- [Spark rounds or loses long decimals as it negates or casts them](bug-long-decimals-rounded.md)
- [A long error reset a stock client's stream](bug-long-error-looks-like-lost-gateway.md)
- [A status request of more than 4 KiB got no answer](bug-long-status-request-dropped.md)
- [Survivors were fetched outside any budget](bug-looked-up-rows-pass-estimate.md)
- [Two ways in which an input raised an error on a row that an earlier join drops](bug-lookup-raises-on-a-dropped-row.md)
- [`cluster accept-loss` succeeded although a survivor was not waiting yet](bug-loss-accepted-too-early.md)
- [One executor took more rows than the retry budget could replace](bug-loss-after-a-long-wait.md)
- [`cluster accept-loss` succeeded although the cluster went on waiting](bug-loss-half-accepted.md)
- [A store that was copied without its dot files answered wrongly after damage](bug-lost-checksum-files.md)
- [The loss of every copy of stored rows had no error code](bug-lost-copies-have-no-code.md)
- [A lost data file gave FAILED and not CORRUPT_STORE](bug-lost-data-file-has-no-code.md)
- [An expired version's lost manifest stopped loads and backups for good](bug-lost-expired-manifest-stops-loads.md)
- [A lost manifest was taken for the end of the history](bug-lost-manifest.md)
- [A change of master during a release stranded executors, and queries hung](bug-lost-release-strands-executors.md)
- [A machine that was lost twice could exhaust the retry budget](bug-machine-lost-twice.md)
- [A comparison with text that is not UTF-8 missed its rows](bug-malformed-literal-skips-rows.md)
- [A malformed VARIANT ended a gateway, or spoilt a table's file](bug-malformed-variant.md)
- [A table of 124,000 files took no more rows](bug-many-files-refused.md)
- [`map_contains_key` and `stack` dropped digits](bug-map-key-and-stack-drop-digits.md)
- [A join's RDD had no reserve after a typed `map`](bug-mapped-rdd-lacks-reserve.md)
- [An error in measuring a small input stopped a good query](bug-measuring-stops-the-query.md)
- [Three things grew with the data outside any budget](bug-memory-that-nobody-reserved.md)
- [A MERGE dropped the column that it was told to add](bug-merge-evolution-ignored.md)
- [The migration recorded a damaged copy's checksum for good](bug-migration-trusts-one-copy.md)
- [A division by zero was reported as `SLACK_EXHAUSTED`](bug-mistake-reported-as-slack.md)
- [No NameNode led again after their port was changed](bug-moved-namenode-never-leads.md)
- [A table's name could not have the time in it](bug-name-with-the-time-in-it.md)
- [A correlated LIMIT counted the rows of several outer rows together](bug-nested-correlated-limits.md)
- [An outer join on a range lost and doubled rows, without a fault](bug-nested-loop-chooses-twice.md)
- [A nested loop's second reading was in neither the estimate nor the report](bug-nested-loop-outside-estimate.md)
- [An acknowledged NULL inside a struct became 0](bug-nested-not-null.md)
- [A correlated subquery confused spellings within nested values](bug-nested-outer-spellings.md)
- [A new master could kill the executor of a healthy worker](bug-new-master-kills-executors.md)
- [In a night, a floating sum did not equal its own maximum](bug-night-float-sum-differs-from-itself.md)
- [A restart ended an analyst's detached night with `BAD_CREDENTIALS`](bug-night-given-up-before-users-are-read.md)
- [A night gave up while the gateway was busy with the night's own queries](bug-night-gives-up-behind-own-queries.md)
- [A single task's hash join ran out of memory, and raised errors on rows that it dropped](bug-night-hash-join-out-of-memory.md)
- [A night passed over an analyst's link that led nowhere](bug-night-ignored-a-broken-link.md)
- [A night read the latest version although a setting named another](bug-night-ignores-version-setting.md)
- [A night kept results of other settings and definitions](bug-night-keeps-results-of-other-definitions.md)
- [A night kept a result after the environment had changed](bug-night-misses-nested-variable.md)
- [A night's file could use hints, which its author cannot](bug-night-obeyed-hints.md)
- [In a night, OFFSET and first() read an ordered LIMIT in the order of a key](bug-night-offset-of-a-laid-out-limit.md)
- [Cells and layouts left Spark no memory](bug-night-out-of-heap.md)
- [In a night, `rand()` in a join's condition failed the query](bug-night-rand-in-a-join.md)
- [A resumed night refused the result of an unchanged DataFrame](bug-night-refuses-equal-dataframe.md)
- [An analyst's file in a night ran with the rights of the operator who started the night](bug-night-runs-analysts-commands.md)
- [In a night, a comparison with a scalar subquery lost rows at a change of the clocks](bug-night-subquery-at-clock-change.md)
- [In a night, a subquery that Spark had copied made its arbitrary choice twice](bug-night-subquery-chooses-twice.md)
- [A resumed night swept away another command's draft, which was then published in part](bug-night-sweeps-live-draft.md)
- [A night's pin on its version lapsed after a day](bug-nights-pin-lapses.md)
- [A layout could be too large to build again after one loss](bug-no-room-to-rebuild.md)
- [Without ANSI mode, NULL IN an empty list was sometimes NULL](bug-null-in-empty-list.md)
- [A NULL index read an array's last element](bug-null-index-reads-last-element.md)
- [An old backup that was restored under a running process gained no checksums](bug-old-backup-never-sealed.md)
- [A flipped bit in the statistics of a file without checksums lost rows](bug-old-statistics-skip-rows.md)
- [A join lost rows if one column was two of its keys, under two names](bug-one-column-two-keys.md)
- [Rows that cannot be computed again kept one copy beside a living peer](bug-one-copy-beside-a-living-peer.md)
- [One full disk could drive every executor away](bug-one-full-disk-drives-executors-away.md)
- [A lost executor mixed two attempts at one group's list or choice](bug-one-group-mixes-two-attempts.md)
- [The loss of the mapper of one large split exhausted the retry budget](bug-one-large-split.md)
- [One lost executor failed a join that reads other joins](bug-one-loss-under-nested-joins.md)
- [One old disk could stop the cluster for good](bug-one-old-disk-stops-the-cluster.md)
- [One query killed every executor in turn](bug-one-query-kills-every-executor.md)
- [A file that a dead writer left open blocked a drain](bug-open-file-blocks-drain.md)
- [An open shell loaded into a store that the new cluster never read](bug-open-shell-loads-beside-cluster.md)
- [A test's oracle failed if one stage ended before another](bug-oracle-depends-on-stage-order.md)
- [An ordered `listagg` failed beside two DISTINCT counts, and in a PIVOT](bug-ordered-listagg-fails.md)
- [A night that ran out of memory said that it was interrupted](bug-out-of-memory-says-interrupted.md)
- [An overwrite deleted part of a confirmed append, and two overwrites could leave nothing](bug-overwrite-deletes-later-write.md)
- [A site's own Spark lacked the fixes of parameters and variables](bug-own-spark-lacks-parser-fixes.md)
- [Padding kept a request out of the audit log](bug-padded-request.md)
- [Spark's pages took up to twice the heap that it counted](bug-pages-take-more-than-counted.md)
- [With --pairwise, Spark's own wrong answers were published as complete](bug-pairwise-has-sparks-wrong-answers.md)
- [A `--param` met DECIMAL and FLOAT columns as a DOUBLE](bug-parameter-meets-number-as-double.md)
- [A parameter's text was read as a variable](bug-parameter-read-as-variable.md)
- [`amount * :rate` broke a recursive WITH and `stack`](bug-parameter-result-breaks-recursion.md)
- [An append of Parquet files merged two folders](bug-parquet-append-merged-folders.md)
- [Durations in different units were mixed in one column](bug-parquet-durations-mix-units.md)
- [A damaged page header changed a load's values](bug-parquet-page-header.md)
- [Parquet files in `column=value` folders were left out or given other values](bug-parquet-partition-folders.md)
- [Columns of Parquet files were lost or altered in a load](bug-parquet-values-altered.md)
- [The test of the planning limit failed on a fast machine](bug-parsing-test-finishes-in-time.md)
- [A negative parameter started a comment, and a timestamp moved by an hour](bug-pasted-parameter-changed-meaning.md)
- [Stored rows waited for a peer that had gone](bug-peer-that-has-gone.md)
- [After a restore, an old pin made `expire` fail](bug-pin-outlives-a-restore.md)
- [A pinned session could publish a rollback](bug-pinned-session-rolls-back.md)
- [Three pins gave other rows than Spark reads](bug-pins-of-other-rows.md)
- [A query on standard input was altered if it was not UTF-8](bug-piped-query-is-altered.md)
- [PIVOT ignored collations, and counted an empty cell as NULL](bug-pivot-cells.md)
- [A PIVOT over `session_window` gave overlapping sessions](bug-pivot-splits-sessions.md)
- [A view of a pivot had one version's columns and another's rows](bug-pivot-view-mixes-versions.md)
- [The audit log gave a plain query's error in the data as FAILED](bug-plain-error-audited-as-failed.md)
- [A plain query's refusal had the wrong code, or was audited as complete](bug-plain-query-hides-its-refusal.md)
- [One analyst could keep many of a gateway's threads planning](bug-planning-takes-no-turn.md)
- [Five or more positional parameters got each other's values](bug-positional-parameters-mixed-up.md)
- [Printing altered results](bug-printed-rows-altered.md)
- [A command could wait for ever after its query had ended](bug-progress-watcher-waits-for-ever.md)
- [The guard against a deadlock of the Python tests had no effect](bug-python-tests-deadlock.md)
- [Loads, statements and the kernel's kills escaped the quarantine](bug-quarantine-has-gaps.md)
- [`""` became NULL in a numeric CSV column, and a very large upload ran out of blocks](bug-quoted-empty-field-and-long-uploads.md)
- [A lost executor lost and repeated rows that were shuffled by a random value](bug-random-shuffle-loses-rows.md)
- [The parts of an RDD's `randomSplit` overlapped after a LIMIT's rows were lost](bug-random-split-after-a-loss.md)
- [A remote `randomSplit` of a join lost and repeated rows beside `TIMESTAMP 'now'`](bug-random-split-of-a-parsed-clock.md)
- [`randomSplit` of a join lost and repeated rows beside a column that changes](bug-random-split-of-changing-values.md)
- [`randomSplit` of a join's groups lost and repeated rows](bug-random-split-of-groups.md)
- [`randomSplit` of a join lost and repeated rows that differed only in a map](bug-random-split-of-maps.md)
- [`randomSplit` of a join lost and repeated rows if one split dropped a map](bug-random-split-of-pruned-maps.md)
- [The parts of `randomSplit` overlapped under a LIMIT, and above a stored join](bug-random-split-under-a-limit.md)
- [A random text was computed twice for one comparison](bug-random-text-computed-twice.md)
- [A WITH with rand() lost columns that were still read](bug-random-with-loses-columns.md)
- [A frame of months or days had the wrong rows](bug-range-frame-never-moves-back.md)
- [A RANGE offset was rounded to the type of the key](bug-range-offset-rounded.md)
- [A RANGE offset lost its unit, or was added as a FLOAT](bug-range-offset-takes-keys-type.md)
- [The parts of `randomSplit` over a join's RDD could overlap](bug-rdd-random-split-overlaps.md)
- [A join's RDD lost and repeated rows when it was repartitioned and an executor died](bug-rdd-repartition-after-a-loss.md)
- [A user who may write nowhere missed input while two NameNodes claimed to lead](bug-read-only-user-misses-input.md)
- [Two readers of a join's RDD lost its rows, or waited for each other](bug-readers-wait-for-each-other.md)
- [A client could not go on reading after a broken connection](bug-reattached-client-loses-its-place.md)
- [A block that was closed by a recovery did not survive a loss of power](bug-recovered-close-is-not-synced.md)
- [On another site's HDFS, a block that a recovery closed was not synced](bug-recovered-close-on-another-hdfs.md)
- [One lost executor repeated and lost rows above a recursion or `aes_encrypt`](bug-recursion-and-encryption-lose-rows.md)
- [A recursion made a DOUBLE of an account number](bug-recursion-rounds-account.md)
- [A reduced query got a bound in place of its exact estimate](bug-reduced-query-gets-a-bound.md)
- [A value that was refused as too large became a null](bug-refusal-became-null.md)
- [With a full disk, `expire` and `add_user` were refused and took effect](bug-refused-act-takes-effect.md)
- [After a loss, mappers fetched survivors outside the estimate](bug-remapped-survivors-outside-estimate.md)
- [A DataFrame's temporary view kept a stored view's old definition](bug-remembered-view-keeps-old-definition.md)
- [A remembered stored view read a folder past the night's pin](bug-remembered-view-loses-pin.md)
- [The status let a worker's disk go before any of its blocks was copied](bug-removed-worker-not-yet-missed.md)
- [The steps for removing a worker could change the coordinators](bug-removing-a-worker-moves-coordinators.md)
- [A repeated column took the name of another](bug-renamed-column-takes-a-name.md)
- [A damaged copy was deleted on the strength of two unread ones](bug-repair-trusts-unread-copies.md)
- [A backup that had succeeded was reported as bad input](bug-repeated-backup-finds-its-own-folder.md)
- [A load was acknowledged, and its version did not exist](bug-repeated-rename-is-acknowledged-unsaved.md)
- [A `df.write` that was run again doubled or lost rows](bug-repeated-write-doubles-rows.md)
- [`INSERT ... REPLACE WHERE` was refused for a wrong reason](bug-replace-where-is-forbidden.md)
- [A replaced token still worked on a call that had been opened before](bug-replaced-token-still-works.md)
- [A client that had all its rows was told that its query still ran](bug-report-says-running.md)
- [A stock client's request hung at a gateway that was cut off from the cluster](bug-request-hangs-at-cut-off-gateway.md)
- [A request could spin for ever before it had become a query](bug-request-plans-without-a-limit.md)
- [A program that read a join's RDD again shuffled its rows again](bug-rereading-outgrows-estimate.md)
- [A reduced query ran a second time behind its estimate](bug-rerun-outgrows-estimate.md)
- [A restart just after `accept-loss` could leave the NameNode in safe mode](bug-restart-forgets-accepted-loss.md)
- [A data file that was put back was not verified again](bug-restored-file-not-verified.md)
- [A result was deleted as another's drafts](bug-result-deleted-as-drafts.md)
- [The folders above a result were not synced](bug-result-folders-not-synced.md)
- [A resumed night published one result inside another](bug-results-nest.md)
- [A resumed night kept the results of another store, time zone or setting](bug-resumed-night-keeps-foreign-results.md)
- [A revoked user's sessions counted against a new user of that name](bug-revoked-sessions-count-against-namesake.md)
- [A ring's window was an hour off when the clocks changed](bug-ring-window-at-clock-change.md)
- [`rings()` rounded wide decimals](bug-rings-round-wide-amounts.md)
- [An analyst could run shell commands on the executors through an argument of `rings`](bug-rings-window-runs-commands.md)
- [`rollback` took `public.t` for a table of an analyst called `public`](bug-rollback-misreads-public.md)
- [A ROLLUP over a join failed if its input had one column twice](bug-rollup-over-a-repeated-column.md)
- [A ROLLUP over no rows had no total, and a total was sorted by the wrong value](bug-rollup-totals.md)
- [A rounded choice did not equal itself](bug-rounded-choice-differs-from-itself.md)
- [Behind a router, a deposed NameNode is believed](bug-router-hides-failover.md)
- [An analyst's limit on rows held only for the cube](bug-row-limit-bypassed.md)
- [A DELETE overwrote a column in the rows that it kept](bug-row-operation-column-overwritten.md)
- [A stock client's query moved rows before it had an estimate](bug-rows-move-while-connect-plans.md)
- [A load from an HDFS in safe mode failed with "Cannot set times"](bug-safe-mode-refusal-names-no-way-out.md)
- [The same program could not resume its night](bug-same-program-not-resumed.md)
- [A sample of a join, or any other choice over one, differed between its readers](bug-sample-of-a-join-read-twice.md)
- [A quarantined backup was refused although its key was saved](bug-saved-backup-is-refused.md)
- [A repeat of saved work was reported as failed](bug-saved-repeat-is-refused.md)
- [A secure node's scratch folder was open to the machine's other users](bug-scratch-open-to-other-users.md)
- [The second copy of a shuffle's stored input was in no estimate](bug-second-copy-outside-estimate.md)
- [A distinct count of sessions depended on the aggregate before it](bug-session-counts-depend-on-order.md)
- [Sessions were not merged when grouped by their fields](bug-session-fields-not-merged.md)
- [A session's Parquet settings changed stored values](bug-session-settings-change-stored-values.md)
- [A session window was taken for an ordinary key](bug-session-window-taken-for-a-key.md)
- [Two dashes cut a setting's value, or hid the next statement](bug-set-value-cut-at-dashes.md)
- [A job over a query's RDD ran the join without the session's settings](bug-settings-lost-under-an-rdd.md)
- [Computing a choice over a join once made good queries fail, or left them to Spark](bug-shared-choices-break-good-queries.md)
- [A self-join of text files lost rows](bug-shared-text-scan-drops-rows.md)
- [Quoted words made the shell repeat an `ALTER VIEW` on another view](bug-shell-alters-namesake-for-quoted-words.md)
- [A shell that used `EXECUTE` still stops because of another client's view](bug-shell-blamed-for-an-earlier-view.md)
- [After a failover the shell restored a view's earlier path](bug-shell-failover-restores-old-view.md)
- [A shell that had renamed a view stopped at a failover](bug-shell-lost-after-a-rename.md)
- [The shell lost its session at its second failover](bug-shell-lost-at-second-failover.md)
- [After a failover the shell read another gateway's view](bug-shell-reads-older-global-view.md)
- [The shell skipped statements with exit code 0, and ran some that were commented out](bug-shell-splits-scripts-wrongly.md)
- [A shell stopped at a failover for something that it no longer had](bug-shell-stopped-by-its-past.md)
- [A shell stopped at a failover because of another client's global view](bug-shell-stops-for-anothers-view.md)
- [The shell did not take `SINCE VERSION` for a query](bug-shell-takes-since-for-a-change.md)
- [A query's shuffle files stayed on an executor that had been suspected](bug-shuffle-files-outlive-their-query.md)
- [`since` invented a total of outside rows](bug-since-invents-outside-total.md)
- [`since` gave rows from outside the store as new](bug-since-keeps-outside-rows.md)
- [`since` over a remembered stored view gave all tuples](bug-since-over-remembered-view.md)
- [since refused a DataFrame over a replaced view](bug-since-over-replaced-view.md)
- [A machine that was suspected and then lost could fail a single cell's query](bug-single-cell-exhausted.md)
- [A full join had a single cell fetch its input twice](bug-single-cell-fetches-twice.md)
- [The sketches of many splits passed Spark's limit on results](bug-sketches-pass-the-result-limit.md)
- [A task that failed beside a second reader of a join lost its rows](bug-slices-left-behind-a-second-reader.md)
- [One query whose planning never ended held up a whole night](bug-slow-check-holds-up-night.md)
- [A slow PySpark client lost its query, and a killed one kept it](bug-slow-client-loses-its-query.md)
- [Slow readers ran a gateway out of memory](bug-slow-readers-crash-gateway.md)
- [Small replacements over local rows were refused as too large](bug-small-replacements-refused.md)
- [A sort after the last join was in no estimate](bug-sort-outside-estimate.md)
- [Sound Parquet files from DuckDB and pyarrow were refused](bug-sound-parquet-refused.md)
- [Four of Spark's optimisations, and three bugs of Spark 4.1.3, gave wrong answers](bug-sparks-unsafe-optimisations.md)
- [An RDD's `randomSplit` overlapped under a `LIMIT` that was sorted or grouped](bug-split-limit-below-a-sort.md)
- [A remote query loses a checkpoint that its program has dropped](bug-sql-loses-dropped-checkpoint.md)
- [A stage computed every group for a reader that wanted one](bug-stage-ignores-its-readers-filter.md)
- [Stored rows that could be computed again failed their query](bug-stage-not-computed-again.md)
- [A load into a restored store could not be read](bug-stale-checksum-of-given-up-manifest.md)
- [A user who may write nowhere believed a leader that lagged behind a standby](bug-standby-is-ahead-of-its-leader.md)
- [An `UPDATE` or a `MERGE` that named `_version` failed](bug-statement-names-hidden-column.md)
- [The status suggested formatting a cluster that had data, and misnamed a safe mode](bug-status-gives-wrong-advice.md)
- [The input that was said to stay was gathered into one task](bug-staying-input-moves.md)
- [A cancelled task's stop arrived late, and could cost its executor](bug-stop-arrives-late.md)
- [A gateway whose driver had stopped gave PySpark an error without a code](bug-stopped-driver-has-no-code.md)
- [An overwrite that the reserve stopped had deleted the previous result](bug-stopped-overwrite-loses-result.md)
- [A store or a cluster's folder with `..` after a link lay elsewhere](bug-store-after-a-link.md)
- [Nested `LATERAL` subqueries with a `LIMIT` failed to plan](bug-stored-copy-has-a-column-twice.md)
- [A part that was stored once raised errors on rows that its readers dropped](bug-stored-rows-raise-unwanted-error.md)
- [Stored rows on disk seemed smaller than they were](bug-stored-rows-sized-when-compressed.md)
- [A change to a table took one subquery's rows for another's](bug-stored-subqueries-confused.md)
- [DELETE and UPDATE compared a stored subquery inexactly](bug-stored-subquery-is-rounded.md)
- [A correlated subquery beside a union failed with "key not found"](bug-subquery-and-union.md)
- [A join in a single cell's subquery passed the first estimate](bug-subquery-of-a-cell-outgrows-estimate.md)
- [`cluster up` left the embedded store's pins and results behind](bug-takeover-drops-pins-and-results.md)
- [`SmallExecutorsTest` got no executors if it ran after `SteadyMasterTest`](bug-test-leaks-a-resource-profile.md)
- [A quoted account number matched its neighbours](bug-text-meets-decimal-as-double.md)
- [The third loss of a layout's member failed a query](bug-third-loss-of-a-layout.md)
- [Spark's pools of threads deadlocked a driver](bug-thread-pools-deadlock.md)
- [A filter on `to_timestamp` or `to_date` lost rows where the clocks change](bug-time-function-compared-uncast.md)
- [A condition with a subnormal factor filtered rows that it passes](bug-tiny-factor-becomes-a-range.md)
- [A secure cluster could not copy large blocks again](bug-tls-drops-end-of-copy.md)
- [A request went on if its token was replaced before its query began](bug-token-replaced-during-analysis.md)
- [Hadoop's tools could not write to a cluster with small disks](bug-tools-lack-the-block-size.md)
- [A null-safe comparison with a subquery failed in a join](bug-total-taken-for-a-join-key.md)
- [`network_bytes` left out copies, filters and repeated fetches](bug-traffic-not-counted.md)
- [A transposed view mixed two versions](bug-transposed-view-mixes-versions.md)
- [A copy with a truncated `.meta` file counted as good until it was read](bug-truncated-checksums-count.md)
- [A truncated block file was never replaced, and the cluster was called whole](bug-truncated-copy-counts.md)
- [With three storage machines, a block with two damaged copies is never mended](bug-two-damaged-copies-stay.md)
- [A path with `..` after a link loaded another file](bug-two-dots-after-a-link.md)
- [Over 2 GiB of strings in a cell overflowed an int](bug-two-gigabytes-of-strings-in-a-cell.md)
- [Two views of one folder, listed at different times, were joined as one source](bug-two-listings-of-one-folder.md)
- [A night took two listings of one folder for one](bug-two-listings-one-pin.md)
- [A night that ended released the version of another night](bug-two-nights-share-a-pin.md)
- [Two nights that began together at one URL read two versions](bug-two-nights-share-one-folder.md)
- [Two overwrites at once left an empty folder](bug-two-overwrites-leave-nothing.md)
- [A join mixed two readings of an RDD, and lost rows](bug-two-readings-of-an-rdd.md)
- [Two outdated copies with different stamps were not both replaced](bug-two-stamps-never-mended.md)
- [One query read two versions of a Delta table](bug-two-versions-of-a-delta-table.md)
- [Two writes of one folder both succeeded, and left both results](bug-two-writes-keep-both.md)
- [The loss of the mapper of several large splits exhausted the retry budget](bug-unequal-mappers-exhausted.md)
- [After a failover, a shell's unpin() left the version held](bug-unpin-after-a-failover.md)
- [A copy was marked as damaged because its DataNode did not answer](bug-unread-copy-marked-as-damaged.md)
- [A query that was not reduced got a bound in place of its exact estimate](bug-unreduced-query-gets-a-bound.md)
- [A hub that the sample missed exhausted the heap](bug-unsampled-hub.md)
- [A query with an unset variable was published as having no hits](bug-unset-variable-finds-nothing.md)
- [An UPDATE could lose one row and double another if its subquery chose among spellings](bug-update-chooses-two-spellings.md)
- [An UPDATE lost and doubled rows when its subquery was computed twice](bug-update-reads-two-attempts.md)
- [An upgraded node restarted on the old build](bug-upgrade-keeps-old-build.md)
- [During a rolling upgrade a gateway ran with executors of another build](bug-upgrade-mixes-builds.md)
- [A load that uploads chose other files than one that reads in place](bug-upload-chooses-other-files.md)
- [An upload was swept away half-way, and the rest of it was acknowledged](bug-upload-swept-half-way.md)
- [USE let an analyst change another catalog](bug-use-redirects-a-change.md)
- [A variable's value hid the rest of its line](bug-variable-begins-a-comment.md)
- [The value of a variable escaped from a comment](bug-variable-escapes-from-comment.md)
- [The variance of huge values was NaN](bug-variance-overflows-to-nan.md)
- [Some variants are read unchecked](bug-variant-read-unchecked.md)
- [A VARIANT variable changed its type in a failover](bug-variant-variable-changes-type.md)
- [A chain of computed columns took exponential time](bug-vector-columns-computed-again.md)
- [A pinned session read the latest version through a temporary view or a SQL function](bug-view-ignores-the-pin.md)
- [A stored view could not use `rings`, `paths` or `since`](bug-view-lacks-table-functions.md)
- [`cluster status --wait` succeeded on a cluster that was not whole](bug-wait-succeeds-when-not-whole.md)
- [A cluster was called whole just after a machine had left `storage`](bug-whole-before-retired-storage-is-missed.md)
- [A cluster was called whole between two tries to copy a block](bug-whole-between-two-tries.md)
- [A cluster was called whole while a retired machine had the only copies](bug-whole-while-copies-are-gone.md)
- [A cluster was whole although a copy was known to be damaged, or had lost a file](bug-whole-with-a-bad-copy.md)
- [Some values beside a wide decimal are still rounded, and some good queries fail](bug-wide-decimal-still-rounded.md)
- [A table of long texts was broadcast](bug-wide-rows-are-copied.md)
- [Survivors that could never be fetched were computed again without end](bug-wide-survivors-loop.md)
- [A single cell was sized by the average row](bug-wide-survivors.md)
- [The store told Spark that wide tables were small](bug-wide-tables-in-sparks-joins.md)
- [A written cast was taken for an implicit one](bug-written-cast-taken-for-implicit.md)
- [A sound file with a wrong `.crc` was refused in a read-only store](bug-wrong-crc-in-read-only-store.md)
- [A wrong cluster file made a coordinator of a machine without data](bug-wrong-file-promotes-worker.md)
- [A self-join over XML with one bad value lost rows](bug-xml-self-join.md)
- [Members of ZooKeeper kept different data under the same numbers](bug-zookeepers-keep-different-data.md)

## Design decisions, measurements and checks

- [Making the suite pass every time](a-steady-suite.md)
- [Batches, the order of the loops, and sums](batches.md)
- [Starting from another form's covering query](borrowed-covers.md)
- [Bounding groups and plans](bounding-groups-and-plans.md)
- [Bounds, however they are spelled](bounds.md)
- [What a reduced query promises before its first pass](ceilings.md)
- [Chance failures](chance-failures.md)
- [Changing tables](changing-tables.md)
- [The check after the bug round](check-after-the-bug-round.md)
- [The check of changes, stages and shards](check-of-changes-and-shards.md)
- [A record of power losses, backups and drains](check-of-power-losses-and-backups.md)
- [A check of the relays, the confirmed lead, the checksums and the narrow indexes](check-of-relays-and-checksums.md)
- [The check of takeovers](check-of-takeovers.md)
- [Independent checks of the fixes for lost data and wrong answers](check-of-the-bug-fixes.md)
- [The check of the final code](check-of-the-final-code.md)
- [The check of the first fixes after the audit](check-of-the-first-fixes.md)
- [The check of the fourth fixes after the audit](check-of-the-fourth-fixes.md)
- [The check of the last fixes after the audit](check-of-the-last-fixes.md)
- [The check of the second fixes after the audit](check-of-the-second-fixes.md)
- [The check of the third fixes after the audit](check-of-the-third-fixes.md)
- [The cold start of a night](cold-start.md)
- [Keys that collide](colliding-keys.md)
- [Computed inputs as temporary tables](computed-tables.md)
- [The journals confirm the NameNode's lead for every call](confirming-the-lead.md)
- [Other people's tests](conformance.md)
- [What a pass costs on 250 machines](cost-of-a-pass.md)
- [What a night's query costs apart from its join](cost-of-a-query.md)
- [What the bug round cost a load and two nights](cost-of-the-bug-round.md)
- [What the fixes cost the nights](cost-of-the-fixes.md)
- [CSV: exact values, and the number of the bad line](csv.md)
- [Bounds from the layout's degrees](degree-bounds.md)
- [Leaving joins to Spark](doing-no-harm.md)
- [Figures of earlier builds](earlier-figures.md)
- [Equal queries run once](equal-queries.md)
- [An erasure-coded file is synced after all](erasure-coded-files.md)
- [What the estimate means for a query of several blocks](estimates-of-several-blocks.md)
- [One round for many queries](families.md)
- [The faults on a secure cluster](faults-on-a-secure-cluster.md)
- [Checking the promises from outside](faults.md)
- [Fewer rows: what each means saves](fewer-rows.md)
- [What many VMs showed that one machine had not](first-run-at-scale.md)
- [The fixed costs of a night](fixed-costs.md)
- [A night over tables that others keep](foreign-tables.md)
- [Ten thousand new seeds on the fixed code](fuzzing-the-fixes.md)
- [Testing the join from outside](fuzzing.md)
- [Does a gateway leak?](gateway-memory.md)
- [Trying to get round the security fixes](getting-round-the-guards.md)
- [Letting 400 analysts into one Spark driver](guarding-connect.md)
- [What stays open around HDFS](hdfs-bugs-left-open.md)
- [Fuzzing what we parse](hostile-bytes.md)
- [Joins that left cores idle](idle-cores.md)
- [Leaving rows where they lie](in-place.md)
- [Known issues that were weighed again, and left open](issues-left-open.md)
- [The local join](kernel.md)
- [Expressions as kernels over words](kernels.md)
- [Running, and checking, a night that is too large to repeat](large-runs.md)
- [Sides that are too large to copy, and stages that are too large to lay out](large-sides.md)
- [The last check](last-check.md)
- [The launcher: builds that never change, and an archive of the libraries only](launcher.md)
- [Layered SQL](layered-sql.md)
- [Layout at load: the encoding pays, and sorting does not](layout.md)
- [Where the documents promised less than the brief](limits-against-the-brief.md)
- [Load versions: one rename, and nothing else, publishes](load-versions.md)
- [Planning and running a long round](long-rounds.md)
- [What a night pays for losing its gateway](losing-a-gateway.md)
- [Where the join meets Spark's optimiser](meeting-spark.md)
- [The memory of reductions at full size](memory-of-reductions.md)
- [Where the heap went](memory.md)
- [Moving executors between gateways](moving-executors.md)
- [Plain names](names.md)
- [Narrow indexes, and one region at a time](narrow-indexes.md)
- [In which order a night runs its queries](night-order.md)
- [The night runner: a thin client that trusts only published folders](night-runner.md)
- [What a night's queries share](night-sharing.md)
- [A night that needs no client](night-without-a-client.md)
- [Cliffs in the local join](no-cliffs.md)
- [One active gateway](one-active-gateway.md)
- [One estimate for the whole query](one-ledger.md)
- [What one lost machine may cost](one-lost-machine.md)
- [One scheduler](one-scheduler.md)
- [One version for a request, and for a session that moves](one-version-per-request.md)
- [What the operators cost on nights that nobody has tuned for](operator-costs.md)
- [Ordering the passes](ordering-the-passes.md)
- [Placement under a simulated host](placement-simulation.md)
- [Placement that is ours](placement.md)
- [Cancelling a query, and freeing and bounding its scratch space](query-scopes.md)
- [Racing DuckDB, and finding where the CPU time goes](racing-duckdb.md)
- [A lost or slow machine costs its own shards](recovery-by-shard.md)
- [Reduce, then join](reduce-then-join.md)
- [An exchange that grows as the square root of the cluster](relaying.md)
- [Charging what Spark fetches again](repeated-fetches.md)
- [Keeping which keys repeat](repeated-keys.md)
- [The night's page: data in a file that draws itself](report-page.md)
- [Requests that the stock client sends twice](requests-sent-twice.md)
- [A machine that returns with an empty or an old disk](returning-machines.md)
- [Rounding a fold](rounding-a-fold.md)
- [The rows that have a figure of their own](rows-outside-the-estimate.md)
- [A budget for each key's searches](search-budget.md)
- [The semi-join's loops, and the bytes of its masks](semi-join-kernel.md)
- [The work that was set aside](set-aside.md)
- [The search for shares](share-search.md)
- [One cube for several queries: measured, and not built](sharing-a-cube.md)
- [Cells that do not fit](sifting.md)
- [Not waiting for a silent machine](silent-machines.md)
- [What is new since a version](since.md)
- [Skew: weighted slots and split blocks, against SharesSkew](skew.md)
- [Everything through CALL](sql-surface.md)
- [Stages, and a root operator that reduces when it runs](stages.md)
- [Gateways that stall, crash, or never start](stalls-and-crashes.md)
- [Standing on Spark](standing-on-spark.md)
- [The steps before an acknowledgement, and what makes each durable](steps-before-an-acknowledgement.md)
- [Storing the layout](storing-the-layout.md)
- [Telling a client that its connection is gone](stray-clients.md)
- [Keeping the daemons alive, and quick to notice silence](supervising.md)
- [One queue for all tests](test-suite.md)
- [The time to a night's first result](the-first-result.md)
- [The ladder of real clusters](the-ladder.md)
- [The tile shuffle, and an estimate that is exact](tile-shuffle.md)
- [Timing the build with narrow indexes](timing-the-narrow-indexes.md)
- [Errors are known by their types](typed-errors.md)
- [Does Spark serve added files to a peer that has not logged in?](unauthenticated-streams.md)
- [Joins and stages on nights that nobody has tuned for](unseen-nights.md)
- [Groups, sorts and windows over batches](vector-grouping.md)
- [Joins as vector operators](vector-joins.md)
- [From the shards to the result in batches](vector-pipelines.md)
- [What four withdrawals cost the night](withdrawals.md)
- [Work that grew with the files and the shards](work-for-each-shard.md)
