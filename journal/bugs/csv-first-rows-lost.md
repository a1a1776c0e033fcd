# The first rows of a CSV file were taken for its title or its header

**Found by.** An independent tester.

**How it showed.** A section above a wider header was left out as a title, so 5 of 155 transfers were saved. A file without a header lost its first
row if `rent` stood above `4711`, or if all its fields were text. In the other direction, a title became the header whenever the line below it was not accepted as one.

**Cause.** One blank line was enough to make everything above it a title. One word above a number outvoted any number of values in the same line.
Where no rule applied, line 1 was the header.

**Fix.** Line 1 has no privilege. `CsvHeaderFinder` takes the likeliest line, and then refuses the file if that line may be a row, if the lines above it may be
rows, or if another line may be the header. `CsvNameEvidence` says what shows a header.

Refusing every file of only text would have followed the rule most simply, but `name,city` is an ordinary file. So a usual name, or names without capitals,
count as evidence. A first row such as `ada,rome` whose words never come again is therefore still taken for the header on a first load without `--columns`.

**Test.** `CsvExactRowsTest`, and `CsvRoundTripTest`.

**Cost.** A file of only text whose names are capitalised and unusual, such as `Fruit,Taste`, needs `--header 1`.

**Left open then,** and [mended later](csv-header-without-proof.md): `ada,rome` was lost. No rule over a file's bytes can be right for all such files:

```
left,right
up,down
hot,cold
```

This is two pairs below the names `left` and `right`, and it is also three pairs of opposites without a header.
Taking line 1 for names loses a row of the second file, and taking it for a row adds one to the first. The only safe answer is to refuse both, and with them every file of text whose names are not in our list.
Those are ordinary files, and the guide said that they load, so the refusal was not built at first.
