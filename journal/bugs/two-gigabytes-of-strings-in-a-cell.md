# Over 2 GiB of strings in a cell overflowed an int

**Found by.** The audit of `167f65e`.

**How it showed.** A join that fitted an 11 GB heap failed with `integer overflow`.

**Cause.** An input's strings are unpacked into one array, and only the memory decided whether that was done.

**Fix.** A cell with such an input is joined out of core, where a batch now takes at most 256 MiB of strings.

**Test.** `LargeStringsTest`.

**Cost.** Each slice of such a cell is joined by one core.
