# Changing a limit at one gateway brought back a token that was revoked at another

**Found by.** A tester of the operator's tools.

**How it showed.** With `limit_user` and `revoke_user` sent to two gateways at once, the revoked token worked for good in five tries of ten. An
acknowledged `add_user` was undone likewise.

**Cause.** `limit_user` read the user's file and wrote all of it back, with the token's hash. Its lock covered one process.

**Fix.** It never writes that file. Each limit that it changes has a file of its own in `users/.limits`, named after the token's hash. So a limit ends with its token,
and two changes to different limits both stand.

**Test.** `UserRegistryTest` puts the other change between the read and the write.

**Cost.** Each look at the users lists one more folder. An earlier build does not see limits that this one has changed.
