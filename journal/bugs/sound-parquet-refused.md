# Sound Parquet files from DuckDB and pyarrow were refused

**Found by.** Loading what other writers make.

| File | Cause | Fix |
|---|---|---|
| Doubles, with `PARQUET_VERSION v2` | Spark's vectorised reader lacks the encoding `BYTE_STREAM_SPLIT` | A load that has such a file uses Spark's other reader |
| Brotli pages | Parquet asks for a Hadoop class that nobody ships | `BrotliCodec`, over Google's decoder, which is plain Java |
| A `TIME` or `UUID` column | Spark 4.1 keeps its `TIME` switched off, and has no UUID | `ParquetConversion` makes them text, as they would be in a CSV file |
| A day on which a column is None throughout | pyarrow gives it no type, and Spark took it for `INT` | It takes the type from the table or the load's other files, and is otherwise text |

We did not switch Spark's `TIME` on: every session, result and client would have needed it, and stored tables would depend on an unfinished type.

The last fix needs one scan for each schema among a folder's files. So a folder may now also mix timestamps of nanoseconds and of microseconds.

**Test.** `ForeignParquetTest`.

**Cost.** The other reader is slower, by an amount that we have not measured. `INTERVAL`, `FLOAT16`, LZO pages, and times or UUIDs inside a list or a struct are still refused.
