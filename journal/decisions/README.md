# Decisions

Each entry has the problem, the options that were tried with their numbers, and the reason for the choice.

- [Batches, the order of the loops, and sums](batches.md)
- [Starting from another form's covering query](borrowed-covers.md)
- [Bounding groups and plans](bounding-groups-and-plans.md)
- [Bounds, however they are spelled](bounds.md)
- [What a reduced query promises before its first pass](ceilings.md)
- [Changing tables](changing-tables.md)
- [A feed that runs for ever](a-feed.md)
- [A store that does not age: short manifests, and packs](a-store-that-does-not-age.md)
- [The cluster as a value, and magnified data](cluster-model.md)
- [A cluster's cold start](warming-up.md)
- [A cluster's fixed costs](a-clusters-fixed-costs.md)
- [The cold start of a night](cold-start.md)
- [Keys that collide](colliding-keys.md)
- [Computed inputs as temporary tables](computed-tables.md)
- [The journals confirm the NameNode's lead for every call](confirming-the-lead.md)
- [A first line that is a valid header is taken for one, and named](csv-header-by-form.md)
- [A line that is a valid payment is saved](csv-summary-rows.md)
- [CSV: exact values, and the number of the bad line](csv.md)
- [Bounds from the layout's degrees](degree-bounds.md)
- [Tighter bounds, and why a staged query's is still loose](tighter-bounds.md)
- [Leaving joins to Spark](doing-no-harm.md)
- [Equal queries run once](equal-queries.md)
- [Facts: what the shards work out once for all queries](facts.md)
- [Lookups in large tables, and what else the executors spent on analysts' SQL](lookups-in-shards.md)
- [The executors' CPU time on a cold cluster](executors-cpu.md)
- [Counting a chain's paths below other operators](eager-counts.md)
- [Fewer stages and tasks](fewer-stages-and-tasks.md)
- [What the estimate means for a query of several blocks](estimates-of-several-blocks.md). **Superseded** by [One estimate for the whole query](one-ledger.md)
- [One round for many queries](families.md). **Superseded** by [Reduce, then join](reduce-then-join.md)
- [The fixed costs of a night](fixed-costs.md)
- [A night over tables that others keep](foreign-tables.md)
- [Questions about the graph](graph-questions.md)
- [Searching a graph in place](searching-in-place.md)
- [Letting 400 analysts into one Spark driver](guarding-connect.md)
- [Joins that left cores idle](idle-cores.md)
- [Leaving rows where they lie](in-place.md)
- [The local join](kernel.md)
- [Expressions as kernels over words](kernels.md)
- [Running, and checking, a night that is too large to repeat](large-runs.md)
- [A large run that is secure, and one of other SQL](large-runs-of-other-sql.md)
- [Sides that are too large to copy, and stages that are too large to lay out](large-sides.md)
- [The launcher: builds that never change, and an archive of the libraries only](launcher.md)
- [Layered SQL](layered-sql.md)
- [Layout at load: the encoding pays, and sorting does not](layout.md)
- [Less work in a pass](less-work-in-a-pass.md)
- [Load versions: one rename, and nothing else, publishes](load-versions.md)
- [Planning and running a long round](long-rounds.md)
- [Where the join meets Spark's optimiser](meeting-spark.md)
- [The memory of reductions at full size](memory-of-reductions.md)
- [Moving executors between gateways](moving-executors.md). **Superseded** by [One active gateway](one-active-gateway.md)
- [Plain names](names.md)
- [Narrow indexes, and one region at a time](narrow-indexes.md)
- [In which order a night runs its queries](night-order.md)
- [The night runner: a thin client that trusts only published folders](night-runner.md). **Superseded** by [A night that needs no client](night-without-a-client.md)
- [What a night's queries share](night-sharing.md). **Superseded** by [Reduce, then join](reduce-then-join.md)
- [A night that needs no client](night-without-a-client.md)
- [Cliffs in the local join](no-cliffs.md)
- [Cliffs in pairs and frames](pairs-and-frames.md)
- [One active gateway](one-active-gateway.md)
- [One estimate for the whole query](one-ledger.md)
- [What one lost machine may cost](one-lost-machine.md)
- [One pin for a table, whatever its names](one-pin-for-a-table.md)
- [One scheduler](one-scheduler.md)
- [One version for a request, and for a session that moves](one-version-per-request.md)
- [Ordering the passes](ordering-the-passes.md)
- [Placement that is ours](placement.md)
- [A DB-API driver, a SQLAlchemy dialect, and dbt](python-tools.md)
- [Cancelling a query, and freeing and bounding its scratch space](query-scopes.md)
- [Racks](racks.md)
- [A lost or slow machine costs its own shards](recovery-by-shard.md)
- [Two holders for each shard, and reductions that change between them](two-holders.md)
- [Reduce, then join](reduce-then-join.md)
- [An exchange that grows as the square root of the cluster](relaying.md)
- [Charging what Spark fetches again](repeated-fetches.md)
- [Keeping which keys repeat](repeated-keys.md)
- [The night's page: data in a file that draws itself](report-page.md)
- [Requests that the stock client sends twice](requests-sent-twice.md)
- [Writes whose outcome is in doubt](writes-in-doubt.md)
- [Which results a resumed night keeps](result-provenance.md)
- [A machine that returns with an empty or an old disk](returning-machines.md)
- [Rounding a fold](rounding-a-fold.md)
- [Long reductions, and the end of a night](long-reductions.md)
- [The night's end: the longest work first, and what a result costs](the-nights-end.md)
- [One ledger for the rows that a query moves](row-ledger.md)
- [Probes on clusters](probes-on-clusters.md)
- [The rows that have a figure of their own](rows-outside-the-estimate.md)
- [A budget for each key's searches](search-budget.md)
- [The semi-join's loops, and the bytes of its masks](semi-join-kernel.md)
- [The work that was set aside](set-aside.md). **Superseded** by [One scheduler](one-scheduler.md)
- [Stored functions, expanded in place](stored-functions.md)
- [A sweep is one lateral join](sweeps.md)
- [Shaping the manual](shaping-the-manual.md)
- [The search for shares](share-search.md)
- [One cube for several queries: measured, and not built](sharing-a-cube.md)
- [Cells that do not fit](sifting.md)
- [Not waiting for a silent machine](silent-machines.md)
- [A crawling machine counts as a dead one](slow-machines.md)
- [What is new since a version](since.md)
- [Named nights, and what has changed between two](named-nights.md)
- [What `results('x')` means, and when](resolving-results.md)
- [How a backup takes a night that is running, and how a restore gives it back](nights-in-backups.md)
- [Skew: weighted slots and split blocks, against SharesSkew](skew.md)
- [Everything through CALL](sql-surface.md)
- [Stages, and a root operator that reduces when it runs](stages.md)
- [Gateways that stall, crash, or never start](stalls-and-crashes.md)
- [Publishing the files of a `df.write`](publishing-files.md)
- [A standing layout, and seeks](standing-layout.md)
- [Merging shards](merging-shards.md)
- [Saved shards](saved-shards.md)
- [Standing on Spark](standing-on-spark.md)
- [Storing the layout](storing-the-layout.md)
- [A layout that is short of room](a-layout-short-of-room.md)
- [Telling a client that its connection is gone](stray-clients.md)
- [Keeping the daemons alive, and quick to notice silence](supervising.md)
- [One queue for all tests](test-suite.md)
- [The race runs on a cluster](the-cluster-race.md)
- [The time to a night's first result](the-first-result.md)
- [The tile shuffle, and an estimate that is exact](tile-shuffle.md)
- [Errors are known by their types](typed-errors.md)
- [Groups, sorts and windows over batches](vector-grouping.md)
- [Joins as vector operators](vector-joins.md)
- [From the shards to the result in batches](vector-pipelines.md)
- [Wide jobs: launching a job without Spark's scheduler](wide-jobs.md)
- [Shuffles in lanes, and a grid's computed inputs](shuffles-in-lanes.md)
- [What a query costs the gateway, and what grows with the cluster](the-gateways-load.md)
- [The gateways' CPU time in a cold night](the-gateways-cpu.md)
