# A killed night went on saying that it ran

**How it showed.** After `kill -9` of a client whose night wrote to a plain path, embedded or not, `night.json` said `running` for ever.

**Cause.** Only that client could write the file.

**Fix.** `NightLock` starts a shell that waits for the end of a pipe from the client. If the client dies, the shell starts a JVM that ends the log as Ctrl-C would have.
A shell alone could have renamed a prepared file, but the client would then write the log twice each second.

That JVM must hold the folder's lock, or it could overwrite the log of a night that has been started again. But a night that found the lock taken would be refused.
So both first wait for a second lock, which nobody holds for longer than one write.

**Test.** `NightTest.aKilledNightResumesOnItsVersionAndOneBadQueryStopsNoOther`.

**Cost.** One sleeping shell for each night. A script that kills a night and at once deletes its folder may meet that last write.

**What stays.** Nothing ends the log if the machine or the container goes too, or if the killed process is a driver that wrote the folder itself, as a Spark of your own does.
