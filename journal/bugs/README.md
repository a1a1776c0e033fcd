# Bugs

Each entry says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The open ones are the [known issues](../../README.md#known-issues).

- [A cancelled task left a spill on the disk for good](abandoned-spills.md)
- [`accept-loss` gave up the only image of the file tree](accept-loss-gives-up-the-only-image.md)
- [An accepted loss brings back files without their data](accepted-loss-revives-empty-files.md)
- [After `accept-loss` the NameNode could stay in safe mode for ever](accepted-loss-stays-in-safe-mode.md)
- [A machine that was cut off used up the retry budget with other executors' outputs](accusation-with-small-cells.md)
- [A detached night of `admin` outlived the replacement of its token](admins-night-outlives-its-token.md)
- [Our own advice after `OUTCOME_UNKNOWN` doubled a row](advice-after-doubt-doubles-a-row.md)
- [A night on 500 machines stalled when every pair of them was connected](all-pairs-stall-500-machines.md)
- [A column that is named like another's field failed its load without a reason](ambiguous-column-is-plain-failure.md)
- [An analyst could fill the store, and so stop the day's load](analyst-fills-store.md)
- [Two queries of one analyst could hold both layouts, so that the night ran unreduced](analyst-holds-both-layouts.md)
- [Operators could not reach the tables of an analyst named public](analyst-named-public.md)
- [An analyst's long tasks could keep a night from running at all](analyst-starves-night.md)
- [An analyst's trial hid the operators' night](analysts-night-hides-operators.md)
- [Two analysts' tasks declined each other's slots for eight minutes](analysts-swap-no-slots.md)
- [An append stored the account 0042 as 42](append-drops-leading-zeros.md)
- [`UPDATE ... SET m = coalesce(m, r)` was refused](assigned-choice-refused.md)
- [A loss of power could erase the record of queries that ran](audit-log-not-synced.md)
- [The audit log missed parts of what was run, and queries that crashed a gateway during analysis](audit-log-omissions.md)
- [A back-test hid the next night's alerts](backtest-hides-alerts.md)
- [`backup` copied damage, and `restore` reported a restore that it had not made](backup-and-restore-pass-over-damage.md)
- [A backup beside the first expiry after an upgrade reported damage](backup-beside-first-expire.md)
- [A backup beside a night called missing results complete](backup-beside-night.md)
- [A backup that Hadoop's tools had made could not be opened](backup-by-hadoops-tools.md)
- [A bad value in SET blocked the session](bad-setting-blocks-session.md)
- [A barrier stage cannot read a join's RDD](barrier-over-join-fails.md)
- [Two equal queries with `BETWEEN` both ran in a night](between-has-no-equal.md)
- [`reverse` read a BINARY as text](binary-reversed-as-text.md)
- [A cell's blocks were joined while another task read them](blocks-joined-under-a-reader.md)
- [A query failed because executors came to its gateway](bound-for-a-part-of-the-cluster.md)
- [The bounds on computed values refused or broke queries that Spark answers](bounds-refuse-ordinary-queries.md)
- [A wildcard character in a path multiplied a load's Parquet rows](bracket-in-path-multiplies-rows.md)
- [`network_bytes` counted a broadcast before compression](broadcast-bytes-uncompressed.md)
- [A `NOT IN` over millions of rows filled a gateway's heap](broadcast-fills-gateway.md)
- [A join in place never ended after executors had arrived](broadcast-tasks-decline-for-ever.md)
- [The rows of a layout's building that broke off were in no count](broken-building-not-counted.md)
- [A broken fetch from a small mapper was paid from a budget that had no reserve for it](broken-fetch.md)
- [A broken layout was reported only once](broken-layout-reported-once.md)
- [The rows of a sending of spares that broke off were in no report](broken-sending-of-spares-not-counted.md)
- [A query that nobody had cancelled ended with "The query was cancelled."](busy-executor-cancels-night.md)
- [A cached DataFrame mixed two choices after two executors were lost](cache-mixes-two-choices.md)
- [One session's cache gave others the rows of a removed result](cache-outlives-result.md)
- [A cached DataFrame with a draw over a join of files was computed again if a query used it twice](cached-draw-drawn-again.md)
- [The parts of `randomSplit` overlapped when a cache was filled again](cached-split-overlaps.md)
- [A cached table made new queries fail after a load](cached-table-keeps-old-columns.md)
- [A view of cached files kept its old rows after its session wrote to the folder](cached-view-misses-own-write.md)
- [A cancelled query that had been reduced kept its cores](cancel-reduced.md)
- [`CancellationTest.whenAnotherStageOfTheQueryFails` timed out now and then](cancellation-test-timed-out.md)
- [A query that was cancelled while its rows were counted was told an estimate of 10^15](cancelled-count-tells-estimate.md)
- [The shell called a saved load cancelled](cancelled-load-is-published.md)
- [A cancelled task cost an executor its shards](cancelled-task-abandons-runtime.md)
- [A cancelled task kept its core](cancelled-task-keeps-its-core.md)
- [A Cartesian product fetched more rows than its estimate, and reported few of them](cartesian-product-outside-estimate.md)
- [A filter on a local time lost rows where the clocks change](cast-time-compared-uncast.md)
- [A single cell joined on the wrong column of a window](cell-reads-wrong-column.md)
- [One loss could exhaust a single cell whose second fetch was still under way](cell-started-beside-its-fetch.md)
- [A short chain of calls from a large constant could fill a gateway](chain-from-a-large-constant.md)
- [A chain of three correlated subqueries failed with an internal error](chain-of-three-subqueries-fails.md)
- [The command line refused `WITH ... INSERT`](change-after-with-refused.md)
- [A DELETE or UPDATE shuffles two or three times its first estimate](change-outgrows-first-estimate.md)
- [Two lost executors mixed two versions of a shuffle](changed-map-output-overlooked.md)
- [A join lost rows if a Java function gave another key each time](changing-function-is-believed.md)
- [Two changing queries could be taken for equal](changing-queries-taken-for-equal.md)
- [A night's check ran a job that nothing could stop](check-runs-a-job.md)
- [The fault checker excused what the promises do not](checker-excused-too-much.md)
- [The clauses of a grouping were resolved out of order](clauses-of-a-grouping-out-of-order.md)
- [A query with to_date('yesterday') got a copy of another's result](clock-query-is-copied.md)
- [A closed peer endpoint still answered](closed-peer-still-answers.md)
- [`cluster up` hid the loads of the embedded store](cluster-up-hides-embedded-store.md)
- [Two coordinators started without the third's acknowledged loads](cold-start-forgets-loads.md)
- [A cold start could form a majority without the most advanced disk](cold-start-leaves-out-the-best-disk.md)
- [A colon in a result's name failed its query at a URL](colon-in-result-name.md)
- [A comment became a part of a variable](comment-becomes-part-of-variable.md)
- [A comment before `SINCE VERSION` or `EXPLAIN ANALYZE` was a syntax error](comment-hides-our-clauses.md)
- [The common type of a long decimal dropped digits](common-type-drops-digits.md)
- [A column between two joins was computed before the subquery that guards it](computed-before-its-guard.md)
- [A table with a computed name could declare CHAR and VARCHAR columns](computed-name-allows-char.md)
- [A change to a table with a computed name was forbidden](computed-name-is-forbidden.md)
- [One large constant crashed a gateway](constant-crashes-gateway.md)
- [A constant was taken for the key of a grouping](constant-taken-for-a-key.md)
- [A constant that came through an equality escaped the bounds](constant-through-an-equality.md)
- [Two kinds of constant escaped the bounds, and crashed a gateway](constants-escape-the-bounds.md)
- [With `TERM=dumb`, Ctrl-C closed the shell's session](control-c-closes-dumb-shell.md)
- [A node did not notice that the cluster file had changed the coordinators](coordinators-change-unnoticed.md)
- [The tables of copied sides were in no account](copied-sides-in-no-account.md)
- [A BETWEEN over the outer row made an outer join an inner one](correlated-between-loses-rows.md)
- [A correlated FULL JOIN lost its unmatched rows](correlated-full-join.md)
- [A correlated LIMIT lost its correlation or its order, depending on how its condition was spelled](correlated-limit-judged-before-simplifying.md)
- [A pandas total in a correlated subquery was NULL over no rows](correlated-pandas-total-is-null.md)
- [Five forms of correlated subquery ended in INTERNAL_ERROR](correlated-subqueries-fail-internally.md)
- [A correlated union failed when a filter emptied its first branch](correlated-union-loses-first-branch.md)
- [One flipped bit in a layout's file changed the answer](corrupt-layout-file.md)
- [The counts for a bound could outlast the query by hours](counting-never-ends.md)
- [The counts for an estimate made long texts for rows that a join drops](counting-repeats-text.md)
- [`CREATE` dropped lengths and a default collation in silence](create-drops-lengths-and-collation.md)
- [A table in `spark_catalog` was confirmed, and gone at the next command](created-table-vanishes.md)
- [Busy analysts stopped the night](crowd-stops-night.md)
- [Appends merged folders, and stored amounts as text](csv-appends-change-values.md)
- [A bank's preamble was refused for its balance](csv-balance-in-preamble-refused.md)
- [`28-01-26` and `9.` became text](csv-dashed-dates-and-bare-points.md)
- [Amounts with a dash and short dates became text](csv-dashes-and-short-dates.md)
- [A doubled carriage return added NULL rows](csv-doubled-carriage-return.md)
- [The first rows of a CSV file were taken for its title or its header](csv-first-rows-lost.md)
- [The CSV loader's guesses changed or dropped real rows](csv-guesses-change-rows.md)
- [A CSV file's first row became its header on a guess](csv-header-without-proof.md)
- [A row of identifiers, and a table of dates, were left out](csv-identifiers-and-dated-rows-lost.md)
- [The margin of a pandas pivot table loaded as a row](csv-margins-loaded-as-rows.md)
- [Ordinary CSV files were misread in silence](csv-misread-in-silence.md)
- [Three refusals named options that did not work](csv-named-options-failed.md)
- [One file's notation changed another's amounts and dates](csv-notation-crosses-files.md)
- [Plain CSV files were refused](csv-plain-files-refused.md)
- [Two stray quotes swallowed the rows between them](csv-quotes-misread.md)
- [Round totals and rows of means loaded as rows](csv-round-totals-and-means.md)
- [R's row names shifted every column](csv-row-names-shifted-columns.md)
- [A database shell's lines became rows, and more amounts and dates became text](csv-shell-output-and-spellings.md)
- [The option that a refusal named dropped payments](csv-skip-drops-payments.md)
- [Totals on top, above a footnote or in another language loaded as rows](csv-totals-elsewhere-loaded.md)
- [Totals were loaded as rows, and rows were dropped as totals](csv-totals-loaded-or-rows-dropped.md)
- [Totals without a label loaded as rows](csv-unlabelled-totals-loaded.md)
- [Ordinary days were refused, and absurd files were not](csv-untrue-refusals-and-no-limits.md)
- [Amounts and dates still became text](csv-values-still-become-text.md)
- [12:00 BST was saved ten hours early](csv-zone-names-shift-times.md)
- [Functions read beyond a cut character](cut-characters.md)
- [One cut link holds a join for as long as the cut lasts](cut-link-holds-query.md)
- [A gateway that was cut off from the cluster kept its clients waiting, and said that it was ready](cut-off-gateway.md)
- [Damage that a reader found while no NameNode answered was forgotten](damage-report-reaches-no-namenode.md)
- [A report of damage was lost if no NameNode led](damage-reported-while-nobody-leads.md)
- [A damaged bzip2 file was loaded in part](damaged-bz2-loads-in-part.md)
- [A disk that damaged a cell's files gave the code `FAILED`](damaged-cell-is-plain-failure.md)
- [With three storage machines, a damaged copy was never mended](damaged-copy-never-mended.md)
- [One flipped bit in a Parquet footer of the embedded store invented rows](damaged-footer-invents-rows.md)
- [A running NameNode did not notice that its image was damaged](damaged-image-unnoticed.md)
- [Two kinds of damaged Parquet file were loaded](damaged-parquet-is-loaded.md)
- [A load did not name a damaged Parquet file](damaged-parquet-is-not-named.md)
- [Damage to Spark's own scratch files gave wrong answers](damaged-scratch-files.md)
- [A damaged index of a shuffle lost rows, and a short spill stopped a query for good](damaged-shuffle-index.md)
- [A field's name, a field's comment or a variant could become an operator's SQL](data-became-sql.md)
- [A night's DataFrame read the result of the night before](dataframe-reads-last-nights-result.md)
- [A filter on a date skipped rows in some machines' time zones](date-filter-depends-on-zone.md)
- [A filter on a date from 5 to 14 October 1582 skipped its rows](date-filter-in-october-1582.md)
- [A date parameter in October 1582 changed](date-parameter-changes.md)
- [After a failover, dbt built models without its hooks' settings](dbt-goes-on-without-its-settings.md)
- [Each dbt run replaced an incremental model if its schema named the catalog](dbt-incremental-loses-its-history.md)
- [dbt-spark altered seeds, dropped a model before a refresh, and turned ANSI mode off](dbt-spark-alters-and-drops.md)
- [A dbt project without our macros still lost data](dbt-without-macros.md)
- [A gateway that died in a backup left its copy for ever](dead-backup-leaves-its-copy.md)
- [A load saved the dead files of an Iceberg table that lay apart from its log](dead-files-apart-from-log.md)
- [A query whose retry budget was spent started tasks for ever](declined-tasks-spin.md)
- [An analyst's DELETEs could use up the store's reserve](deletes-use-up-the-reserve.md)
- [A night kept the result of another version of a Delta table](delta-version-not-compared.md)
- [A deposed gateway's new folder could appear late](deposed-gateway-makes-a-folder.md)
- [A deposed gateway saved a change after its successor had shown that it was not saved](deposed-gateway-saves-late.md)
- [A deposed NameNode answered reads, and `expire` deleted an acknowledged load](deposed-namenode-answers-reads.md)
- [A deposed NameNode had every copy of an acknowledged load deleted](deposed-namenode-deletes-blocks.md)
- [A deposed NameNode in safe mode told a stale latest version](deposed-namenode-in-safe-mode.md)
- [An array that was computed from a `sequence` had no bound](derived-array-has-no-bound.md)
- [A DISTINCT over more than 2^63 tuples failed with an overflow](distinct-over-too-many-tuples.md)
- [A table with the columns sira and sıra could not be read](dotless-i-columns.md)
- [`cluster down` failed although every process had gone](down-waits-for-a-stranger.md)
- [A drained machine kept a damaged copy from being replaced](drained-machine-blocks-repair.md)
- [Removing drained workers left blocks with one copy](drained-machines-count-again.md)
- [Dynamic allocation released executors that were computing](dynamic-allocation-releases-busy-executors.md)
- [An early block, or a join under an RDD's `coalesce`, could exhaust its retry budget](early-block-exhausted.md)
- [A stock client's single cell could be fetched any number of times](early-planned-cell-unbounded.md)
- [A change of the file tree could be acknowledged before it was journalled](edit-acknowledged-unjournalled.md)
- [An empty fractional RANGE frame dropped the peers of a NULL key](empty-frame-drops-null-peers.md)
- [A pad with an empty filler was refused as too large](empty-pad-refused.md)
- [Programs that had ended locked their analyst out for an hour](ended-programs-lock-analyst-out.md)
- [One session's artifact failed the queries of all](ended-sessions-artifact-fails-all.md)
- [Text in a query or in its data decided an error's code, and halted a night](error-text-halts-night.md)
- [Some errors in a group that a join drops were not left to Spark](errors-without-a-class.md)
- [A query moved its rows although no client had taken its estimate](estimate-told-to-nobody.md)
- [A join over EXCEPT ALL was told a bound of 10^15](except-all-has-no-bound.md)
- [A new executor could be taken for a lost one](executor-taken-for-its-predecessor.md)
- [Giving up two expired manifests made the latest version unreadable](expired-manifests-held-live-tables.md)
- [Expiry made old alerts new](expiry-makes-alerts-new.md)
- [EXPLAIN ANALYZE with a parameter was a syntax error](explain-analyze-lacks-parameters.md)
- [EXPLAIN carried out the statement that it was to explain](explain-carries-out-statement.md)
- [`explain` left out the blocks that run as probes](explain-omits-probed-blocks.md)
- [On a site's own Spark, EXPLAIN carried out an EXECUTE IMMEDIATE](explain-runs-execute-immediate.md)
- [A back-test that failed stopped a later night's readers](failed-back-test-stops-readers.md)
- [A failed overwrite of a static partition lost its previous rows](failed-overwrite-loses-partition.md)
- [A pass that met an error in a key fetched its input again and again, in no count](failed-pass-fetches-again.md)
- [A load that did not fit kept the store full for a day](failed-upload-keeps-store-full.md)
- [An append that failed in an outage was saved](failed-write-is-saved.md)
- [After a failover, a half-written copy was never replaced](failover-forgets-a-copy.md)
- [After a failover, a result held the files of two runs](failover-mixes-two-runs.md)
- [A join that was left to Spark after an error failed if its condition read a shared choice](fallback-misses-a-shared-choice.md)
- [A join that was left to Spark after an error met that error again in a night](fallback-was-reduced.md)
- [A dead NameNode's fast clock held up changes to a table](fast-clock-blocks-a-table.md)
- [Two files of a night were taken for one query](file-names-collide.md)
- [A file that was put back under a running scan was not verified](file-replaced-under-scan.md)
- [Files of a folder were left out of a load in silence, or loaded many times](files-left-out-of-a-folder.md)
- [An aggregate failed on a row that its FILTER drops](filter-does-not-guard-aggregate.md)
- [A filter failed over a table with wide decimals](filter-fails-over-decimal-arrays.md)
- [A filter took rows out of a collated partition](filter-splits-collated-partition.md)
- [A FILTER with a subquery did not guard its aggregate](filter-with-subquery-does-not-guard.md)
- [Under a covering query, a scan reported too few filtered rows](filtered-rows-under-a-cover.md)
- [A join read rows that had been deleted from a Delta table](filters-of-a-scan-are-skipped.md)
- [The command line gave up without asking a second time](finder-gives-up-after-one-try.md)
- [A query's first estimate covered only some of its joins](first-estimate.md)
- [A session's first `VALUES` list was rounded](first-values-list-is-rounded.md)
- [Wrong answers that later releases of Spark have fixed](fixed-in-later-sparks.md)
- [A floating window rounded exact times](floating-window-rounds-times.md)
- [93 queries waited for ever for covering queries that nobody ran](followed-cover-never-ends.md)
- [Filters on a site's own tables lost NaN and -0.0](foreign-filter-skips-nan-and-zero.md)
- [On another site's HDFS, a deposed NameNode hid loads and input](foreign-hdfs-deposed-namenode.md)
- [`expire` deleted versions that it was told to keep](fraction-cut-to-whole-number.md)
- [A fraction was rounded to fit a wide decimal](fraction-rounded-to-wide-decimal.md)
- [1.4 found the key 1 in a map and in a PIVOT](fraction-takes-keys-type.md)
- [A frozen NameNode was replaced after 30 s, and not after 10 to 15](frozen-namenode-replaced-late.md)
- [One coordinator that could not start kept the cluster down](full-disk-blocks-cold-start.md)
- [A disk that had been full left a NameNode without images](full-disk-leaves-namenode-without-images.md)
- [A result that could not be written to standard output gave exit code 0](full-stdout-exits-0.md)
- [A stored function missed some parameters, and took other names for them](function-parameter-misread.md)
- [The gateway never freed a night](gateway-keeps-every-night.md)
- [On another site's HDFS, a gateway accepted a revoked token and missed results](gateway-reads-at-deposed-namenode.md)
- [A coordinator that was given up while it ran replaced the survivors' log](given-up-coordinator-keeps-running.md)
- [A coordinator that had been given up stopped the cluster when it returned](given-up-coordinator-returns.md)
- [Giving up an old manifest broke a live table's statements](given-up-old-manifest.md)
- [A later block's grid outgrew its query's bound](grid-outgrows-bound.md)
- [Groups with equal keys shared one result of a subquery](grouped-key-shares-subquery.md)
- [A grouping key was rounded by another key's cast](grouping-key-takes-anothers-cast.md)
- [A night computed a column for groups that an outer join drops](groups-of-survivors-computed-early.md)
- [A stored function's argument was checked in rows that skip the call](guarded-argument-is-checked.md)
- [A guarded division was computed ahead of its guard](guarded-value-computed-ahead.md)
- [One long query with emoji made a gateway refuse every query until it was restarted](half-a-character-stops-a-gateway.md)
- [Half a line of the audit log spoilt the next](half-an-audit-line.md)
- [With three storage machines, a half-written copy was never replaced](half-written-copy-never-replaced.md)
- [A join that only had to wait was refused with `DISK_FULL`](half-written-tiles-count-twice.md)
- [The size of a cell's hash table overflowed at 2^29 keys](hash-table-overflow.md)
- [On a secure cluster, anyone who reached HDFS could read every table, make an operator and delete loads](hdfs-believes-strangers.md)
- [What stays open around HDFS](hdfs-bugs-left-open.md)
- [A secure cluster's HDFS sent its passwords, and all rows, in the clear](hdfs-password-in-the-clear.md)
- [An executor died with a third of its heap free](heap-with-no-gap.md)
- [A heap that had room could be reported as full](heap-with-room-looks-full.md)
- [One task joined all of a heavy key in an outer, semi or anti join](heavy-key-in-outer-joins.md)
- [`--help` gave exit code 4 only to loads and changes](help-narrows-exit-code-4.md)
- [A join's hidden equality with the outer row failed a sweep](hidden-equality-fails-a-sweep.md)
- [A load of `{a,_b}.csv` left `_b.csv` out](hidden-name-in-braces.md)
- [A load of `[_a]*` or `{a,\_b}` left `_b` out](hidden-name-in-brackets.md)
- [An overwrite of a Hive table at a given path appended](hive-overwrite-appends.md)
- [Iceberg could not read a snapshot with a BOOLEAN, a VARIANT or a VOID](iceberg-cannot-read-snapshot.md)
- [A resumed night lost the pin of an Iceberg table that is read by its path](iceberg-path-loses-pin.md)
- [Iceberg's upkeep deleted the store's files](iceberg-upkeep-deletes-files.md)
- [A NULL index read the last element through IDENTIFIER](identifier-call-reads-last-element.md)
- [A few unfinished requests silenced a supervisor, and so made its machine look lost](idle-connections-silence-a-supervisor.md)
- [Implicit casts lost digits and times, and our own rules made it worse](implicit-casts-lose-digits.md)
- [IN (subquery) was false where it should be NULL](in-subquery-loses-null.md)
- [A night did not pin an incremental read of Iceberg](incremental-read-not-pinned.md)
- [One flipped bit in an input's footer loaded the wrong number of rows](input-footer-miscounts-rows.md)
- [A secure cluster's own traffic was not encrypted](internal-traffic-in-the-clear.md)
- [An interrupted write was saved, and reported as cancelled](interrupted-write-is-saved.md)
- [Known issues that were weighed again, and left open](issues-left-open.md)
- [JDBC's `executeUpdate` threw after its change was saved](jdbc-update-throws-after-saving.md)
- [A join listed no input files](join-lists-no-input-files.md)
- [A program could not read a join's RDD twice](join-read-twice.md)
- [A large join waited for ever for its own query's EXISTS or LIMIT](join-waits-for-own-limit.md)
- [JDBC could not read `SELECT a.id, b.id`](jvm-client-refuses-repeated-names.md)
- [A worker that lost a kept cell's file failed the query](kept-cell-unreadable.md)
- [A kept DataFrame used a replaced function's old value](kept-plan-has-old-function.md)
- [A table that a layout kept was merged a second time](kept-table-is-merged-again.md)
- [A query whose gateway the kernel killed was never quarantined](kernels-kill-escapes-quarantine.md)
- [The driver accepted a key for statements that it did not protect](key-does-not-protect-every-repeat.md)
- [A join whose key read two earlier tables became a Cartesian product](key-from-two-tables.md)
- [A killed night went on saying that it ran](killed-night-says-running.md)
- [With Kryo, every query failed](kryo-fails-every-query.md)
- [A lambda read the NULL of a ROLLUP's total as 0](lambda-reads-null-of-a-total.md)
- [A large DOUBLE became Infinity in a FLOAT column](large-double-stored-as-infinity.md)
- [One large partition filled a gateway's heap before it was counted](large-partition-fills-gateway.md)
- [Iceberg's readers misread old rows after a decimal's scale had grown](larger-scale-misread-by-iceberg.md)
- [A healthy gateway was killed a minute after a cut had healed](late-disconnection-kills-successor.md)
- [`toLocalIterator` and a cached RDD mixed two choices after two executors were lost](later-job-mixes-two-choices.md)
- [One lost executor failed `CALL lay_out()`, and without its code](lay-out-fails-without-code.md)
- [A night that was short of room lost its main table, and nothing said so](layout-drops-the-main-table.md)
- [A lost layout was built again for a query that had been told nothing of it](layout-outside-estimate.md)
- [Nobody replaced a frozen gateway while the leading master's supervisor was frozen](leading-master-without-supervisor.md)
- [`least` and `greatest` ordered numeric parameters as text](least-orders-parameters-as-text.md)
- [The check of the ledger measured while an executor was joining](ledger-test-met-a-late-executor.md)
- [Changing a limit at one gateway brought back a token that was revoked at another](limit-revives-a-token.md)
- [A database that changed between two readings lost a join's rows](live-source-read-twice.md)
- [After a backup was restored, a load was acknowledged and saved nothing](load-after-a-restore.md)
- [Gateways took loads before the embedded store was copied](load-during-takeover.md)
- [A feed overtook a restore, and a killed restore kept its room](load-overtakes-restore.md)
- [A saved load ended with exit code 1 if its reply was damaged](load-saved-but-exit-1.md)
- [A load of a Delta table's folder saved its dead files](load-saves-dead-files.md)
- [A load of several tables never landed beside feeds of other tables](load-starves-beside-feeds.md)
- [The check of local rows refused honest slices, and passed offsets that run backwards](local-rows-misjudged.md)
- [An analyst's local rows could read or crash a gateway's memory](local-rows-read-memory.md)
- [Long conditions, long sums and deep variants overflowed the stack](long-chains-overflow-stack.md)
- [Spark rounds or loses long decimals as it negates or casts them](long-decimals-rounded.md)
- [A long error reset a stock client's stream](long-error-looks-like-lost-gateway.md)
- [A long sliding frame of doubles was neither exact nor rounded as in Spark](long-frame-of-doubles.md)
- [A long `show` ran the gateway out of memory](long-show-crashes-gateway.md)
- [A status request of more than 4 KiB got no answer](long-status-request-dropped.md)
- [A long `take` or `tail` killed an executor](long-take-kills-executor.md)
- [Long texts were loaded, and then could not be read or deleted](long-values-cannot-be-read.md)
- [A long view could not be read back, and stopped backups and expiry](long-view-is-lost.md)
- [A long watchlist overflowed the stack](long-watchlist-overflows-stack.md)
- [Survivors were fetched outside any budget](looked-up-rows-pass-estimate.md)
- [Two ways in which an input raised an error on a row that an earlier join drops](lookup-raises-on-a-dropped-row.md)
- [`cluster accept-loss` succeeded although a survivor was not waiting yet](loss-accepted-too-early.md)
- [One executor took more rows than the retry budget could replace](loss-after-a-long-wait.md)
- [`cluster accept-loss` succeeded although the cluster went on waiting](loss-half-accepted.md)
- [A store that was copied without its dot files answered wrongly after damage](lost-checksum-files.md)
- [The loss of every copy of stored rows had no error code](lost-copies-have-no-code.md)
- [A lost data file gave FAILED and not CORRUPT_STORE](lost-data-file-has-no-code.md)
- [An expired version's lost manifest stopped loads and backups for good](lost-expired-manifest-stops-loads.md)
- [A lost manifest was taken for the end of the history](lost-manifest.md)
- [A change of master during a release stranded executors, and queries hung](lost-release-strands-executors.md)
- [A machine that was lost twice could exhaust the retry budget](machine-lost-twice.md)
- [A comparison with text that is not UTF-8 missed its rows](malformed-literal-skips-rows.md)
- [A malformed VARIANT ended a gateway, or spoilt a table's file](malformed-variant.md)
- [A table of 124,000 files took no more rows](many-files-refused.md)
- [Every write read the snapshots of all tables](many-tables-slow-every-write.md)
- [`map_contains_key` and `stack` dropped digits](map-key-and-stack-drop-digits.md)
- [A join's RDD had no reserve after a typed `map`](mapped-rdd-lacks-reserve.md)
- [An error in measuring a small input stopped a good query](measuring-stops-the-query.md)
- [Three things grew with the data outside any budget](memory-that-nobody-reserved.md)
- [A few lost executors could fail a query over a layout](mending-priced-as-a-whole-building.md)
- [A MERGE without WHEN MATCHED saved a row once for each of its partners](merge-by-source-multiplies-rows.md)
- [A MERGE could not read a stored view](merge-cannot-read-a-view.md)
- [A MERGE dropped the column that it was told to add](merge-evolution-ignored.md)
- [A MERGE failed if its source selected `_version`](merge-source-cannot-select-version.md)
- [The migration recorded a damaged copy's checksum for good](migration-trusts-one-copy.md)
- [A division by zero was reported as `SLACK_EXHAUSTED`](mistake-reported-as-slack.md)
- [No NameNode led again after their port was changed](moved-namenode-never-leads.md)
- [A table's name could not have the time in it](name-with-the-time-in-it.md)
- [A new table opened a dropped namesake's versions](namesake-reopens-versions.md)
- [The inner of two case conversions was dropped](nested-case-conversion-dropped.md)
- [A correlated LIMIT counted the rows of several outer rows together](nested-correlated-limits.md)
- [An outer join on a range lost and doubled rows, without a fault](nested-loop-chooses-twice.md)
- [A nested loop's second reading was in neither the estimate nor the report](nested-loop-outside-estimate.md)
- [An acknowledged NULL inside a struct became 0](nested-not-null.md)
- [A correlated subquery confused spellings within nested values](nested-outer-spellings.md)
- [A new master could kill the executor of a healthy worker](new-master-kills-executors.md)
- [In a night, a floating sum did not equal its own maximum](night-float-sum-differs-from-itself.md)
- [A restart ended an analyst's detached night with `BAD_CREDENTIALS`](night-given-up-before-users-are-read.md)
- [A night gave up while the gateway was busy with the night's own queries](night-gives-up-behind-own-queries.md)
- [A single task's hash join ran out of memory, and raised errors on rows that it dropped](night-hash-join-out-of-memory.md)
- [A night passed over an analyst's link that led nowhere](night-ignored-a-broken-link.md)
- [A night read the latest version although a setting named another](night-ignores-version-setting.md)
- [A night kept results of other settings and definitions](night-keeps-results-of-other-definitions.md)
- [A night kept a result after the environment had changed](night-misses-nested-variable.md)
- [A night's file could use hints, which its author cannot](night-obeyed-hints.md)
- [In a night, OFFSET and first() read an ordered LIMIT in the order of a key](night-offset-of-a-laid-out-limit.md)
- [Cells and layouts left Spark no memory](night-out-of-heap.md)
- [In a night, `rand()` in a join's condition failed the query](night-rand-in-a-join.md)
- [A resumed night refused the result of an unchanged DataFrame](night-refuses-equal-dataframe.md)
- [An analyst's file in a night ran with the rights of the operator who started the night](night-runs-analysts-commands.md)
- [In a night, a comparison with a scalar subquery lost rows at a change of the clocks](night-subquery-at-clock-change.md)
- [In a night, a subquery that Spark had copied made its arbitrary choice twice](night-subquery-chooses-twice.md)
- [A resumed night swept away another command's draft, which was then published in part](night-sweeps-live-draft.md)
- [A night's pin on its version lapsed after a day](nights-pin-lapses.md)
- [After shards had moved, nothing was balanced for up to a minute](no-advice-after-shards-move.md)
- [A layout could be too large to build again after one loss](no-room-to-rebuild.md)
- [On Java 20 or later, one endless plan ended every planning limit](no-thread-stop-after-java-19.md)
- [Without ANSI mode, NULL IN an empty list was sometimes NULL](null-in-empty-list.md)
- [A NULL index read an array's last element](null-index-reads-last-element.md)
- [Numerals were ordered as text, and an account beside a DOUBLE became its neighbour](numerals-ordered-as-text.md)
- [An old backup that was restored under a running process gained no checksums](old-backup-never-sealed.md)
- [A flipped bit in the statistics of a file without checksums lost rows](old-statistics-skip-rows.md)
- [Beside a standing layout, an older version showed the latest appends](older-version-gets-latest-appends.md)
- [A join lost rows if one column was two of its keys, under two names](one-column-two-keys.md)
- [Rows that cannot be computed again kept one copy beside a living peer](one-copy-beside-a-living-peer.md)
- [One full disk could drive every executor away](one-full-disk-drives-executors-away.md)
- [A lost executor mixed two attempts at one group's list or choice](one-group-mixes-two-attempts.md)
- [The loss of the mapper of one large split exhausted the retry budget](one-large-split.md)
- [One lost executor failed a join that reads other joins](one-loss-under-nested-joins.md)
- [One old disk could stop the cluster for good](one-old-disk-stops-the-cluster.md)
- [One query killed every executor in turn](one-query-kills-every-executor.md)
- [A file that a dead writer left open blocked a drain](open-file-blocks-drain.md)
- [An open shell loaded into a store that the new cluster never read](open-shell-loads-beside-cluster.md)
- [A test's oracle failed if one stage ended before another](oracle-depends-on-stage-order.md)
- [An ordered `listagg` failed beside two DISTINCT counts, and in a PIVOT](ordered-listagg-fails.md)
- [A night that ran out of memory said that it was interrupted](out-of-memory-says-interrupted.md)
- [A join that lost all its workers was called cancelled](outage-is-called-a-cancellation.md)
- [An UPDATE that an append overtook mixed two runs](overtaken-update-mixes-two-runs.md)
- [An overwrite deleted part of a confirmed append, and two overwrites could leave nothing](overwrite-deletes-later-write.md)
- [A site's own Spark lacked the fixes of parameters and variables](own-spark-lacks-parser-fixes.md)
- [On a site's own Spark, a write was not atomic unless a setting asked for it](own-spark-write-not-atomic.md)
- [Padding kept a request out of the audit log](padded-request.md)
- [Spark's pages took up to twice the heap that it counted](pages-take-more-than-counted.md)
- [With --pairwise, Spark's own wrong answers were published as complete](pairwise-has-sparks-wrong-answers.md)
- [A `--param` met DECIMAL and FLOAT columns as a DOUBLE](parameter-meets-number-as-double.md)
- [A parameter's text was read as a variable](parameter-read-as-variable.md)
- [`amount * :rate` broke a recursive WITH and `stack`](parameter-result-breaks-recursion.md)
- [An append of Parquet files merged two folders](parquet-append-merged-folders.md)
- [Durations in different units were mixed in one column](parquet-durations-mix-units.md)
- [A damaged page header changed a load's values](parquet-page-header.md)
- [Parquet files in `column=value` folders were left out or given other values](parquet-partition-folders.md)
- [Columns of Parquet files were lost or altered in a load](parquet-values-altered.md)
- [The test of the planning limit failed on a fast machine](parsing-test-finishes-in-time.md)
- [A partitioned write dropped the rows of two partitions that share a folder](partitioned-write-drops-an-hour.md)
- [A negative parameter started a comment, and a timestamp moved by an hour](pasted-parameter-changed-meaning.md)
- [Stored rows waited for a peer that had gone](peer-that-has-gone.md)
- [After a restore, an old pin made `expire` fail](pin-outlives-a-restore.md)
- [A pinned session could publish a rollback](pinned-session-rolls-back.md)
- [Three pins gave other rows than Spark reads](pins-of-other-rows.md)
- [A query on standard input was altered if it was not UTF-8](piped-query-is-altered.md)
- [PIVOT ignored collations, and counted an empty cell as NULL](pivot-cells.md)
- [A PIVOT over `session_window` gave overlapping sessions](pivot-splits-sessions.md)
- [A view of a pivot had one version's columns and another's rows](pivot-view-mixes-versions.md)
- [The audit log gave a plain query's error in the data as FAILED](plain-error-audited-as-failed.md)
- [A plain query's refusal had the wrong code, or was audited as complete](plain-query-hides-its-refusal.md)
- [The planning limit did not see our own rules](planning-limit-misses-our-rules.md)
- [One analyst could keep many of a gateway's threads planning](planning-takes-no-turn.md)
- [Five or more positional parameters got each other's values](positional-parameters-mixed-up.md)
- [Printing 1,000 rows failed once a stage had 2,000 tasks](preview-grows-with-tasks.md)
- [Printing altered results](printed-rows-altered.md)
- [A command could wait for ever after its query had ended](progress-watcher-waits-for-ever.md)
- [The guard against a deadlock of the Python tests had no effect](python-tests-deadlock.md)
- [Loads, statements and the kernel's kills escaped the quarantine](quarantine-has-gaps.md)
- [A query named `night.html` stopped every backup](query-named-as-the-page-stops-backups.md)
- [The guide's daily `expire` was refused](query-refuses-a-call.md)
- [`""` became NULL in a numeric CSV column, and a very large upload ran out of blocks](quoted-empty-field-and-long-uploads.md)
- [A lost executor lost and repeated rows that were shuffled by a random value](random-shuffle-loses-rows.md)
- [The parts of an RDD's `randomSplit` overlapped after a LIMIT's rows were lost](random-split-after-a-loss.md)
- [A remote `randomSplit` of a join lost and repeated rows beside `TIMESTAMP 'now'`](random-split-of-a-parsed-clock.md)
- [`randomSplit` of a join lost and repeated rows beside a column that changes](random-split-of-changing-values.md)
- [`randomSplit` of a join's groups lost and repeated rows](random-split-of-groups.md)
- [`randomSplit` of a join lost and repeated rows that differed only in a map](random-split-of-maps.md)
- [`randomSplit` of a join lost and repeated rows if one split dropped a map](random-split-of-pruned-maps.md)
- [The parts of `randomSplit` overlapped under a LIMIT, and above a stored join](random-split-under-a-limit.md)
- [A random text was computed twice for one comparison](random-text-computed-twice.md)
- [A WITH with rand() lost columns that were still read](random-with-loses-columns.md)
- [A frame of months or days had the wrong rows](range-frame-never-moves-back.md)
- [A RANGE offset was rounded to the type of the key](range-offset-rounded.md)
- [A RANGE offset lost its unit, or was added as a FLOAT](range-offset-takes-keys-type.md)
- [The parts of `randomSplit` over a join's RDD could overlap](rdd-random-split-overlaps.md)
- [A join's RDD lost and repeated rows when it was repartitioned and an executor died](rdd-repartition-after-a-loss.md)
- [A user who may write nowhere missed input while two NameNodes claimed to lead](read-only-user-misses-input.md)
- [A reader that skipped files read a crashed write as whole](readers-skip-markers.md)
- [Two readers of a join's RDD lost its rows, or waited for each other](readers-wait-for-each-other.md)
- [A client could not go on reading after a broken connection](reattached-client-loses-its-place.md)
- [A block that was closed by a recovery did not survive a loss of power](recovered-close-is-not-synced.md)
- [On another site's HDFS, a block that a recovery closed was not synced](recovered-close-on-another-hdfs.md)
- [One lost executor repeated and lost rows above a recursion or `aes_encrypt`](recursion-and-encryption-lose-rows.md)
- [A recursion made a DOUBLE of an account number](recursion-rounds-account.md)
- [A reduced query got a bound in place of its exact estimate](reduced-query-gets-a-bound.md)
- [A value that was refused as too large became a null](refusal-became-null.md)
- [With a full disk, `expire` and `add_user` were refused and took effect](refused-act-takes-effect.md)
- [A saved statement was answered with "Try later"](refused-reattach-says-nothing-happened.md)
- [After a loss, mappers fetched survivors outside the estimate](remapped-survivors-outside-estimate.md)
- [A DataFrame's temporary view kept a stored view's old definition](remembered-view-keeps-old-definition.md)
- [A remembered stored view read a folder past the night's pin](remembered-view-loses-pin.md)
- [Removed machines that booted again took all copies of new blocks](removed-machines-take-blocks.md)
- [The status let a worker's disk go before any of its blocks was copied](removed-worker-not-yet-missed.md)
- [The steps for removing a worker could change the coordinators](removing-a-worker-moves-coordinators.md)
- [A resumed night lost rows of an Iceberg table whose columns had been renamed](renamed-column-skips-pinned-files.md)
- [A repeated column took the name of another](renamed-column-takes-a-name.md)
- [A damaged copy was deleted on the strength of two unread ones](repair-trusts-unread-copies.md)
- [A backup that had succeeded was reported as bad input](repeated-backup-finds-its-own-folder.md)
- [The repeat of a saved DROP was refused](repeated-drop-is-forbidden.md)
- [A load was acknowledged, and its version did not exist](repeated-rename-is-acknowledged-unsaved.md)
- [A `df.write` that was run again doubled or lost rows](repeated-write-doubles-rows.md)
- [`INSERT ... REPLACE WHERE` was refused for a wrong reason](replace-where-is-forbidden.md)
- [A crash left a replaced file or table under another name](replaced-file-left-aside.md)
- [A replaced token still worked on a call that had been opened before](replaced-token-still-works.md)
- [A client that had all its rows was told that its query still ran](report-says-running.md)
- [A stock client's request hung at a gateway that was cut off from the cluster](request-hangs-at-cut-off-gateway.md)
- [A request could spin for ever before it had become a query](request-plans-without-a-limit.md)
- [A program that read a join's RDD again shuffled its rows again](rereading-outgrows-estimate.md)
- [A reduced query ran a second time behind its estimate](rerun-outgrows-estimate.md)
- [A restart just after `accept-loss` could leave the NameNode in safe mode](restart-forgets-accepted-loss.md)
- [A restore said "Restored", and left named nights out](restore-leaves-out-nights.md)
- [A data file that was put back was not verified again](restored-file-not-verified.md)
- [A result was deleted as another's drafts](result-deleted-as-drafts.md)
- [The folders above a result were not synced](result-folders-not-synced.md)
- [A scan of a result lacked the fixes of a table's scan](result-scan-lacks-fixes.md)
- [`results` gave last night's rows for a query that had failed](results-gives-older-night.md)
- [One flipped bit in a named result gave 744 of 1,000 rows](results-lack-checksums.md)
- [A resumed night published one result inside another](results-nest.md)
- [A resumed night kept the results of another store, time zone or setting](resumed-night-keeps-foreign-results.md)
- [A revoked user's sessions counted against a new user of that name](revoked-sessions-count-against-namesake.md)
- [A ring's window was an hour off when the clocks changed](ring-window-at-clock-change.md)
- [`rings()` rounded wide decimals](rings-round-wide-amounts.md)
- [An analyst could run shell commands on the executors through an argument of `rings`](rings-window-runs-commands.md)
- [`rollback` took `public.t` for a table of an analyst called `public`](rollback-misreads-public.md)
- [A rollback shared a table that its owner had made private](rollback-shares-private-table.md)
- [A ROLLUP over a join failed if its input had one column twice](rollup-over-a-repeated-column.md)
- [A ROLLUP over no rows had no total, and a total was sorted by the wrong value](rollup-totals.md)
- [A rounded choice did not equal itself](rounded-choice-differs-from-itself.md)
- [Behind a router, a deposed NameNode was believed](router-hides-failover.md)
- [An analyst's limit on rows held only for the cube](row-limit-bypassed.md)
- [A DELETE overwrote a column in the rows that it kept](row-operation-column-overwritten.md)
- [A stock client's query moved rows before it had an estimate](rows-move-while-connect-plans.md)
- [A load from an HDFS in safe mode failed with "Cannot set times"](safe-mode-refusal-names-no-way-out.md)
- [The same program could not resume its night](same-program-not-resumed.md)
- [A sample of a join, or any other choice over one, differed between its readers](sample-of-a-join-read-twice.md)
- [A quarantined backup was refused although its key was saved](saved-backup-is-refused.md)
- [A repeat of saved work was reported as failed](saved-repeat-is-refused.md)
- [Saved shards could name a key of an analyst's table, and wait for a disk for ever](saved-shards-name-private-key.md)
- [A secure node's scratch folder was open to the machine's other users](scratch-open-to-other-users.md)
- [A search took the first of two columns with one name](search-takes-first-of-two-columns.md)
- [The second copy of a shuffle's stored input was in no estimate](second-copy-outside-estimate.md)
- [A distinct count of sessions depended on the aggregate before it](session-counts-depend-on-order.md)
- [Sessions were not merged when grouped by their fields](session-fields-not-merged.md)
- [A session's Parquet settings changed stored values](session-settings-change-stored-values.md)
- [A session window was taken for an ordinary key](session-window-taken-for-a-key.md)
- [EXCEPT ALL failed if a side had one column twice](set-operation-with-a-repeated-column.md)
- [Two dashes cut a setting's value, or hid the next statement](set-value-cut-at-dashes.md)
- [A job over a query's RDD ran the join without the session's settings](settings-lost-under-an-rdd.md)
- [Computing a choice over a join once made good queries fail, or left them to Spark](shared-choices-break-good-queries.md)
- [A self-join of text files lost rows](shared-text-scan-drops-rows.md)
- [A shared view gave its reader's results](shared-view-gives-readers-results.md)
- [Quoted words made the shell repeat an `ALTER VIEW` on another view](shell-alters-namesake-for-quoted-words.md)
- [A shell that used `EXECUTE` still stops because of another client's view](shell-blamed-for-an-earlier-view.md)
- [After a failover the shell restored a view's earlier path](shell-failover-restores-old-view.md)
- [A shell that had renamed a view stopped at a failover](shell-lost-after-a-rename.md)
- [The shell lost its session at its second failover](shell-lost-at-second-failover.md)
- [After a failover the shell read another gateway's view](shell-reads-older-global-view.md)
- [The shell skipped statements with exit code 0, and ran some that were commented out](shell-splits-scripts-wrongly.md)
- [A shell stopped at a failover for something that it no longer had](shell-stopped-by-its-past.md)
- [A shell stopped at a failover because of another client's global view](shell-stops-for-anothers-view.md)
- [The shell did not take `SINCE VERSION` for a query](shell-takes-since-for-a-change.md)
- [The average of a short decimal was computed in doubles](short-decimals-averaged-in-doubles.md)
- [A query's shuffle files stayed on an executor that had been suspected](shuffle-files-outlive-their-query.md)
- [While two racks were silent, all three copies went to the third](silent-racks-leave-copies-in-one.md)
- [`--since` allowed a threshold in a divisor](since-allows-threshold-in-divisor.md)
- [`--since` gave no rows for a query that reads another's result](since-drops-chained-alerts.md)
- [`since` invented a total of outside rows](since-invents-outside-total.md)
- [`since` gave rows from outside the store as new](since-keeps-outside-rows.md)
- [`--since` missed the accounts that passed a threshold, and repeated old rings without a word](since-misses-thresholds.md)
- [`since` over a remembered stored view gave all tuples](since-over-remembered-view.md)
- [since refused a DataFrame over a replaced view](since-over-replaced-view.md)
- [`--since` refused a stored function whose body it allows](since-refuses-stored-function.md)
- [`--since` repeated an old ring when a second of its accounts was listed](since-repeats-listed-ring.md)
- [`since` repeated old rings after a reload, and missed those that an update made](since-repeats-or-misses.md)
- [A machine that was suspected and then lost could fail a single cell's query](single-cell-exhausted.md)
- [A full join had a single cell fetch its input twice](single-cell-fetches-twice.md)
- [The sketches of many splits passed Spark's limit on results](sketches-pass-the-result-limit.md)
- [A task that failed beside a second reader of a join lost its rows](slices-left-behind-a-second-reader.md)
- [One query whose planning never ended held up a whole night](slow-check-holds-up-night.md)
- [A slow PySpark client lost its query, and a killed one kept it](slow-client-loses-its-query.md)
- [Slow readers ran a gateway out of memory](slow-readers-crash-gateway.md)
- [Small replacements over local rows were refused as too large](small-replacements-refused.md)
- [A sort after the last join was in no estimate](sort-outside-estimate.md)
- [Sound Parquet files from DuckDB and pyarrow were refused](sound-parquet-refused.md)
- [An idle layout's spares could push the next layout into files](spares-push-a-layout-into-files.md)
- [Four of Spark's optimisations, and three bugs of Spark 4.1.3, gave wrong answers](sparks-unsafe-optimisations.md)
- [Spark's own wrong answers: a case, the cause and the fix of each](sparks-wrong-answers.md)
- [An RDD's `randomSplit` overlapped under a `LIMIT` that was sorted or grouped](split-limit-below-a-sort.md)
- [A remote query loses a checkpoint that its program has dropped](sql-loses-dropped-checkpoint.md)
- [A batch saved 17 as '17.0'](sqlalchemy-batch-alters-values.md)
- [The dialect let bytes become SQL](sqlalchemy-literal-is-read-as-sql.md)
- [The dialect made a day 20,521 days, and lost digits in `//`](sqlalchemy-miscomputes.md)
- [A stage computed every group for a reader that wanted one](stage-ignores-its-readers-filter.md)
- [With spare shards, a stage that was kept in place was exchanged after all](stage-in-place-loses-its-holders.md)
- [Stored rows that could be computed again failed their query](stage-not-computed-again.md)
- [A load into a restored store could not be read](stale-checksum-of-given-up-manifest.md)
- [A user who may write nowhere believed a leader that lagged behind a standby](standby-is-ahead-of-its-leader.md)
- [An `UPDATE` or a `MERGE` that named `_version` failed](statement-names-hidden-column.md)
- [The status suggested formatting a cluster that had data, and misnamed a safe mode](status-gives-wrong-advice.md)
- [The status said ready while no query could run](status-ready-while-nothing-runs.md)
- [The input that was said to stay was gathered into one task](staying-input-moves.md)
- [A stock client's query that a fault had failed did not begin with its code](stock-client-gets-no-code-for-a-fault.md)
- [A cancelled task's stop arrived late, and could cost its executor](stop-arrives-late.md)
- [A gateway whose driver had stopped gave PySpark an error without a code](stopped-driver-has-no-code.md)
- [An overwrite that the reserve stopped had deleted the previous result](stopped-overwrite-loses-result.md)
- [A store or a cluster's folder with `..` after a link lay elsewhere](store-after-a-link.md)
- [All writes stopped at 524,288 versions, whatever had expired](store-runs-out-of-versions.md)
- [Nested `LATERAL` subqueries with a `LIMIT` failed to plan](stored-copy-has-a-column-twice.md)
- [A stored function rounded its arguments](stored-function-rounds-arguments.md)
- [A part that was stored once raised errors on rows that its readers dropped](stored-rows-raise-unwanted-error.md)
- [Stored rows on disk seemed smaller than they were](stored-rows-sized-when-compressed.md)
- [A change to a table took one subquery's rows for another's](stored-subqueries-confused.md)
- [DELETE and UPDATE compared a stored subquery inexactly](stored-subquery-is-rounded.md)
- [A correlated subquery beside a union failed with "key not found"](subquery-and-union.md)
- [A subquery over the key of a ROLLUP failed in its tasks](subquery-misses-key-of-rollup.md)
- [A join in a single cell's subquery passed the first estimate](subquery-of-a-cell-outgrows-estimate.md)
- [A sweep gave a reader the rows of all parameters](sweep-mixes-rows-of-a-chain.md)
- [`cluster up` left the embedded store's pins and results behind](takeover-drops-pins-and-results.md)
- [`SmallExecutorsTest` got no executors if it ran after `SteadyMasterTest`](test-leaks-a-resource-profile.md)
- [`result_changes` compared text in a nested key as a number](text-in-nested-key-read-as-number.md)
- [A quoted account number matched its neighbours](text-meets-decimal-as-double.md)
- [The third loss of a layout's member failed a query](third-loss-of-a-layout.md)
- [A third worker took the coordinators out of the storage without draining them](third-worker-retires-datanodes.md)
- [Spark's pools of threads deadlocked a driver](thread-pools-deadlock.md)
- [A `CHECK`, a table function's subquery and `_metadata` of a result failed](three-needless-errors.md)
- [A filter on `to_timestamp` or `to_date` lost rows where the clocks change](time-function-compared-uncast.md)
- [A condition with a subnormal factor filtered rows that it passes](tiny-factor-becomes-a-range.md)
- [A secure cluster could not copy large blocks again](tls-drops-end-of-copy.md)
- [A request went on if its token was replaced before its query began](token-replaced-during-analysis.md)
- [Hadoop's tools could not write to a cluster with small disks](tools-lack-the-block-size.md)
- [A null-safe comparison with a subquery failed in a join](total-taken-for-a-join-key.md)
- [`network_bytes` left out copies, filters and repeated fetches](traffic-not-counted.md)
- [A transposed view mixed two versions](transposed-view-mixes-versions.md)
- [After a loss, a night kept its smaller layout although the executor was replaced](trimmed-layout-outlasts-the-loss.md)
- [A copy with a truncated `.meta` file counted as good until it was read](truncated-checksums-count.md)
- [A truncated block file was never replaced, and the cluster was called whole](truncated-copy-counts.md)
- [With three storage machines, a block with two damaged copies is never mended](two-damaged-copies-stay.md)
- [A path with `..` after a link loaded another file](two-dots-after-a-link.md)
- [Over 2 GiB of strings in a cell overflowed an int](two-gigabytes-of-strings-in-a-cell.md)
- [Two views of one folder, listed at different times, were joined as one source](two-listings-of-one-folder.md)
- [A night took two listings of one folder for one](two-listings-one-pin.md)
- [Two losses within seconds failed a query of our own clients](two-losses-fail-a-query.md)
- [A night that ended released the version of another night](two-nights-share-a-pin.md)
- [Two nights that began together at one URL read two versions](two-nights-share-one-folder.md)
- [Two overwrites at once left an empty folder](two-overwrites-leave-nothing.md)
- [A join mixed two readings of an RDD, and lost rows](two-readings-of-an-rdd.md)
- [Two outdated copies with different stamps were not both replaced](two-stamps-never-mended.md)
- [One query read two versions of a Delta table](two-versions-of-a-delta-table.md)
- [Two writes of one folder both succeeded, and left both results](two-writes-keep-both.md)
- [The loss of the mapper of several large splits exhausted the retry budget](unequal-mappers-exhausted.md)
- [After a failover, a shell's unpin() left the version held](unpin-after-a-failover.md)
- [A NameNode that could not prove its lead was believed](unproven-namenode-is-believed.md)
- [A copy was marked as damaged because its DataNode did not answer](unread-copy-marked-as-damaged.md)
- [A query that was not reduced got a bound in place of its exact estimate](unreduced-query-gets-a-bound.md)
- [A hub that the sample missed exhausted the heap](unsampled-hub.md)
- [A query with an unset variable was published as having no hits](unset-variable-finds-nothing.md)
- [An UPDATE could lose one row and double another if its subquery chose among spellings](update-chooses-two-spellings.md)
- [An UPDATE lost and doubled rows when its subquery was computed twice](update-reads-two-attempts.md)
- [An UPDATE stored one subquery's value for another's](update-stores-another-subquery.md)
- [An upgraded node restarted on the old build](upgrade-keeps-old-build.md)
- [During a rolling upgrade a gateway ran with executors of another build](upgrade-mixes-builds.md)
- [A load that uploads chose other files than one that reads in place](upload-chooses-other-files.md)
- [An upload was swept away half-way, and the rest of it was acknowledged](upload-swept-half-way.md)
- [USE let an analyst change another catalog](use-redirects-a-change.md)
- [A variable's value hid the rest of its line](variable-begins-a-comment.md)
- [The value of a variable escaped from a comment](variable-escapes-from-comment.md)
- [The variance of huge values was NaN](variance-overflows-to-nan.md)
- [Some variants were read unchecked](variant-read-unchecked.md)
- [A VARIANT variable changed its type in a failover](variant-variable-changes-type.md)
- [A chain of computed columns took exponential time](vector-columns-computed-again.md)
- [Each version kept every table in the heap and on the disk](versions-fill-the-heap.md)
- [A pinned session read the latest version through a temporary view or a SQL function](view-ignores-the-pin.md)
- [A stored view could not use `rings`, `paths` or `since`](view-lacks-table-functions.md)
- [`cluster status --wait` succeeded on a cluster that was not whole](wait-succeeds-when-not-whole.md)
- [A cluster was called whole just after a machine had left `storage`](whole-before-retired-storage-is-missed.md)
- [A cluster was called whole between two tries to copy a block](whole-between-two-tries.md)
- [A whole night took another night's new tuples for the whole result](whole-night-reads-new-tuples.md)
- [A cluster was called whole while a retired machine had the only copies](whole-while-copies-are-gone.md)
- [A cluster was whole although a copy was known to be damaged, or had lost a file](whole-with-a-bad-copy.md)
- [Some values beside a wide decimal are still rounded, and some good queries fail](wide-decimal-still-rounded.md)
- [A table of long texts was broadcast](wide-rows-are-copied.md)
- [Survivors that could never be fetched were computed again without end](wide-survivors-loop.md)
- [A single cell was sized by the average row](wide-survivors.md)
- [The store told Spark that wide tables were small](wide-tables-in-sparks-joins.md)
- [A WITH over the store's tables chose other rows for each reader](with-chooses-twice.md)
- [A subquery that read the outer row through a WITH failed in its tasks](with-hides-distant-correlation.md)
- [A gateway that woke after a takeover undid calls that its successor had confirmed](woken-gateway-undoes-confirmed-calls.md)
- [A written cast was taken for an implicit one](written-cast-taken-for-implicit.md)
- [A sound file with a wrong `.crc` was refused in a read-only store](wrong-crc-in-read-only-store.md)
- [A wrong cluster file made a coordinator of a machine without data](wrong-file-promotes-worker.md)
- [A self-join over XML with one bad value lost rows](xml-self-join.md)
- [Members of ZooKeeper kept different data under the same numbers](zookeepers-keep-different-data.md)
