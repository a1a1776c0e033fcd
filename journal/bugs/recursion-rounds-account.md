# A recursion made a DOUBLE of an account number

**Found by.** Reading [the fix that widens a parameter's result](parameter-result-breaks-recursion.md). A developer then reproduced it.

**How it showed.** A recursive `WITH` that started from `12345678901234567891 * :one`, and added 1, gave `1.2345678901234567E19` twice.

**Cause.** `WidenParameterResults` cast the first part to DOUBLE without a check, and Spark then cast the step's decimals too.

**Fix.** Both casts fail if they would change a decimal of more than 15 whole digits. A smaller number may lose places, or no recursion could start from a quotient.
Arithmetic within a step is still that of doubles, as documented.

**Test.** `TextParametersTest.aRecursionMakesNoDoubleOfAnAccount`.

**Cost.** The check has no vector kernel. No time was measured.
