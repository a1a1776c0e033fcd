package hypercube.spark.layout

/**
 * The tables that a new layout takes as they are from an earlier one, its donor. Only packed rows pass: each layout has its
 * own verdicts and covering queries. The donor stays in memory until this is closed.
 *
 * @param tables by their numbers in the new layout, those in the donor
 */
private[layout] final class Donation private (val donor: ClusterLayout, val tables: Map[Int, Int])
    extends AutoCloseable {
  private var hold = Option(donor.use(hasPriority = false))

  /** What they took to move. */
  def movedRows: Long = tables.values.map(donor.definition.tables(_).movedRows).sum

  override def close(): Unit = synchronized(hold.tapEach(_ => hold = None)).foreach(_.close())
}

private[layout] object Donation {

  /** None unless the definition was made with some of the donor's tables, and has its shards. */
  def of(donor: ClusterLayout, definition: LayoutDefinition): Option[Donation] = {
    val (own, theirs) = (definition.spec, donor.definition.spec)
    val tables = definition.tables.map(table => donor.definition.tables.indexWhere(_ eq table)).zipWithIndex.collect {
      case (earlier, table) if earlier >= 0 => table -> earlier
    }
    Option.when(tables.nonEmpty && own.shards == theirs.shards && own.heavyKeys.sameElements(theirs.heavyKeys))(
      new Donation(donor, tables.toMap))
  }
}
