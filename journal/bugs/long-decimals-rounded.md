# Spark rounds or loses long decimals as it negates or casts them

**Found by.** `KernelFuzzTest`, in its first two runs. The kernels gave the exact value, and Spark 4.1.4's generated code did not.

| Case | Spark gave | Right | Cause |
|---|---|---|---|
| `-x` or `abs(x)`, where `x` has 36 digits that end in `111` | `...100` | `...111` | It negates a Scala `BigDecimal`, which rounds to 34 digits. With 38 nines that overflows |
| `CAST(9.999999999999999999 AS INT)`, in ANSI mode or with `try_cast` | 10 | 9 | A cast to INT, SMALLINT or TINYINT goes through a double, unless the decimal happens to be held in a `Long` |
| `try_cast(CAST(x AS DECIMAL(38, 19)) AS BIGINT)`, where `x` is 0.01 | NULL | 0 | A decimal that is held in a `Long` is divided by an entry of a table of powers of ten, which ends at 10^18. A plain cast fails |

**Fix.** `ExactDecimals`, which is a part of `MendScalarFunctions`. It changes only expressions whose types can hold such a value.

- Negation and `abs` become subclasses of Spark's own expressions that keep every digit. A call of a function of ours would have been plainer,
  but band conditions such as `abs(a - b) <= c` over wide sums would then no longer be recognised.
- A checked cast goes by BIGINT. An overflow's message then names BIGINT as the source's type.
- A decimal with over 18 places is written to a row and read back before it is cast to an integer.

**Test.** `LongDecimalsTest` also runs each case without the fixes, and demands a different answer there.

**Not mended.** `substring` of a string that ends in the middle of a character, and so is not UTF-8, reads up to three bytes beyond that string.
