# A join listed no input files

**Found by.** A tester of the clients.

**How it showed.** `inputFiles()` of a join was empty on a user's own Spark.

**Cause.** Spark looks for files in the optimised plan, where a block is a leaf.

**Fix.** A block, and a subplan that is computed once, list the files of the plan that they stand for.

**Test.** `aJoinListsItsFiles`, in `FileInputsTest`.

**Cost.** None.
