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

  /**
   * None unless the definition was made from some of the donor's tables, and has its shards. The donor may have several versions
   * of a table. One that is kept is not merged again, and each has one heir, since a merge gives up the shards that it has read.
   */
  def of(donor: ClusterLayout, definition: LayoutDefinition): Option[Donation] = {
    val (own, theirs) = (definition.spec, donor.definition.spec)
    val pairs = for {
      (table, number) <- definition.tables.zipWithIndex
      (earlier, earlierNumber) <- donor.definition.tables.zipWithIndex
    } yield (table, earlier, number -> earlierNumber)
    val kept = pairs.collect {
      case (table, earlier, numbers) if earlier eq table => numbers -> Option.empty[TableMerge]
    }
    val merged = for {
      (table, earlier, numbers) <- pairs
      merge <- table.merge if merge.earlierScan == earlier.scan.id && merge.copies == table.copies.keys.size
    } yield numbers -> Option.unless(merge.changesNothing)(merge)
    val sources = (kept ++ merged).distinctBy { case ((number, _), _) => number }.distinctBy {
      case ((_, earlierNumber), _) => earlierNumber
    }
    val merges = sources.collect { case ((number, _), Some(merge)) => number -> merge }
    Option.when(sources.nonEmpty && own.shards == theirs.shards && own.heavyKeys.sameElements(theirs.heavyKeys))(
      new Donation(donor, sources.map(_._1).toMap, merges.toMap))
  }
}
