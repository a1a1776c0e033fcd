# One full disk could drive every executor away

**Found by.** The developers of the work that was set aside.

**How it showed.** In a fault run of the work that was [set aside](../decisions/set-aside.md), one disk was full for a second or two, and an executor died. Then every
executor left, and five requests had no reply for 240 s. This tree had the same cause.

**Cause.** When a join has spent its retry budget, the driver answers each of its tasks with the last failure of any task. That was "No space left on device",
and an executor leaves when one of its tasks fails so.

**Fix.** A failure that a task gets from the driver is marked (`RelayedFailure`), and no executor leaves for it.

**Test.** `HeartbeaterTest`, in which a driver really relays the failure. No test goes all the way from a spent budget to an executor that stays.

**Cost.** None.
