# A negative parameter started a comment, and a timestamp moved by an hour

**Found by.** A tester who read the fix for parameters that became SQL, and a tester of the clients.

**How it showed.** `WHERE id > 5-:d AND id < 9` with -1 for `d` lost the rest of its line, and gave too many rows. A later parameter with a line
break in it then became SQL. In New York's time zone, 06:30 UTC on 1 November 2026 was read as 05:30 UTC.

**Cause.** Spark 4.1.3 pastes each value into the statement's text, which gave `5--1`. It writes a timestamp as a local time without an offset,
and that names two instants when the clocks go back.

**Fix.** `PastedParameter` gives Spark a text with a space on either side, in which every timestamp is in UTC, also within arrays, maps and structs.

**Test.** `test_parameters.py`, with named and positional values and with `EXECUTE IMMEDIATE`.

**Cost.** None. The fix is in the gateway's parser, so a Spark of one's own with only our extensions lacks it.
