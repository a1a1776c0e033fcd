# The shell called a saved load cancelled

**Found by.** The audit of `167f65e`.

**How it showed.** Ctrl-C just after a load's rename printed "The query was cancelled", seven times of seven, and the version was there.

**Cause.** Spark Connect answers an interrupted request in the same words whatever it has done. The shell doubted a statement only if it had lost its gateway, and took the failures of the requests that follow a statement for the statement's own.

**Fix.** A statement that cannot be repeated is in doubt, with `OUTCOME_UNKNOWN`, unless its gateway refused that very statement or found a mistake in it.

**Test.** `FailoverTest.soMayOneThatIsInterrupted`, and `aStatementThatItsGatewayRejectsIsNotInDoubt` for the other side.

**Cost.** A `CALL` that is stopped in good time on a cluster is also reported as in doubt, and so is a command such as `INSERT OVERWRITE DIRECTORY` that fails for an unexplained reason.
