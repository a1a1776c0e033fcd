# A store that does not age: short manifests, and packs

## The problem

[The first design](load-versions.md) gave each version a manifest that names every table, and kept it for good. Our users are 400 analysts with tables of their own, beside a feed. A tester found what that costs:

| What | Grew with | Came to |
|---|---|---|
| [A write](../bugs/many-tables-slow-every-write.md) | Tables | 7 ms for each, on a cluster |
| [The heap, and the manifests on disk](../bugs/versions-fill-the-heap.md) | Tables times versions | 208 bytes and about 130 for each pair |
| [The folder `versions`](../bugs/store-runs-out-of-versions.md) | Age | No write at all after 524,288 versions |
| [A wide load's wait](../bugs/load-starves-beside-feeds.md) | Feeds | For ever |

One rename still publishes, and no stored file had to change. The options below were judged on paper; only the chosen ones were built.

## Short manifests

| Option | Why not |
|---|---|
| Changes since the version before, and a whole manifest at every Kth | Still tables times versions, divided by K. If K grows with the tables, so does the chain that a new process reads |
| Shared pages of tables in `data` | One damaged page loses those tables in every version. The collector and backups would have to learn of them |
| **Changes since a base, as in Subversion's skip-deltas** | Chosen. The base follows from the number, a chain has at most 17 links at 100,000 versions, and each change is listed about as often |

Plain skip-deltas would have weakened a guarantee: a lost manifest used to cost only its own version. So even and odd versions have separate chains, and a manifest lists what differs from its base *or* from its predecessor.
If its chain is broken, it is applied to the predecessor, whose chain has none of the same files. That doubles the bytes. A manifest also names the loads of both, so one that was put back from another history is refused.

Up to 32 tables fit a block of the disk anyway, so such a store keeps the first format.

In the heap, versions share a persistent tree, which is Scala's. A cache that only weighed its entries would not have been enough, since `expire` and `backup` hold all readable versions at once.

## Packs

| Option | Why not |
|---|---|
| Subfolders by the thousand | No folder fills, but the NameNode's heap and each backup still gain three files for each version: 9 million a year at one append in 10 s |
| Deleting expired manifests | Keys, `since` and the rights to old versions need them |
| Packing only the oldest, without gaps | Simpler, but one long pin would stop it |
| **Packs of 10, 100 and 1,000** | Chosen. With fixed sizes a reader needs no listing and no index, and a pinned version keeps only a few dozen files |

The first design's first trap comes back: a load that slept could take the name of a deleted manifest. So each transaction's draft says which version it began after, at no extra call, and the packer deletes nothing beyond the oldest of those.
A draft of an earlier build says nothing, and stops all deleting. Neither a clock nor a lease is involved.

Three more traps were found on paper.

- **A process that last saw version 10 asks only whether 11 exists.** If 10 stays for a pin while 11 is packed, it would never see a later version. So a manifest that stays keeps its successor's marker, and the process checks its own manifest *after* asking.
- **A backup lists files, and copies them later.** It takes a lease first. The packer writes its packs, then looks for such leases, and only then deletes.
- **One pack could hold both chains of the latest version.** So the manifests that readable versions build on keep their own files too.

## Wrong guesses

- Surviving one lost manifest seemed enough. But an operator may give up any number of expired ones, and [two made the store unreadable](../bugs/expired-manifests-held-live-tables.md). The oldest readable version now has a whole copy.
- A listing can miss a manifest that is packed meanwhile, so the first code probed on from the listing's newest, one version at a time. In a test with random pauses, slow readers chased the feed for ever. They now jump to the highest attempt.
- The index of keys proved each thousand by its last manifest, which now meant reading every pack. Each of its files now vouches for the one before.

## Measured

`bench/run store --changes 400`, on an embedded store with 8 cores of a machine that had over 100 runnable threads, so the times are rough. One run each.

| Store | Files of versions | Their MB | An append, s | A process's first, s | 20 tables, s | Beside 4 feeds, s |
|---|--:|--:|--:|--:|--:|--:|
| New | 3 | 0.001 | 0.23 | 2.9 | 2.6 | 8.7 |
| 4,000 views | 8,003 | 8.6 | 0.20 | 2.1 | 2.5 | 4.8 |
| 100,000 versions | 200,001 | 54 | 0.25 | 2.6 | 2.7 | 7.5 |
| The same, expired | 147 | 1.2 | 0.24 | 3.7 | 2.8 | 5.9 |

With `--machines 3 --stores expired --appends 20`, on a still busier machine, an append took 1.6 s in the new store and 1.0 s after 100,000 expired versions. The 20 tables took 15 s beside the feeds in both.

Whole manifests would take about 1 GB for the 4,000 views. The 100,000 versions repeat the same snapshots, so they say nothing of a table that has 100,000 files because it was never compacted.

For a minute at a time, three writers, two expirers, readers, pins and backups shared a store, each with random pauses of up to 2.5 s in its calls to the disk. In 6,800 versions none was stale, wrong or numbered twice, and 26 backups were restored whole.

## What it costs

- Among over 32 tables, an unexpired manifest that is lost together with another can cost later versions, and a pack has the keys of up to 1,000.
- An earlier build refuses such a store and changes nothing, but calls its manifest damaged or lost. Nothing that it reads could make it say more. This build names a later format as such.
- Packs grow by one for each 1,000 versions, and the index of keys by 8 bytes of heap for each version.
- `expire` and `backup` still read every readable version's snapshots.
