# On another site's HDFS, a deposed NameNode hid loads and input

**Found by.** An independent tester. It was a known issue.

**How it showed.** A store caught up with the true leader, which then stepped down. HDFS's client went on at a NameNode that was deposed and not fenced, and the next listing lacked a file. `expire` decides by such listings.
Three more cases needed no second failover: a store whose folder the deposed NameNode had never known was empty, a user who may only read the store saw an old listing, and a load's input lacked a file.

**Cause.** Only a journalled change proves that a stock NameNode leads. The store made one before some reads, but did not know whether the same NameNode answered them. It made none if the folder was missing or not its own, and none for input.

**Fix.** `ConfirmedReads` accepts an answer only if the client has not changed NameNode since such a change. Otherwise it makes another and asks again. The change gives a folder the access time that it has already.
It is made in the nearest folder that the user may write to, or else at home or in `/tmp`. That covers the store's listings, manifests and leases, a `mkdirs` or `delete` that finds nothing to do, the check after a rename, the listing of a load's input, and the opening of a CSV file.

| Other option | Why not |
|---|---|
| Our own proxy provider | Hadoop caches its clients, so it would need a second client for each user, and would have to wrap the site's provider |
| Compare the NameNode's address before and after | A client can leave a NameNode and return within one listing |

**Test.** Four cases of `UnfencedNameNodeTest`, each of which fails without the fix. [A user who may write nowhere](unproven-namenode-is-believed.md) was still exposed.

**Cost.** Only on another site's HDFS. Catching up takes two calls in place of one. With several NameNodes, there is one more journalled change for each new client, failover, listing of input and opening of a CSV file.
Those wait 20 s for safe mode to end and then fail, as finding the latest version already did. The count of failovers is read from a private method of Hadoop's. Nothing was timed.
