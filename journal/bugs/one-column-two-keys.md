# A join lost rows if one column was two of its keys, under two names

**Found by.** The audit of `167f65e`.

**How it showed.** With `SELECT src AS origin, src, dst FROM transfers` as its first hop, a triangle counted 1,657 rows and not 3,389 on
eight workers. Other shapes threw `ArrayIndexOutOfBoundsException`.

**Cause.** The two names make two variables, and both got the same column of the source. The grid and the statistics find a key by its
column, and so always found the first.

**Fix.** `SourceBuilder.key` gives each of an atom's keys a column of its own, and `Atom` refuses two keys with one column.

**Test.** The last three steps of `keys.sql`, for a plain, a folded and a hashed key. All three threw without the fix.

**Cost.** Such a column is shipped once for each key that it is.
