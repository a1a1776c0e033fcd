# After a failover the shell read another gateway's view

**Found by.** A tester of the clients.

**How it showed.** A shell replaced a global temporary view and lost its gateway. Its next query read the other gateway's older view of that
name, with no warning.

**Cause.** `session_state` listed neither global views nor those in `spark_catalog`, so the shell did not check them.

**Fix.** They are listed for operators. The shell stops if the next gateway has another definition of one that its statements changed or
named. It does not make them again, since other sessions share them; if one is missing, only the queries that read it fail.

**Test.** `theNextGatewaysViewIsNotTakenForTheSessionsOwn`, in `FailoverTest`.

**Cost.** Such a session ends. A shell of an earlier build that sees a shared view dropped fails at its next failover.
