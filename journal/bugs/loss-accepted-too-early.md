# `cluster accept-loss` succeeded although a survivor was not waiting yet

**Found by.** An independent tester, who ran the command about 10 s after the nodes had started.

**How it showed.** The command exited with 0. One journal started, the other began to wait 2 s later, and the cluster stayed down.

**Cause.** A journal that had not yet found the other survivor gave the same empty answer as one that runs and needs no consent.

**Fix.** A journal that may need consent but cannot take it yet gives no answer, so the command fails and asks to be run again. The second command has a new id.
The survivors learn each other's losses, and a journal that has already started restarts under the name that both ids give. A further command used to withdraw the consent for that restart, and now leaves it alone.

A waiting journal does not take consent from a peer's record of a loss. If its own disk is old, that record may be of a machine that has long since returned.

**Test.** `aJournalThatDoesNotWaitYetStillLacksConsent` and `aRepeatedCommandTakesNoConsentBack`, in `MissingJournalsTest`.

**Cost.** The operator may have to repeat the command, which restarts one journal.
