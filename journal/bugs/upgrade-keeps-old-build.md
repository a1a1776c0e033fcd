# An upgraded node restarted on the old build

**Found by.** A tester of the operator's tools.

**How it showed.** In a rolling upgrade, one node took the new build and two restarted on the old one, without a word.

**Cause.** An installation without sources runs the build whose folder changed last. A node writes its class archive into that folder if it may, which made an old build look the newest.

**Fix.** The launcher compares the builds' `lib` folders, to which nothing writes.

**Test.** `LauncherTest`.

**Cost.** None.
