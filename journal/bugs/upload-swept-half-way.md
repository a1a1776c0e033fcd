# An upload was swept away half-way, and the rest of it was acknowledged

**Found by.** The audit of `167f65e`.

**How it showed.** An upload of 400 files had begun a day earlier by a gateway's clock. That gateway tidied up, the client went on,
and the table had only the later files.

**Cause.** The sweep judged a folder by its own time, which does not move when files are added further down, and against the
gateway's clock. The next chunk made the folder again, and the load took whatever it found there.

**Fix.** A folder is swept only when nothing below it has been written for a day, by the clock that stamps the files. The client
also tells `load` how many files and bytes it has listed, in `sizes`, and a load that finds others is refused.

**Test.** `FileTransferAreaTest.anUploadIsSweptOnlyOnceNothingHasBeenAddedForADay` and
`FileUploadTest.anUploadThatDiffersFromItsListingIsRefused` failed without the fix.
`ProceduresTest.aFolderThatLacksSomeOfItsUploadIsNotLoaded` covers the new parameter.

**Cost.** `load` has the new optional parameter `sizes`, so the client needs a gateway that has it.

**A second reading** closed the case of a SQL client that pauses for a day and gives no `sizes`. An uploaded folder, or a wildcard
over one, is now refused without them, and a single file still needs none (`ProceduresTest.onlyASingleUploadedFileIsLoadedWithoutItsSize`).
