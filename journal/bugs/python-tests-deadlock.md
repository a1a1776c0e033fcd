# The guard against a deadlock of the Python tests had no effect

**Found by.** A tester who looked into a test of revoked tokens that had hung once.

**How it showed.** The client waited, and the gateway was idle. No stacks were kept, and some hundreds of repetitions of that test alone did not hang.

**Cause.** This is the likely one, by the code. A PySpark session that is freed takes the lock of the client's pool of threads, and waits for those threads. If the garbage collector frees another
session in one of them, each waits for the other. The tests had disarmed `__del__`, but on `pyspark.sql.SparkSession`, which is not the class of a Connect session.

**Fix.** The tests of the gateway and of the cluster disarm it on `pyspark.sql.connect.session.SparkSession`.

**Test.** `test_the_garbage_collector_closes_no_session_of_these_tests`, in `test_analyst.py`.

**Cost.** None. The deadlock is in the stock client, so a program that drops sessions without stopping them can still meet it. `test_stock_client.py` forces it.
