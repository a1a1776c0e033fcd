# A stock client's request hung at a gateway that was cut off from the cluster

**Found by.** The check under faults.

**How it showed.** In `faults/run lasting --seed 52022 --transfers 100000 --machines 4 --kinds isolate_busy_gateway --faults 1 --away 270`, a load had no reply
for 240 s. `./hypercube` moved on, because its heartbeat was refused, but a stock client has no heartbeat.

**Cause.** The gateway stopped its queries' jobs, but a thread in the store's client retries for minutes, and only that thread answered the request.
A new statement also reached the store while it was analysed, before anything refused it.

**Fix.** A gateway that is cut off refuses each new execution and analysis as it arrives. `CutOffInterceptor` answers any call that goes on for another
patience with `OUTCOME_UNKNOWN`, which is the truth: its thread may still publish if the cut heals. The delay lets a query that has been stopped give its own answer.

**Test.** `test_stuck_requests.py`. The same run of faults now passes, and its load ends with `OUTCOME_UNKNOWN`.

**Cost.** After 48 s without the store or a master, a client also loses the rest of a result that it is still fetching. A query that is answered in this way
gets `OUTCOME_UNKNOWN` too, although it is safe to repeat.
