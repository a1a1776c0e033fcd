# The driver accepted a key for statements that it did not protect

**Found by.** An independent tester of [the keys for every change](advice-after-doubt-doubles-a-row.md), which brought this bug.

**How it showed.** The manual's handler repeated an `INSERT` into files with the error's key, and the rows were saved twice. It repeated a script that skips the days which are already loaded,
and the second day's load was passed over. A standby also told PySpark a key for a script that had failed half-way, and that key was the first load's.

**Cause.** Only a change of the store reads a key. A script's changes were numbered in the order of that run, which does not identify them in another.

**Fix.** The driver marks a repeat, and the gateway refuses it unless it is a query or a single load or change of the store. An error that names a saved version gets no key, from a standby either.
We did not derive a script's keys from each change's text, since the same text with other variables is another change, and would be lost in silence.

**Test.** `test_tools.py`, `test_a_repeat_that_its_key_cannot_protect_is_refused`.
