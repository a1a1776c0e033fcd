# The size of a cell's hash table overflowed at 2^29 keys

**Found by.** A second reader, who tried to break an earlier fix.

**How it showed.** A second reader found it in the code. With that many keys the constructor threw `NegativeArraySizeException`. No wrong
answer was seen.

**Cause.** The table has four words for each key in one array, whose length was computed as an `int`.

**Fix.** One cell holds at most `TrieIndex.MAX_BYTES`, which is 19 GB, and works from disk beyond that. Its rows then have at most 500
million keys, and the table refuses more in plain words.

**Test.** `TrieIndexTest.refusesMoreKeysThanItsHashTableCanAddress`, which failed without the fix. A cell of that size was not run.

**Cost.** A cell of more than 19 GB works from disk even if its executor has the memory.
