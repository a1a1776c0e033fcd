package hypercube.spark.layout

import hypercube.spark.logical.{JoinEquality, Materialized, PlanEquivalence, TableKey}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.types.{BooleanType, DataType, IntegerType}

/**
 * Rows that lie where a layout has put them: all rows with the same values of the key are in one partition. It is an
 * expression so that Spark carries it through aliases.
 *
 * Two inputs of a join that lie so by the join's keys stay where they are. If only one does, the other is sent to it.
 */
final case class ShardPartitioning(key: Seq[Expression], placement: KeyPlacement)
    extends Expression
    with Partitioning
    with Unevaluable {
  override val numPartitions: Int = placement.partitions

  override def children: Seq[Expression] = key

  override def nullable: Boolean = false

  override def dataType: DataType = IntegerType

  /** What the layout places and groups a row by. Different keys may share it, as NULL and 0 do. */
  def word: Expression = {
    val ofColumns = TableKey(key.indices.zip(key.map(_.dataType))).word(identity)
    val value = ofColumns.transformUp { case column: BoundReference => key(column.ordinal) }
    if (value.nullable) Coalesce(Seq(value, Literal.default(value.dataType))) else value
  }

  def partitionOfRow: Expression = PartitionOfKey(word, placement)

  /** The same, as Spark's own shuffle can produce it. */
  def forSparksShuffle: Partitioning =
    ShufflePartitionIdPassThrough(DirectShufflePartitionID(partitionOfRow), numPartitions)

  /** An operator that asks for exactly Spark's hash of its keys, as one with state does, is not satisfied. */
  override def satisfies0(required: Distribution): Boolean = super.satisfies0(required) || (required match {
    case ClusteredDistribution(clustering, false, _) =>
      key.forall(part => ShardPartitioning.fixedBy(clustering).exists(ShardPartitioning.haveSameWords(part, _)))
    case _ => false
  })

  override def createShuffleSpec(required: ClusteredDistribution): ShuffleSpec =
    ShardPartitioning.Spec(this, ShardPartitioning.fixedBy(required.clustering))

  /** Where the parts of the key are among some values, which is the same for rows that are placed alike. */
  def among(values: Seq[Expression]): Option[ShardPartitioning.Places] =
    Some(key.map(part => values.indexWhere(PlanEquivalence.holds(part, _))))
      .filterNot(_.contains(-1))
      .map(ShardPartitioning.Places(_, placement))

  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(key = others)
}

object ShardPartitioning {
  final case class Places(ordinals: Seq[Int], placement: KeyPlacement) {
    def in(values: Seq[Expression]): ShardPartitioning = ShardPartitioning(ordinals.map(values), placement)
  }

  /** All that hold of some rows. */
  def in(partitioning: Partitioning): Seq[ShardPartitioning] = partitioning match {
    case own: ShardPartitioning => Seq(own)
    case PartitioningCollection(all) => all.flatMap(in)
    case _ => Nil
  }

  /** Those of a stage that is kept in place. */
  def of(reader: Materialized): Seq[ShardPartitioning] = reader.shared.partitioning.toSeq.flatMap {
    case (stored, columns) => in(stored).flatMap(_.among(columns)).map(_.in(reader.output))
  }

  private def haveSameWords(one: Expression, other: Expression): Boolean =
    PlanEquivalence.holds(JoinEquality.narrow(one), JoinEquality.narrow(other))

  /**
   * The keys, and the values that pairs of them stand for: Spark joins `a <=> b` by `coalesce(a, default)` and `a IS NULL`.
   * Each value is the same function of the keys on both sides of a join, so partners agree in it.
   */
  private def fixedBy(keys: Seq[Expression]): Seq[Expression] = keys ++ keys.zip(keys.drop(1)).collect {
    case (Coalesce(Seq(value, _: Literal)), IsNull(same)) if PlanEquivalence.holds(value, same) => value
    case (value, isNull) if isNull.dataType == BooleanType => If(isNull, Literal(null, value.dataType), value)
  }

  /** How one input of a join lies, with its side's keys. */
  private final case class Spec(rows: ShardPartitioning, joinKeys: Seq[Expression]) extends ShuffleSpec {
    private val places = rows.key.map(part => joinKeys.indexWhere(haveSameWords(part, _)))

    override def numPartitions: Int = rows.numPartitions

    override def isCompatibleWith(other: ShuffleSpec): Boolean = other match {
      case Spec(theirs, theirKeys) =>
        rows.placement == theirs.placement && rows.key.corresponds(theirs.key) { (own, their) =>
          joinKeys.lazyZip(theirKeys).exists((left, right) => haveSameWords(left, own) && haveSameWords(right, their))
        }
      case ShuffleSpecCollection(all) => all.exists(isCompatibleWith)
      case _ => false
    }

    override def canCreatePartitioning: Boolean = !places.contains(-1)

    override def createPartitioning(theirKeys: Seq[Expression]): Partitioning =
      Places(places, rows.placement).in(fixedBy(theirKeys))
  }
}
