package hypercube.spark.layout

import scala.collection.immutable.BitSet

import hypercube.spark.logical.{TableKey, TableSnapshot}

/**
 * How much a batch needs each copy and column of a layout. It also answers for other versions of the same tables.
 *
 * @param keyUses how many queries join on each key
 * @param reads by a table's shape, the columns that each query needs of it
 */
private[layout] final case class LayoutDemand(
    keyUses: Map[(TableSnapshot, TableKey), Int],
    reads: Map[String, Seq[BitSet]]) {

  /** By copy. Its key was chosen for some query, if only for a grouping. */
  def joinsOn(copies: TableCopies): Seq[Int] = {
    val shape = copies.table.shape
    copies.keys.map(key => keyUses.collect { case ((table, `key`), count) if table.shape == shape => count }.sum.max(1))
  }

  /**
   * Each set of columns, with the number of queries that need just that. A stored design does not tell, and its queries are
   * then taken to need one column each.
   */
  def readsOf(copies: TableCopies): Map[BitSet, Double] = reads.get(copies.table.shape) match {
    case Some(known) => known.groupMapReduce(identity)(_ => 1.0)(_ + _)
    case None =>
      val queries = joinsOn(copies).max.toDouble
      copies.columns.map(BitSet(_) -> queries / copies.columns.size).toMap
  }
}
