# `CREATE` dropped lengths and a default collation in silence

**Found by.** An independent tester.

**How it showed.** A `VARCHAR(3)` column took longer text, a `CHAR(3)` was not padded, and a view's `DEFAULT COLLATION` had no effect.

**Cause.** A table's text types were all stored as `STRING`, and a view stored only its query.

**Fix.** Both are refused, as `NOT NULL` and a table's `DEFAULT COLLATION` already were, and the error says what to write. `CREATE TABLE ... AS` still stores another catalog's `VARCHAR` as `STRING`.

**Test.** `ChangesTest.aLengthThatWouldNotBeKeptIsRefused` and `aCollationIsKeptOrRefused`.

**Cost.** Such statements must be edited.
