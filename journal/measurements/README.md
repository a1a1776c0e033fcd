# Measurements

Where the time, memory and rows went, at the commit that each entry names. [Performance](../../docs/performance.md) has the present figures.

- [The first races on a cluster](cluster-baseline.md)
- [What a pass costs on 250 machines](cost-of-a-pass.md)
- [What a night's query costs apart from its join](cost-of-a-query.md)
- [What the bug round cost a load and two nights](cost-of-the-bug-round.md)
- [What the fixes cost the nights](cost-of-the-fixes.md)
- [Figures of earlier builds](earlier-figures.md)
- [Fewer rows: what each means saves](fewer-rows.md)
- [What many VMs showed that one machine had not](first-run-at-scale.md)
- [Where the full night's time goes, on 2,000 workers](the-full-night.md)
- [The full night ends, in 367 s](the-second-full-night.md)
- [500 machines, ten of which lose power](five-hundred-machines.md)
- [Does a gateway leak?](gateway-memory.md)
- [What a night pays for losing its gateway](losing-a-gateway.md)
- [Where the heap went](memory.md)
- [What the operators cost on nights that nobody has tuned for](operator-costs.md)
- [Placement under a simulated host](placement-simulation.md)
- [Racing DuckDB, and finding where the CPU time goes](racing-duckdb.md)
- [The ladder of real clusters](the-ladder.md)
- [A local yardstick for slow machines](the-local-yardstick.md)
- [Timing the build with narrow indexes](timing-the-narrow-indexes.md)
- [Joins and stages on nights that nobody has tuned for](unseen-nights.md)
- [What the fixes at the limits cost](what-the-fixes-at-the-limits-cost.md)
- [What four withdrawals cost the night](withdrawals.md)
- [Work that grew with the files and the shards](work-for-each-shard.md)
