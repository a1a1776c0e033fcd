# A saved load ended with exit code 1 if its reply was damaged

**Found by.** The audit of `167f65e`.

**How it showed.** An audit flipped a bit in a load's reply, or reset its stream. In four cases of six the load was saved and the command said that it had failed, so a user who repeated it would have doubled it.

**Cause.** The client doubted a load only if it recognised gRPC's words for a lost gateway.

**Fix.** The rule is turned round. `LoadRequest` doubts every attempt whose failure is not the coded answer of its own gateway, leaves that gateway, and repeats the load with its key. A gateway that has saved a load answers with its version even if tidying up fails afterwards. A second reader found that the store itself let an unchecked failure of its tidying up escape, after the version was published; it now only logs it.

**Test.** `RemoteCommandsTest.aLoadWhoseReplyIsDamagedIsRepeatedWithItsKey`. `onlyItsOwnGatewayCanSayThatALoadFailed` guards the other side of the rule. `SavedLoadTest` and `FailingDiskTest.anUncheckedFailureToTidyUpLeavesALoadAcknowledged` make the tidying up fail.

**Cost.** None.
