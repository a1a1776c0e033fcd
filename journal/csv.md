# CSV: exact values, and the number of the bad line

## The problem

A malformed line must be reported with its number, and no value may change on the way in. Spark's reader gives no line numbers,
rounds a decimal to fit its column, reads `007` as 7, and cannot split a file if fields may hold line ends.

## Options

1. **Spark's reader, and a second search for the line after a failure.** Not built: two parsers would have to agree on what is
   malformed, and the rounding would stay silent.
2. **Commons CSV in our own tasks.** Chosen. One pass over each file's bytes follows only quotes and line ends, and cuts it into
   pieces of whole records that know their first line. The pieces are then parsed in parallel: once to choose types from all
   values, which an append skips, and once to convert.

One file of 6 million transfers (443 MB) loaded in 14.5 s on 6 cores of a busy machine, start-up included, against 5.6 s from Parquet; both tables had the
same checksum. The first pass is sequential within a file, and a compressed file is one piece, so very large loads should come
as many files.

## Decimals or doubles

Doubles, as Spark and DuckDB guess, make sums of money inexact. Decimals for every plain number would refuse tomorrow's `3.25`
because today's file held only `10.5`. So a column is a decimal if all its values have the same two or more places, which is how
money is exported, and otherwise a double, provided that a double gives each value back. The price: a small first file can look
like money by chance. A later value with more places is then refused, with its line, rather than rounded.
