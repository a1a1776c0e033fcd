# 1.4 found the key 1 in a map and in a PIVOT

**Found by.** The author of [the fix for long decimals](common-type-drops-digits.md).

**How it showed.** `map(d, 7)[1.4]` gave 7 where `d` was 1, and the cell of `PIVOT (... FOR d IN (1.4))` had the rows of 1.

**Cause.** Spark casts both to the type of the key.

**Fix.** A subscript that the cast would change finds nothing. A `PIVOT` refuses such a value, whose cell could never have a row.

**Without ANSI mode.** Spark also casts a text to the type of the integer that it is compared with, so `id = '1.4'` matched 1, also in a `DELETE`. Both sides now become `NumberKey`s.
A constant that the cast leaves whole, such as `'1'`, keeps Spark's plan. A text that Spark reads as NULL stays NULL.

`int(x)` and `bigint(x)` had to count as written casts for that. They had not, so `map(1, 7)[int(1.4)]` found nothing.

**Test.** `TextAndDecimalsTest.otherValuesPass` and `aValueThatTheCommonTypeWouldChangeIsRefused`, and `aFractionMatchesNoWholeKey`.

**Cost.** Such a subscript is cast twice. A `PIVOT` takes one more round of the analyser. Without ANSI mode, comparing a column of text with an integer builds two strings for each row,
and has no vector kernel; a written cast avoids that. A query with `int(x)` or its kin has a new digest. No time was measured.
