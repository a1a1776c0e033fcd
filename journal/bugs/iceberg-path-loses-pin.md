# A resumed night lost the pin of an Iceberg table that is read by its path

**Found by.** An independent tester.

**How it showed.** After a kill and an append, one complete night had results over 60 rows and over 100.

**Cause.** The pin's name came from the identifier's `toString`, which Iceberg's `PathIdentifier` does not define. So every `load` had a new name.

**Fix.** The name holds the identifier's location.

**Test.** `ForeignTablesTest.anIcebergTableThatIsReadByItsPathKeepsItsPin`.

**Cost.** None. A night that an earlier build began still pins such a table anew when it is resumed, since the old name cannot be computed again.
