# Five or more positional parameters got each other's values

**Found by.** A developer who tried to get round the gateway's guards.

**How it showed.** `spark.sql("SELECT ?, ?, ?, ?, ?, ?, ?", [1, 2, 3, 4, 5, 6, 7])` gave 6, 2, 5, 3, 4, 1, 7. We met it while reading how Spark pastes
parameters into SQL.

**Cause.** The fault is Spark 4.1.3's. It resolves the values in a map, under the names `_pos_0` and so on, and gives the parser that map's
values. A Scala map of more than four entries is in the order of their hashes.

**Fix.** `PositionalParameters` builds a map of the same names, and so learns where each value belongs. Spark 3's clients send their values in
another field, which reaches the parser mixed up on one path and in order on another, so more than four are refused there.
A Spark that mends this will fail the test, and the class must then go.

**Test.** `test_parameters.py`, with 4, 5, 7 and 200 values, in a query and in a command.

**Cost.** None for a client of Spark 4. The fix is in the gateway's parser, so a Spark of one's own with only our extensions lacks it.
