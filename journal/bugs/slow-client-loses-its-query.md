# A slow PySpark client lost its query, and a killed one kept it

**Found by.** A tester of the clients found the first half. The second showed when we read Spark's sender to mend it.

**How it showed.** A loop over `toLocalIterator()` at 2,000 rows a second failed with `OPERATION_ABANDONED` after two and a half minutes, with no fault. Stock Spark finishes it.
The query of a killed PySpark client ran on for more than a minute, although the documents promise half a minute.

**Cause.** Spark ends an answer's stream every two minutes, and abandons the operation if the client does not ask for the next within a time-out. We had cut that from five minutes to 20 s, to be rid of clients that have gone.
But a client asks only when it has worked through what it has received. And Spark does not notice a broken call before the stream's end, so the short time-out did little for its purpose.

**Fix.** The time-out is Spark's again. `DepartureWatcher` abandons an operation 20 s after its latest call or that call's connection has broken, unless another call has reattached to it.
Our first fix watched only the call. A tester who read it showed that a client which fell silent near the end of a stream then kept its query for five minutes.

**Test.** `test_departures.py`.

**Cost.** A client that stays connected and stops asking holds its answer in the gateway's memory for five minutes in place of 20 s.
One whose connection is down for over 20 s now always loses its query, as was documented, where it could often reattach before. Its load may have been published all the same.
