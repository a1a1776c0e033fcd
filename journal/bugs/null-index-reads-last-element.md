# A NULL index read an array's last element

**Found by.** An independent tester.

**How it showed.** `element_at(array('low', 'medium', 'high'), risk)` was `high` where `risk` was NULL, and `array(...)[risk - 1]` failed on the index -1.

**Cause.** In ANSI mode Spark takes the element's nullability from the array alone. Generated code then skips the test of the index.

**Fix.** `NullableElements` wraps the array before the call is resolved. A rule after analysis would mend the column, but not the type of an array or struct that
holds the element, and `[...]` is no function whose builder could be replaced.

We then put a NULL into each argument of each example in Spark's documentation of its functions, and compared generated code with the interpreter.
One more differed: the interpreter took a NULL threshold of `levenshtein` for 0, so constants gave -1. `MendScalarFunctions` makes that NULL.

**Test.** `NullArgumentsTest`, which includes that comparison.

**Cost.** An element at an index that is no literal is always declared nullable.
