package hypercube.spark.layout

import hypercube.core.layout.LayoutSpec

/** What a new layout may begin from: one that the executors hold, or the files that one has left on their disks. */
private[layout] trait EarlierLayout {

  /** Has at least its number of shards and its heavy keys. */
  def spec: LayoutSpec

  /** Whether a heavy key may have come from a table that is not public. Such a key is written to no file. */
  def hasPrivateKeys: Boolean

  /** The table that was laid out for this wish, or for one that includes it. */
  def tableFor(wish: TableCopies): Option[LaidOutTable]

  protected def outlines: Seq[TableOutline]

  /** How to make the version that is wished for from one of its tables. */
  def changeTo(wish: TableCopies): Option[TableChange] =
    outlines.iterator.flatMap(TableChange.between(_, wish)).nextOption()

  /** The rows that a layout for these wishes would not have to move, if it began with this one. */
  def rowsSparedFor(wishes: Seq[TableCopies]): Long = wishes.flatMap { wish =>
    tableFor(wish).map(_.movedRows).orElse(changeTo(wish).map(change => change.keptRows * change.copies.keys.size))
  }.sum
}
