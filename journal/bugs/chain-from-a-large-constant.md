# A short chain of calls from a large constant could fill a gateway

**Found by.** The developer of [the bound on long chains](constant-through-an-equality.md), by reading.

**Cause.** The optimiser could fold eight growing calls without a bound, whatever the size of the constant that an equality put in their column's place. And the count of calls began anew at a union, which took it from its first branch.

**Fix.** The larger a plan's largest constant, the fewer calls stay unbounded: none can make over 32 MiB. A union's column has the count of its longest branch.

**Test.** `norDoesAShortChainFromALargeConstant` and `norDoesAChainThroughTheLaterBranchesOfUnions`, in `ValueLimitsTest`.

**Cost.** In a plan with a large constant, more string calls are measured for each row.
