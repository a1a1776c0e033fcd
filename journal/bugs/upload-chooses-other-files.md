# A load that uploads chose other files than one that reads in place

**Found by.** The audit of `167f65e`.

**How it showed.** With `--connect`, a wildcard also loaded `_temporary` and hidden files, and dropped those that could not be read.
A repeat with a published key exited with 2 once its files were gone.

**Cause.** The client had its own rules for choosing files, and uploaded each match as a path of its own. It did so before any
gateway had seen the key.

**Fix.** The client uses the store's `FileListing`, and uploads it as one folder. Before it looks at a file, it asks `CALL loaded(key)`
whether the key has a version already.

**Test.** In `FileUploadTest`: `aWildcardLeavesHiddenFilesOutAndKeepsItsFoldersColumns`, `aMatchThatCannotBeReadIsRefused` and
`aRepeatDoesNotLookAtItsFiles`. All failed without the fix.

**Cost.** One more call for each load that uploads. The procedure `loaded` is new, so the client needs a gateway that has it.
