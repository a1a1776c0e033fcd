# `accept-loss` gave up the only image of the file tree

**Found by.** An independent tester.

**How it showed.** m2 had its journal but no image, and m1 was given up. m1 returned and set its image aside. No NameNode could start, the status advised `cluster format`, and the docs said to delete the folder.

**Cause.** Consent and [setting aside](given-up-coordinator-returns.md) looked only at the journals.

**Fix.** No loss is offered or accepted unless a NameNode that answers has an intact image. A NameNode that was given up stops, but keeps its folder until another leads. After a loss, an empty NameNode does not advise formatting.

**Test.** `theCoordinatorWithTheOnlyImageCannotBeGivenUp` and `consentLapsesWithTheLastImage` in `MissingJournalsTest`, and `AcceptedLossesTest.aFolderThatMayBeTheLastStaysUntilAnotherLeads`.

**Cost.** Each look of a journal that waits without a leader makes the NameNodes' supervisors read their images. That was not timed. Nothing checks that the remaining log reaches back to the remaining image.
