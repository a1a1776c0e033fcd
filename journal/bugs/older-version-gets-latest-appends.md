# Beside a standing layout, an older version showed the latest appends

**Found by.** An independent tester.

**How it showed.** With a feed whose appends were not yet merged, `t VERSION AS OF V` had rows that were appended or updated later. If the number of rows happened to fit, the wrong copy stayed in the layout,
so that `--version V` and, after a rollback, plain queries gave the undone values.

**Cause.** The layout remembers a version's appended rows by its snapshot, with the relation of whoever asked first. That was the follower, whose relation was only analysed.
Each query that planned it again bound it to the query's own version. The count of the rows noticed, but a wrong count only led to reading the same relation whole.

**Fix.** `TableSnapshot.of` marks its relation as bound. Everything that the engine keeps of a table goes through it, so a kept relation reads its own snapshot whoever plans it.
That also covers a standing layout's definition, and the counts of partners and values. A wrong count of appended or computed rows now fails the query.

Binding the follower's relations would have mended this one caller, and left the next to remember it.

**Test.** `StandingLayoutTest.anOlderVersionBesideUnmergedAppendsHasItsOwnRows`.

**Cost.** None.
