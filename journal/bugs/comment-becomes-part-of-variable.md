# A comment became a part of a variable

**Found by.** An independent tester.

**How it showed.** After `SET channel = wire /* the usual */;` the filter `channel = '${channel}'` found nothing.

**Cause.** Spark takes the rest of a `SET` as it is.

**Fix.** `SetComments` removes them in the gateway's parser, which serves every client and not only the shell. Signs within a word stay, since `a--b` and patterns of paths
are ordinary values.

**Test.** `aCommentIsNoPartOfAValue` and `aValueMayLookLikeAComment`, in `MisleadingStatementsTest`.

**Cost.** A value such as `-v --all` must be put in backticks.
