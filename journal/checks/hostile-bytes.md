# Fuzzing what we parse

Four things take bytes that may be damaged or hostile. Jazzer fuzzes each, guided by the coverage of our own classes. CI gives each some
thousands of inputs; for a long run:

    mvn test -Pfull -Dsurefire.failIfNoSpecifiedTests=false -Dinputs=1000000 -Dtest=BlockFuzzTest

| Target | Test | At | Inputs | Crashes | Seconds, on a busy machine |
|---|---|---|--:|--:|--:|
| The tile decoder | `TileBlockFuzzTest` | `056674d` | 1,000,000 | 0 | 43 |
| The manifest | `VersionManifestTest` | `056674d` | 1,000,000 | 0 | 135 |
| The cluster file | `ClusterFileFuzzTest` | `056674d` | 1,000,000 | 0 | 84 |
| Our SQL: guards, procedures and `rings` | `StatementFuzzTest` | `2b6ec7b` | 1,000,000 | 0 | 546 |

The first two are checksummed, so their targets repair the checksum of each input; otherwise no mutation would reach the decoder.

Fuzzing looks for crashes, and an analyst who gets past a guard causes none. It found none of the ways in that
[a second reading](../decisions/guarding-connect.md) did.
