# A line that is a valid payment is saved

**The problem.** Two known issues said that a summary row can load as a row. One was a sum or mean that ordinary rows often equal, under an unknown label. The other was a
summary of rows that the file lacks, such as a weighted mean. Each earlier report of a total had been answered by another rule, and [some of those dropped or refused real rows](../bugs/csv-totals-loaded-or-rows-dropped.md).

## No fix can be right

```
payee,amount        payee,amount
a,10                a,8.5
b,20                b,130.5
Razem,30            Razem,49.2
```

One program writes two payments and then their sum, under the Polish word for it. Another writes three payments, the last to a firm named Razem. Both write the left file, byte
for byte. A load sees only those bytes and its options, so it does the same for both:

| It could | For the export with a summary | For the list of payments |
|---|---|---|
| Leave the line out | Right | A payment is lost, and the load is acknowledged |
| Save it | One row too many, which a query shows and a `DELETE` removes | Right |
| Refuse | Needs an option | Needs an option |

Only refusing is never wrong, so the question is which files it would have to cover. A weighted mean can be any number between the least and the greatest of the rows, since
the weights are not in the file. A total of all pages can be any number at all, and a label can be any text. So for every file of payments, there is an export in which its last line is a summary, and
every file with a column of numbers would have to be refused. An option that every load must give is soon given without looking, and then protects nobody.

The left file is the narrower case, and refusing it alone is possible. But of the 1,000 files whose three amounts are each one of 10, 20, ... 100, the last is the sum of the
other two in 45, and their mean in 50. That would refuse 9.5% of such files, and the right file would still load. Making it depend on the label is a longer list of words, and
a firm may have any of them for its name.

## The rule

Every record is saved, unless an option leaves it out or it has the signs of a summary that [the manual](../../docs/reference/csv.md#rows-and-columns) lists. That list is closed. A new report of a
summary that loaded is answered with `--footer` or `--skip`, and not with another guess. Nothing is lost this way, so the two entries have left the known issues.

A header is different. Taking a row for names loses a record, and most files do carry proof, so [there the loader refuses](../bugs/csv-header-without-proof.md).

**Test.** `CsvExactRowsTest.aLineThatIsAValidPaymentIsSavedUnlessAnOptionLeavesItOut` takes the place of the two marked tests, which asked for what no loader can do. It asserts all rows, under both readings.
