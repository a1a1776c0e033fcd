# After a failover, a shell's unpin() left the version held

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** A shell pinned a version, moved to another gateway, and called `unpin()`. The version could not be expired until the pin's hours were over.

**Cause.** A pin without a name was named after its session, and the session at the next gateway has another id.

**Fix.** `pin()` keeps the name in the setting `spark.hypercube.pin`, which a shell takes along with its other settings. Names are still each user's own.

**Test.** `FailoverTest`.

**Cost.** One more setting in such a session.
