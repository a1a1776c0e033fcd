# A night on 500 machines stalled when every pair of them was connected

**Found by.** [Our run on 500 machines](../measurements/five-hundred-machines.md), with default settings.

**How it showed.** No result came for 340 s. Layouts broke nine times on time-outs between executors, and fetches failed from executors that were alive. Hundreds of machines had a silent link to one of three others, which still reached the gateway.
The one that we looked at was idle. We cut the power of those three, and the first result came 24 s later. The night ended after 706 s, with the same answers as on a sound network.

**Cause.** Up to 512 executors, a reader of one of Spark's shuffles asked each mapper directly, however small its blocks were. So one shuffle among all of them needs about 250,000 connections, each with a tunnel and a TLS handshake. The first fetch failed in such a shuffle, probably the warm-up's, 62 s into the night.
One executor had 480 to other peer ports, where its row and its column need 44. The limit of 512 had been a guess between 250, which held, and 1,000, which did not.
On the same machines with everything relayed, the warm-up met no time-out and the night took 246 s. That night did not follow a restart, so the two runs differ in more than the setting.

**Fix.** Everything is relayed above 256 executors. Among 497 that gives the routes of the run that held. The changed build itself has not run on so many.

**Test.** `RelayGridTest`, which checks only the routes, since one computer's network does not break in this way.

**Cost.** From 257 to 512 executors, a layout's rows and Spark's shuffles cross the network twice. That was not timed.

**Still open.** An executor that has lost many of its links, but not the one to the gateway, is left out of a layout only for a while, and keeps getting tasks. We do not know whether the night would have ended by itself, and have not tried to force this with cut links on one computer.
