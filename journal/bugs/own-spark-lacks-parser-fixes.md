# A site's own Spark lacked the fixes of parameters and variables

**Found by.** A review of the limits in our documents.

**How it showed.** With `RuntimeExtension`, `5-:d` with -1 started a comment, and an unset `${variable}` was empty.

**Cause.** Those fixes were in the gateway's parser, which on a site's Spark saw only our own statements.

**Fix.** `GuestParser` applies them before it hands a statement to the site's parser. Spark Connect 4.1.4 keeps positional parameters in order by itself, so putting them
back in order would have mixed them up there. `PositionalParameters` now acts only for the planner of 4.1.3.

**Test.** `test_the_sites_own_statements_keep_their_parameters_and_variables`, in `test_own_spark.py`.

**Cost.** A site's statement with an unset variable now fails. `spark.hypercube.fixes=false` gives Spark's behaviour.
