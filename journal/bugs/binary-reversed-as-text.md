# `reverse` read a BINARY as text

**Found by.** A comparison with Spark 4.3.

**How it showed.** `reverse(X'12C3A9')` gave the text of `C3A912`.

**Cause.** Spark 4.1 casts the argument to text, and so keeps the order of any bytes that look like one character.

**Fix.** `ReversedBytes` gives a BINARY with the bytes in reverse order.

**Test.** `FixedInLaterSparksTest`.

**Cost.** The result's type changes. Cast the argument to `STRING` for the old result.
