# A user who may write nowhere missed input while two NameNodes claimed to lead

**Found by.** A developer. It was a known issue, of which [a part remained](unproven-namenode-is-believed.md).

**How it showed.** On another site's unfenced HDFS, a listing lacked a file that had been made under the successor.

**Cause.** This user can make no journalled change, and so believed the first NameNode that answered.

**Fix.** The client asks every NameNode of the nameservice for its state (`NameNodeStates`). It refuses if two claim to lead, or if one does not answer. The message names the ways out.

**Test.** `oneWhoMayWriteNowhereIsRefusedWhileTwoClaimToLead` and `andWhileASuccessorMayBeSilent`, in `UnfencedNameNodeTest`.

**Cost.** Only for such a user: one call to each NameNode at each confirmation. The user is also refused on a fenced HDFS while its standby is down, and behind several routers, which all claim to lead.
A folder to write in, or a URL with one host, avoids that.

**Since then.** This check and its tests are gone, since [such a user is refused](unproven-namenode-is-believed.md) unless the HDFS is declared fenced.
