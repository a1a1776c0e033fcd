# A first line that is a valid header is taken for one, and named

**The problem.** A CSV file does not say whether it has a header. If a first row is taken for one, the load is acknowledged with a row too few.
[An earlier fix](../bugs/csv-header-without-proof.md) removed seven guesses. [A check](../checks/resumed-nights-and-loads.md) then still lost `ben,unknown` above amounts, and `user,owner` above text.

## No fix can be right

```
who,paid        ben,unknown        name,city        user,owner
ada,3.25        ada,3.25           ada,rome         ada,ben
```

The first and third are ordinary files with headers. The second and fourth were meant to have none. But a program whose columns are `ben` and `unknown` writes the second, byte for byte, and one with the columns `user` and `owner` writes the fourth.
A load sees only the bytes and its options, so it does the same for both writers:

| It could | For the file with a header | For the file without |
|---|---|---|
| Take the line for the header | Right | The row becomes the columns' names |
| Take it for a row | Refused for text among numbers, or one row too many | Right, if the rest allows it |
| Refuse | Needs an option | Needs an option |

Only refusing is never wrong. Any text can be a name and any text can be a value, so for every file with a header there is a writer to whom that line is a row. Every first load would have to be refused.
That would end `load transfers=transfers.csv`, and an option that every load must give is soon given without looking.

## Refusing the narrower cases

The two kinds differ. `ben,unknown` could not be loaded as a row either, until an option said what `unknown` means. `user,owner` could, so there the loader goes by its list of usual names, which is a convention and no proof.
The same holds for a usual name above identifiers, for `country,2025,2026`, and for `node1,node2` above whole numbers.

Refusing the first three of those was built and tried. It kept `user,owner`, but refused the first load of `name,city`, of `src,dst` above names or hashes, of a header without rows, and of pandas' plain exports.
Those files have always loaded, and are far commoner than a first row that consists of usual names while no row below it does. Three of our own tests that have nothing to do with headers had such a file. So it was dropped. That is a choice, and its price is the fourth file above.

## The rule

[The manual's list](../../docs/reference/csv.md#the-header) of what makes a line the header is closed, and so is the list of usual names. A new report is answered with `--header`. Two things are new:

- Where the names were not known beforehand, the load says which line it took, first among its notes: `The header is line 1, 'user,owner'. If that is a row, load again with --header 0.` The line is also in the table, as its columns' names, so a query that was written for other names fails.
- The columns of a table that a load replaces prove a header, as those of one that it appends to did. So a file of only text with unusual names needs its option once.
  They prove nothing to a load with `--columns`. At first they did, and a tester who mended the table's names that way lost `user,owner` for good, without a note.

The entry has left the known issues.

Of 96 variants of a typed file and of one of only text, as people and spreadsheets save them, 83 loaded with the right number of rows and named their header's line. The other 13 were refused with a line and a cause.

**Test.** `CsvExactRowsTest.aFirstRowWithAHeadersVeryFormIsNamedAndTheOptionKeepsIt` takes the place of the marked test, which asked for one of two readings. It asserts the note, and all rows under both.
