# A wrong cluster file made a coordinator of a machine without data

**Found by.** A tester who read [the earlier fix](coordinators-change-unnoticed.md). It was a known issue.

**How it showed.** A worker without storage was started with a file that named it as a coordinator. It took a journal, and from then on refused the right file.

**Cause.** A machine that had neither a journal nor blocks believed its file, and the cluster let it join.

**Fix.** Such a machine first asks the coordinators that its file names which coordinators they are bound to. It starts no daemon until one has answered, or while any disagrees.

**Test.** `FixedCoordinatorsTest.aWorkerWithoutStorageStartsNothingUnderAWrongFileAndThenTakesTheRightOne`. It replaces the marked test, which itself gave the worker the journal that it can no longer get.

**Cost.** Until each daemon of such a machine has served once, every try to start it asks the coordinators, which takes up to 2.5 s while one is silent. A coordinator of an earlier build agrees with any file.
