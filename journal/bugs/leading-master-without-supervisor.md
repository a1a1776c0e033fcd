# Nobody replaced a frozen gateway while the leading master's supervisor was frozen

**How it showed.** In a shaken run of `GatewaysTest`, no standby took over in five minutes. The test freezes the active gateway and that machine's supervisor.

**Cause.** Only the leading master's supervisor dismisses a silent gateway. The test assumed that it is on another machine, but two races at the start decide that.
In the logs of the suite's clusters, `m1` had the first active gateway in 2 starts of 21, and the first leading master in 9 of 25. If those are independent, about 3% of ordinary runs would fail.

| Option | Verdict |
|---|---|
| The test moves the lead first | No. The cluster really did stand still, and also called no master the leader, so that no worker or gateway could restart |
| The master drops a gateway that has not spoken for 90 s | No. It would hide a supervisor that dismisses nobody, which is the bug that the test was written for |
| **A leader exits when its supervisor has been silent for three patiences** | Built. Its successor drops the gateway, which does not answer it |

The supervisor writes an empty line to the leader's input at each look. A master counts silence only from the first such line, so if both have lost their supervisors, the second stays.

With the gateway and both supervisors frozen on purpose, the standby had all three executors after 40 s, in one run. `GatewaysTest` is unchanged, and meets this arrangement only by chance.
`SteadyMasterTest` holds the count.

**The race at the start.** The first gateway is meant to become active, since its machine leads nothing else. Its head start of 1.5 s was lost in 4 starts of 29. The other gateways now also
stand for election only after their warm-up, which takes 5 to 10 s on a busy computer. If the first is absent, the executors therefore start that much later.
