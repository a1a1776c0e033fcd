# The dialect let bytes become SQL

**Found by.** An independent tester.

**How it showed.** With `literal_binds` or `literal_execute`, the bytes `x\' OR true --` matched every row, and a `TypeDecorator`'s text lost its backslashes.

**Cause.** The dialect escaped a literal only if the Python value was a `str`.

**Fix.** It escapes whatever a type renders as quoted text, and writes bytes in hexadecimal. Times, floats and arrays are spelled with the types that they have as parameters.
A negative number is put in parentheses, since its sign would begin a comment after another minus.

**Test.** `test_sqlalchemy_values.py`, `test_a_value_stays_a_value`.

**Cost.** None.
