# A shared view gave its reader's results

**Found by.** An independent tester.

**How it showed.** Bo read Ada's view over `results('alerts')`, and got his own night's alerts. An operator got `RESULT_NOT_FOUND`.

**Cause.** `ResultLookup` chose the nights by the reader alone.

**Fix.** It takes the nights of the definition's owner, and then keeps those that the reader may read. So Bo is refused, whether or not the result exists.

**Test.** `test_a_shared_definition_means_its_owners_results`.

**Cost.** An operator's view no longer gives each analyst the results of their own night under a name without their folder.
