# A restart ended an analyst's detached night with `BAD_CREDENTIALS`

**Found by.** An independent tester, on a secure cluster with 400 users.

**How it showed.** After both gateways were killed, the night's log ended as failed, with "The session has no known user", although her token was valid. With one user, or a standby that was already running, the night completed.

**Cause.** A gateway reads the users in the background, and takes nights over at once. Its first copy of the users is empty, and only `authenticate` checked the copy's age. A night whose user is unknown is given up for good.

**Fix.** A takeover begins with `UserRegistry.requireSubmitter`, which answers `STORAGE_UNAVAILABLE` until the users have been read. The takeover is then tried again at the next look.

**Test.** `UserRegistryTest.nobodyIsUnknownBeforeTheUsersAreRead`.

**Cost.** Such a night waits until the users have been read.
