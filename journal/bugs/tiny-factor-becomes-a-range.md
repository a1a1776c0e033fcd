# A condition with a subnormal factor filtered rows that it passes

**Found by.** The audit of `167f65e`.

**How it showed.** `amount * 1e-310 <= 5` acted as `amount <= 0`, and gave 20 rows of 200.

**Cause.** The column's limit overflowed to infinity, its allowance for rounding became NaN, and NaN as an integer is 0.

**Fix.** `ValueRange` takes a limit that is NaN for no limit. That also covers the limits that are carried from one table to another.

**Test.** The last step of `bands.sql`, which counted 1 and not 10 without the fix.

**Cost.** None.
