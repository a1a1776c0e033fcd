# An append stored the account 0042 as 42

**Found by.** The audit of `db1bdbe5`.

**How it showed.** Two days in one file had no ring. Loaded one after the other they had one, because `0042` had become the account 42.

**Cause.** Only the choice of a type knew that `0042` is no number. An append skips that choice, and Java's parsers take leading
zeros, a plus sign and the digits of any script.

**Fix.** `CsvValue` reads as a number only what the choice of a type would. The refusal offers both ways on: load the table again
with the column as text, or say with `--types` that the values are numbers.

**Test.** `CsvAsSavedTest.anAppendDoesNotTurnAnIdentifierIntoANumber`.

**Folders.** The values of `column=value` folders go through the same check, which at first refused an append of `month=01` to a table
that began with `month=12`. A folder may now pad one digit to two, as months, days and hours are. `account=0042` is still refused.
