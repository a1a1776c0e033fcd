package org.apache.spark.sql.hypercube

import _root_.hypercube.spark.layout.ShardPartitioning
import org.apache.spark.ShuffleDependency
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.exchange.{ShuffleExchangeExec, ShuffleOrigin}
import org.apache.spark.sql.execution.{SparkPlan, UnsafeRowSerializer}
import org.apache.spark.sql.internal.SQLConf

/**
 * Spark's shuffle with its order-independent checksums of map outputs, which a setting would turn on for every shuffle
 * of a session. Its input is stored, so that they differ only if several executors are lost. It is a subclass so that
 * all rules that know Spark's shuffle know this one.
 *
 * @param storesInput false where no executor can be lost
 */
final class ChecksummedShuffleExec(
    partitioning: Partitioning,
    rows: SparkPlan,
    cause: ShuffleOrigin,
    partitionBytes: Option[Long],
    val storesInput: Boolean)
    extends ShuffleExchangeExec(partitioning, rows, cause, partitionBytes) {

  @transient override lazy val shuffleDependency: ShuffleDependency[Int, InternalRow, InternalRow] = {
    val input = if (storesInput) new StoredMapInputRdd(inputRDD, child.output.size) else inputRDD
    val serializer = new UnsafeRowSerializer(child.output.size, longMetric("dataSize"))
    val checking = conf.copy(SQLConf.SHUFFLE_CHECKSUM_MISMATCH_FULL_RETRY_ENABLED -> true)
    val places = outputPartitioning match {
      case shards: ShardPartitioning => shards.forSparksShuffle
      case sparks => sparks
    }
    SQLConf.withExistingConf(checking) {
      ShuffleExchangeExec.prepareShuffleDependency(input, child.output, places, serializer, metrics)
    }
  }

  override def canEqual(other: Any): Boolean = other.isInstanceOf[ChecksummedShuffleExec]

  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)

  override def hashCode: Int = super.hashCode

  override protected def withNewChildInternal(other: SparkPlan): ShuffleExchangeExec =
    ChecksummedShuffleExec.of(copy(child = other), storesInput)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(Boolean.box(storesInput))
}

object ChecksummedShuffleExec {

  /** Whether each of the shuffle's rows first moves to a second executor. */
  def copiesItsInput(shuffle: SparkPlan): Boolean = shuffle.isInstanceOf[ChecksummedShuffleExec] &&
    new SparkSchedulerState(shuffle.session.sparkContext).executors.size > 1

  def of(plain: ShuffleExchangeExec, storesInput: Boolean): ChecksummedShuffleExec =
    new ChecksummedShuffleExec(
      plain.outputPartitioning,
      plain.child,
      plain.shuffleOrigin,
      plain.advisoryPartitionSize,
      storesInput)
}
