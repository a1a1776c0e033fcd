# One flipped bit in an input's footer loaded the wrong number of rows

**Found by.** Flipping bits in a Parquet file before loading it.

**How it showed.** A file of 1,000 rows was acknowledged with 488 rows, or with 2,024.

**Cause.** The reader gives as many rows as each row group claims. A load compared the rows that it wrote with the sum of those same claims, so the two always agreed.

**Fix.** A footer also counts the whole file's rows, and each column's values. `ParquetRowCounts` requires that all three agree before anything is read. The columns' counts alone
would not do, since a file of only lists may have any number of values above its rows. Parquet's reader drops the file's count, so the footer is read a second time for it, without its row groups.
Two column chunks that begin at the same byte are refused too: one would give the other's values.

We then flipped 2,424 of the 3,208 bits of one pyarrow footer, one at a time. None loaded the wrong number of rows. Three turned a list into a struct with the same values. Two made an optional
field a required one, and loaded NULL in place of its values. So the schema is also compared with the counts by definition level, where the writer has kept them. Where it has not, that damage may still go unseen.

**Test.** The tests of footers in `ForeignParquetTest`.

**Cost.** One more read of each input's footer. Damage that leaves a footer consistent, as to a timestamp's unit, cannot be seen, since Parquet has no checksum there.
