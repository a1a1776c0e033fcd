# `""` became NULL in a numeric CSV column, and a very large upload ran out of blocks

**Found by.** The audit of `167f65e`.

**How it showed.** A quoted empty field among numbers was loaded as NULL, though docs/operating/store.md says that it is an empty string. The
other fault was found by reading: HDFS allows a file 10,000 blocks, and each 8 MiB of an upload was one. With the limit lowered to
ten, an upload of twenty chunks failed.

**Cause.** Both the choice of a type and the conversion passed over empty text. Each chunk began a new block, because a DataNode that
reopens a block counts its bytes as used again: five chunks of 1 MiB were counted as 15 MiB.

**Fix.** `""` makes a new column a string, and is refused in an append to a column of another type than text or bytes. A chunk still
begins a new block, but when the short blocks at a file's end would fill a whole one, `GatewayFiles.append` rewrites them as one. With
blocks of 128 MiB, a file may then have 1.2 TiB, like any other.

**Test.** `BadInputTest.anEmptyStringIsNoNumber` and `FileTransferAreaTest.aFileMayHaveMoreChunksThanHdfsAllowsBlocks` failed without
the fixes. `FileTransferAreaTest.aDataNodeCountsAnUploadsBytesOnce` fails if blocks are reopened.

**Cost.** A file whose writer quotes its NULLs gets string columns. Each whole block of an upload to HDFS is written nearly twice,
and passes through a temporary file of up to one block on the gateway.
