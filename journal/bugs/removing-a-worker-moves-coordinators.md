# The steps for removing a worker could change the coordinators

**Found by.** A reader of the operator's guide.

**How it showed.** It was found by reading, and not run. The guide said to take a worker out of the cluster file. By default the first three machines are workers too.

**Cause.** `coordinators` defaults to the first three of `machines`, so taking one of them out names other coordinators, although they are fixed once the cluster is formatted.

**Fix.** The guide now says to add machines at the end, and never to take a coordinator out. A node still does not notice a file that names other coordinators.

**Test.** None, since only the guide has changed.

**Cost.** None.
