# The fault checker excused what the promises do not

**Found by.** A reader of the checker, who listed the promises.

**How it showed.** Any failure passed from a fault until the cluster was whole again, which once hid stranded executors. A load through `./hypercube` could fail with one lost machine.
Nothing held a lost machine to the documented times.

**Cause.** `nothing_fails_without_a_fault` knew only whether a fault was near, and the checks of single losses looked only at queries and nights.

**Fix.** `what_serves_again_keeps_serving` ends a fault's excuse once it is undone and a request of the same kind has been served in the same way.
`losing_one_machine_fails_no_command` covers loads, changes, listings and estimates. `faults/run stalls` fails above 15 s.

**Test.** `faults/run selftest` has a bad history for each of the two checks, beside one that is rightly excused.

**Cost.** None in the product. `stalls` goes by the clock, so CI does not run it.
