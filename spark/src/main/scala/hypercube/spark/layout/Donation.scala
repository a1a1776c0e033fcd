package hypercube.spark.layout

import java.util.BitSet

/**
 * The tables that a new layout takes from an earlier one, its donor, as they are or to merge them. Only packed rows pass: each
 * layout has its own verdicts, facts and covering queries. The donor stays in memory until this is closed.
 *
 * @param tables by their numbers in the new layout, those in the donor
 */
private[layout] final class Donation private (
    val donor: ClusterLayout,
    val tables: Map[Int, Int],
    heir: LayoutDefinition)
    extends AutoCloseable {
  private var hold = Option(donor.use(hasPriority = false))

  /** By their numbers in the new layout. */
  val buildings: Map[Int, TableBuilding] = tables.transform { (own, theirs) =>
    val table = heir.tables(own)
    TableBuilding.from(
      table,
      table.merge.filter(_ => table ne donor.definition.tables(theirs)),
      new BitSet,
      table.movedRows)
  }

  override def close(): Unit = synchronized(hold.tapEach(_ => hold = None)).foreach(_.close())
}

private[layout] object Donation {

  /**
   * None unless the definition was made from some of the donor's tables, and has its shards. The donor may have several versions
   * of a table. One that is kept is not merged again, and each has one heir, since a merge gives up the shards that it has read.
   */
  def of(donor: ClusterLayout, definition: LayoutDefinition): Option[Donation] = {
    def pairs(fit: (LaidOutTable, LaidOutTable) => Boolean) = for {
      (table, number) <- definition.tables.zipWithIndex
      (earlier, earlierNumber) <- donor.definition.tables.zipWithIndex if fit(table, earlier)
    } yield number -> earlierNumber
    val merged = pairs((table, earlier) => earlier.outline.exists(table.beginsFrom))
    val tables = (pairs(_ eq _) ++ merged).distinctBy(_._1).distinctBy(_._2)
    Option.when(tables.nonEmpty && definition.isCutLike(donor.definition.spec))(
      new Donation(donor, tables.toMap, definition))
  }
}
