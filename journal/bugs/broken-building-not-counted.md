# The rows of a layout's building that broke off were in no count

**Found by.** A tester who read the fix for a layout's figure.

**How it showed.** An executor died while a layout was built. The query reported the rows of one building, and could have had twelve begun for a figure that covers three.

**Cause.** The layout tried each building up to four times by itself, and told the query only of the try that succeeded.

**Fix.** A try that has begun to move rows is one of the three buildings that a query may use. It counts in full, since a lost executor cannot say how far it had come.
The members now exchange an empty message before any row moves. So finding out which machine is cut off costs no building, and one fault uses up only one.

**Test.** `LostLayoutTest.aBuildingThatBreaksOffIsCounted`. No test shows that a link which is already down costs no building.

**Cost.** One more exchange of messages for each building. `physical_rows` errs upwards after such a fault, and `network_bytes` still lacks that building. A layout that breaks off three times in a row
is given up for a minute, where it had four tries.
