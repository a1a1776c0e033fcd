# A pad with an empty filler was refused as too large

**Found by.** A developer who compared [the bounds](bounds-refuse-ordinary-queries.md) with Spark alone.

**How it showed.** `lpad('a', 2000000000, '')` failed with `OUT_OF_MEMORY`, where Spark gives `a`.

**Cause.** The forecast of a pad was its length, but an empty filler adds nothing.

**Fix.** With an empty string or empty bytes for a filler, the forecast is at most the size of the text.

**Test.** `anOrdinaryQueryKeepsItsAnswer`, in `ValueLimitsTest`.

**Cost.** None.
