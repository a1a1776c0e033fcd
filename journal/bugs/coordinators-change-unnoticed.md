# A node did not notice that the cluster file had changed the coordinators

**Found by.** A tester of the operator's tools, by reading. No loss was shown.

**How it showed.** By default the coordinators are the first three machines. An operator who took one of those out of the file, as if it were a worker, made the fourth a coordinator and renumbered ZooKeeper's servers. The guide only warned of it.

**Cause.** Nothing on a machine recorded who the coordinators were.

**Fix.** Each machine records their names in `data/NAME/coordinators`. Once it has a journal or stores blocks, it refuses to start with a file that names others, or these in another order.
At first only coordinators did so. A tester who read the fix had a wrong file promote a worker, which then refused the right one. A worker without storage needed [another fix](wrong-file-promotes-worker.md).

**Test.** `FixedCoordinatorsTest`.

**Cost.** A machine has one more small file. One from an earlier build believes the cluster file at its first start.
