package hypercube.spark.layout

/**
 * The tables that a new layout takes from an earlier one, its donor, as they are or to merge them. Only packed rows pass: each
 * layout has its own verdicts, facts and covering queries. The donor stays in memory until this is closed.
 *
 * @param tables by their numbers in the new layout, those in the donor
 * @param merges for those of them that have changed
 */
private[layout] final class Donation private (
    val donor: ClusterLayout,
    val tables: Map[Int, Int],
    val merges: Map[Int, TableMerge])
    extends AutoCloseable {
  private var hold = Option(donor.use(hasPriority = false))

  /** What a table of the new layout still takes to move. None if it is not among these. */
  def movedRows(table: Int): Option[Long] = tables.get(table).map(_ => merges.get(table).fold(0L)(_.movedRows))

  override def close(): Unit = synchronized(hold.tapEach(_ => hold = None)).foreach(_.close())
}

private[layout] object Donation {

  /** None unless the definition was made from some of the donor's tables, and has its shards. */
  def of(donor: ClusterLayout, definition: LayoutDefinition): Option[Donation] = {
    val (own, theirs) = (definition.spec, donor.definition.spec)
    val sources = for {
      (table, number) <- definition.tables.zipWithIndex
      (earlier, earlierNumber) <- donor.definition.tables.zipWithIndex
      merge = table.merge.filter(own => own.earlierScan == earlier.scan.id && own.copies == table.copies.keys.size)
      if (earlier eq table) || merge.isDefined
    } yield (number -> earlierNumber, merge.filterNot(_.changesNothing).map(number -> _))
    Option.when(sources.nonEmpty && own.shards == theirs.shards && own.heavyKeys.sameElements(theirs.heavyKeys))(
      new Donation(donor, sources.map(_._1).toMap, sources.flatMap(_._2).toMap))
  }
}
