# On a site's own Spark, EXPLAIN carried out an EXECUTE IMMEDIATE

**Found by.** An independent tester.

**How it showed.** `EXPLAIN EXECUTE IMMEDIATE "INSERT OVERWRITE DIRECTORY ..."` emptied the folder.

**Cause.** Spark runs the text while it analyses the statement. [The first fix](explain-carries-out-statement.md) guarded only our own drivers' parser.

**Fix.** `ExplainCube`, which runs every `EXPLAIN` of a session with our extension, refuses an `EXECUTE IMMEDIATE` unless its text is a literal query.

**Test.** `ExplainTest.norIsOneThatIsGivenAsText` and `aQueryThatIsGivenAsTextIsExplained`.

**Cost.** A text that is computed or lies in a variable is refused, even if it is a query.
