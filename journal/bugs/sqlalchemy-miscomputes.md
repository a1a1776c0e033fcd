# The dialect made a day 20,521 days, and lost digits in `//`

**Found by.** An independent tester.

**How it showed.** `ts - timedelta(days=1)` gave an interval of 20,521 days. `card // 10` had other last digits. `text.concat(n + 7)` added 7 to the joined text. A pendulum time could not be bound.

**Cause.** Without an interval type of the dialect's own, SQLAlchemy sends a timedelta as a time in 1970. It wrote `FLOOR(a / b)`, which Spark computes in DOUBLE. It takes `||` to bind less tightly than `+`. The driver used a subclass's own arithmetic.

**Fix.** The dialect has a native interval. It divides integers with `div`, takes the remainder off a decimal first, corrects a quotient of unknown type by its remainder, and writes `concat`. The driver first makes a plain `datetime`.
SQLAlchemy's own suite for dialects now runs against a gateway, with a reason for each exclusion. It found one more: a `Uuid` column could not be created.
A second tester showed that the first fix's correction in DOUBLEs made 4.999999999999999999 // 1 five, and that a spelled-out `Decimal('0E-18')` became a DOUBLE. Both are mended.

**Test.** `test_sqlalchemy_values.py` and `test_sqlalchemy_suite.py`.

**Cost.** `//` repeats its operands, so it is not for random ones. An `Interval` column that an earlier build created holds times since 1970, and must now be declared `Interval(native=False)`.
