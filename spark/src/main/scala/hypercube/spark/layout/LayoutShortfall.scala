package hypercube.spark.layout

import scala.annotation.tailrec

import hypercube.core.layout.LayoutStorage

/** Tells an operator what a layout leaves out for want of room, and how much room would keep it. */
private[layout] object LayoutShortfall {
  private val MostScratchBytes = 1L << 60

  /** None if nothing is left out. */
  def of(wanted: Seq[TableCopies], kept: Seq[TableCopies], whole: LayoutSize, room: LayoutRoom): Option[String] = {
    val omissions = wanted.flatMap(wish => omitted(wish, kept.find(_.table == wish.table)))
    Option.when(omissions.nonEmpty)(
      s"The layout had too little room, and left out ${omissions.mkString("; ")}. The queries that need those run slower. " +
        s"${remedy(whole, room).capitalize}.")
  }

  /** Why there is no layout at all. */
  def ofAll(whole: LayoutSize, room: LayoutRoom): String =
    s"no table of the batch fits in the room that can be spared, and ${remedy(whole, room)}"

  private def omitted(wish: TableCopies, kept: Option[TableCopies]): Option[String] = {
    def names(columns: Seq[Int]) = columns.map(wish.table.columns(_).name).mkString(", ")
    kept.fold(Option(s"all of ${wish.table.name}")) { own =>
      val columns = wish.columns.diff(own.columns)
      val parts = Option.when(columns.nonEmpty)(s"the column${if (columns.size > 1) "s" else ""} ${names(columns)}") ++
        wish.keys.diff(own.keys).map(key => s"the copy by (${names(key.columns.map(_._1))})")
      Option.when(parts.nonEmpty)(s"${parts.mkString(" and ")} of ${wish.table.name}")
    }
  }

  private def remedy(whole: LayoutSize, room: LayoutRoom): String = {
    val eachBytes = LayoutStorage.filesFor((whole.bytes - room.heapBytes).max(0)) / room.cluster.executors + 1
    val unlimited = room.copy(scratchLimit = room.scratchLimit.map(_ max eachBytes))
    val scratchBytes = leastScratchBytes(whole, unlimited, 0, MostScratchBytes)
    val needs = Option.when(unlimited != room)(s"spark.hypercube.layoutScratch=$eachBytes") ++
      Option.when(scratchBytes > room.cluster.scratchBytes)(
        f"$scratchBytes%,d bytes of free scratch space on all executors together, which had ${room.cluster.scratchBytes}%,d")
    f"the whole layout would take ${whole.bytes}%,d bytes, and so needs ${needs.mkString(" and ")}"
  }

  @tailrec private def leastScratchBytes(whole: LayoutSize, room: LayoutRoom, from: Long, enough: Long): Long = {
    val middle = (from + enough) / 2
    if (from == enough) enough
    else if (room.copy(cluster = room.cluster.copy(scratchBytes = middle)).holds(whole))
      leastScratchBytes(whole, room, from, middle)
    else leastScratchBytes(whole, room, middle + 1, enough)
  }
}
