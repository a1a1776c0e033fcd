# Dynamic allocation released executors that were computing

**Found by.** An independent tester.

**How it showed.** On a site's own Spark, all executors were released in the middle of a night's queries, and the layout with them. The night took up to three times as long, and some runs failed with `WORKERS_LOST`.

**Cause.** Spark calls an executor idle if it runs no task. Lanes, a layout's building and a reduction's passes are no tasks. We also listed an executor that was being released, so each release broke several buildings.

**Fix.** `BusyExecutors` tells Spark's monitor that each executor runs a task for as long as a layout is in use or being built, or a job runs in lanes. Executors that are being released are left out.
Posting made-up tasks to the listener bus would have shown them in Spark's pages and event log. Turning lanes off would not have covered the passes.

**Test.** `DynamicAllocationTest`.

**Cost.** While a query uses a layout, no executor is released, even one that holds none of it.
