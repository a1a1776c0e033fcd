package hypercube.spark.inplace

import org.apache.spark.sql.catalyst.expressions.{Expression, Unevaluable}
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.types.{DataType, IntegerType}

/**
 * Rows that lie where a layout has put them: all rows with the same values of the key are in one partition. It is an
 * expression so that Spark carries it through aliases.
 *
 * No shuffle of Spark's can produce it, so Spark takes it for enough only under an operator with one input.
 *
 * @param placement is equal for scans that put equal keys into the same partitions
 */
final case class ShardPartitioning(key: Seq[Expression], numPartitions: Int, placement: Int)
    extends Expression
    with Partitioning
    with Unevaluable {
  override def children: Seq[Expression] = key

  override def nullable: Boolean = false

  override def dataType: DataType = IntegerType

  /** An operator that asks for exactly Spark's hash of its keys, as one with state does, is not satisfied. */
  override def satisfies0(required: Distribution): Boolean = super.satisfies0(required) || (required match {
    case ClusteredDistribution(clustering, false, _) => key.forall(part => clustering.exists(part.semanticEquals))
    case _ => false
  })

  override def createShuffleSpec(required: ClusteredDistribution): ShuffleSpec = new ShuffleSpec {
    override def numPartitions: Int = ShardPartitioning.this.numPartitions
    override def isCompatibleWith(other: ShuffleSpec): Boolean = false
    override def canCreatePartitioning: Boolean = false
  }

  /** Where the parts of the key are among some values, which is the same for rows that are placed alike. */
  def among(values: Seq[Expression]): Option[ShardPartitioning.Places] =
    Some(key.map(part => values.indexWhere(part.semanticEquals)))
      .filterNot(_.contains(-1))
      .map(ShardPartitioning.Places(_, numPartitions, placement))

  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(key = others)
}

object ShardPartitioning {
  final case class Places(ordinals: Seq[Int], numPartitions: Int, placement: Int) {
    def in(values: Seq[Expression]): ShardPartitioning =
      ShardPartitioning(ordinals.map(values), numPartitions, placement)
  }

  /** All that hold of some rows. */
  def in(partitioning: Partitioning): Seq[ShardPartitioning] = partitioning match {
    case own: ShardPartitioning => Seq(own)
    case PartitioningCollection(all) => all.flatMap(in)
    case _ => Nil
  }
}
