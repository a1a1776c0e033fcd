# `--help` gave exit code 4 only to loads and changes

**Found by.** A reader of the help.

**How it showed.** A backup, a restore and a `CALL` end with that code too, and have no key to repeat.

**Cause.** The line named only two of its uses.

**Fix.** It names them all, and leaves the advice to the error's message.

**Test.** None, since only words changed.

**Cost.** None.
