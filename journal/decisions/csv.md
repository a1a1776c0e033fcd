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

## Files as people save them

[Fifteen of 41 ordinary files were misread](../bugs/csv-misread-in-silence.md). The rule now is to load what the file itself proves, to
print whatever was left out, and to refuse the rest with the option that settles it.

**The delimiter.** Commons CSV detects nothing. Univocity, which Spark brings, has a detector, and the first try let it choose among
all delimiters that split most lines. It chose the comma for a file with a title, semicolons and decimal commas. So the first 200 records
are parsed with each of four delimiters, and the detector only chooses among those that fit the most lines. Two that fit every line are a refusal.

**Notations.** Reading each value by itself would give `13/01` and `01/02` different orders of day and month. A column keeps the
notations that read all of its values, and a value on which those disagree is refused. An append makes that pass only if its
first rows have another spelling than the plain one, or its delimiter is a semicolon.

**Text among numbers.** Refusing every mixed column would refuse accounts such as `42`, `7` and `A17`, which loaded rightly before. So
whole numbers beside such identifiers stay text, and other columns are refused if most of their values are numbers or dates.

**Totals.** A label alone proves nothing, since a firm is called Total. The last row is left out only if it also holds the sum of a
column, which one task checks by reading the file again.

**Result.** Of 78 runs over variants of a file of five transfers, two that should have matched the clean file did not, and were not
refused. Amounts with exponents are equal, but `DOUBLE`. A spreadsheet's serial dates load as numbers, which no value can tell from
others; they now get a note if the column's name suggests dates. Without the change, 45 of the 48 cases of `CsvAsSavedTest` fail.

| 6 million transfers, 398 MB, 4 cores of a busy machine, start-up included | Seconds |
|---|---|
| `db1bdbe5` | 34.3, 44.8, 35.6 |
| With the change, in turn, and with the same checksum | 36.4, 42.4, 37.7 |
| The same rows with semicolons, `1.234,50` and `30.01.2026` | 82.9 |

The last has not been profiled. Each of its amounts and times is respelled in both passes.
