# An analyst's local rows could read or crash a gateway's memory

**Found by.** A developer who tried to get round the gateway's guards.

**How it showed.** Arrow data with one changed byte, sent as a DataFrame's local rows, ended a secure gateway with a segmentation fault.

**Cause.** Spark trusts a string's offsets, and copies that much from memory off the heap. A smaller offset would return what lies there.

**Fix.** `RequestGuard` checks every string's offsets in an analyst's local rows, before Spark sees them. Arrow's own `validateFull` refused honest rows.

**Test.** `test_local_rows_read_no_memory_beyond_their_own`, in `test_smuggling.py`.

**Cost.** An analyst's local rows are read twice.
