# `cluster status --wait` succeeded on a cluster that was not whole

**Found by.** A tester of the operator's tools, from reading.

**How it showed.** With a machine down, the command waited for two minutes, printed "Ready, but not whole" and exited with 0. A script that
restarts one node after another would go on, and take a second machine away.

**Cause.** It shared its wait with `cluster up`, for which a ready cluster is enough.

**Fix.** It fails with `CLUSTER_NOT_READY`, and names the first problems.

**Test.** `ClusterStatusTest` holds the refusal. No test runs the command itself, since that would wait for two minutes.

**Cost.** A script that used `--wait` to learn that queries can run on a cluster which lacks a machine must read `ready` from `status --json`.
