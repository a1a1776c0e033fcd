# Three pins gave other rows than Spark reads

**Found by.** A night of 100 queries over 52 ways to name a table of Iceberg, Delta Lake or Parquet, compared with Spark in the same session.

| What was wrong | Cause | Fix |
|---|---|---|
| `db.Twin` gave the rows of `db.twin` | A pin's name was folded to lower case by Spark's setting, but the catalog decides whether case matters | It is folded only if the lower-case name loads the same table. Never folding would pin one table of Hive twice |
| `VERSION AS OF 'branch'` had the columns from before a rename | Any time travel was taken to use its snapshot's schema, but a branch uses the table's | Iceberg's own equality tells whether a table is a branch's head. Equal names of columns do not, after a drop and an add |
| A query by path missed files that were there before the night | An older view of a DataFrame over that path had pinned its own listing first | Such a view has its own pin. Listing the folder again would change the view's rows |

**Tests.** One for each in `ForeignTablesTest`.

**Found beside them.** An incremental read of Iceberg failed in a night, since a pin is time travel, and one lost pin stopped the whole night. Both are mended.

A read between two snapshots was left without a pin, and [has one now](incremental-read-not-pinned.md).
