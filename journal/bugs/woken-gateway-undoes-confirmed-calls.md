# A gateway that woke after a takeover undid calls that its successor had confirmed

**Found by.** An independent tester, in a record of clients under long faults.

**How it showed.** The active gateway's machine was paused for 35 s. `add_user` and `save` failed, were repeated at the new gateway, and were confirmed. The old gateway then woke, and served for a second or two, also the requests that had waited in its socket.
The confirmed token no longer worked, and `recall` gave the older text. A late `revoke` or `drop_night` could have struck in the same way.

**Cause.** A takeover [fenced versions](deposed-gateway-saves-late.md) and running nights, but none of the small files beside them.

**Fix.** Every such file is replaced, created or deleted by a rename through a new folder in `epochs/`, which a successor deletes before it serves (`FencedFiles`, `WriterFence.pass`).
Asking for a successor first is not enough, since the gateway may be frozen between the question and the rename. Each change has its own folder, because a shared one could be made again by another thread.

Our first fix covered only files below the store. A second tester then undid 2 of 28 saves beside it, so all of its file system now passes the fence.
A file on another file system cannot be renamed through that folder, and a pin is a lease. So `save` to such a place and `unpin` only ask for a successor, and a freeze just after that can still let one through late.

**Test.** `FencedFilesTest`.

**Cost.** Five more calls to the store for each change of such a file. On a site's own HDFS, `save` cannot write to another encryption zone than the store's.
