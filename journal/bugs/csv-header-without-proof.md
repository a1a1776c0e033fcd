# A CSV file's first row became its header on a guess

**Found by.** An independent tester, with `ada,rome` above `ben,oslo`. The other cases came from reading each way in which `CsvNameEvidence` said yes.

**How it showed.** The load was acknowledged with one row too few, and its columns were named after that row.

**Cause.** Seven signs of a header were also true of plain rows:

| Sign | A first row that had it |
|---|---|
| No capitals | `ada,rome`, and any row in a script without them |
| One usual name | `ada,customer` |
| A word above identifiers | `cash,ada` above `A17,ben` |
| An identifier above whole numbers | `A17,rome` above `4711,oslo` |
| An empty first field above numbers | `,ada` above `1,ben` |
| A year | `customer,2000` above `staff,150` |
| A word above numbers, though `--nulls` named it | `ada,pending` |

**Fix.** These are gone. What remains is in [the manual's table](../../docs/reference/csv.md#rows-and-columns). The main proof is that the line could not be loaded as a row: a word among amounts
is refused anyway, so only one reading gives a table. Another file of the load may now prove the names of a file that has rows, which keeps folders loading in which one part has only text.

| Option | |
|---|---|
| Refuse every file of only text | The simplest, but `name,city` is an ordinary file |
| Most of the fields are usual names | Loses `ada,user,email` |
| **All of them are, and no line below is like that** | |
| A longer list of usual names | Each word that is added is also somebody's data |

**Test.** `CsvExactRowsTest.aFirstLineWithoutProofIsRefusedUntilTheOptionSaysWhatItIs`. `x` above `text`, `kind` above `text` and `c1,c2` above `A7,B2` moved there from the files with one reading.

**Cost.** The first load of a file of only text needs `--header 1` if one of its names is unusual. Appends do not.

**What proof cannot do.** `ben,unknown` above amounts has the form of `who,paid`, and `user,owner` above `ada,ben` that of `name,city`. Both are read as headers. The load prints the columns' names, and the manual asks for `--header 0` where there is none.
