# EXPLAIN carried out the statement that it was to explain

**Found by.** The audit of `167f65e`.

**How it showed.** `EXPLAIN CALL expire(1)` deleted versions, `EXPLAIN CALL load(...)` loaded, and `EXPLAIN INSERT OVERWRITE DIRECTORY`
emptied the folder. Two other ways in did the same: a Spark Connect request for the schema or plan of a command, and `check` of a command
with a computed name, such as `DROP TEMPORARY FUNCTION IDENTIFIER('ke' || 'pt')`.

**Cause.** Spark calls procedures, scripts and `EXECUTE IMMEDIATE` during analysis, and runs other commands just after it. `ExplainCube`
analysed the raw statement a second time unless its root was a `Command`, which these are not yet. `QueryAnalyzer` had a list of its own,
which missed the commands that the parser builds only once their name is known. Nothing looked at analysis requests.

**Fix.** `StatementKind.isQuery` is the one test of a parsed plan. `ExplainCube` estimates only queries, and leaves the rest to Spark. In
our own drivers, `PlanningGuard` refuses any other statement under `EXPLAIN`, also within a script, in the procedures that take a query, and
in an analysis request. It also refuses an analysis request that would change the catalog. `DESCRIBE QUERY` was safe, by Spark's grammar.

**Test.** `ExplainTest.aStatementThatWritesIsNotCarriedOut`, `ProceduresTest.whatOnlyPlansRefusesACommand` and
`aComputedNameDoesNotPassACommandOffAsAQuery`, and `test_planning.py` with the stock client.

**Cost.** Our drivers no longer explain commands, even harmless ones. On a user's own Spark, `EXPLAIN EXECUTE IMMEDIATE` is left to Spark,
which runs the statement once. A second reader saw Spark do so without the extension too. [A later fix](explain-runs-execute-immediate.md) refuses it.
