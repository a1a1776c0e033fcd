package org.apache.spark.sql.hypercube

import org.apache.spark.util.CompletionIterator
import scala.jdk.CollectionConverters._

import hypercube.core.tile.TileBlockHeader
import hypercube.core.vector.exchange.{BatchCodec, PartitionedBlocks}
import _root_.hypercube.spark.layout.ShardPartitioning
import _root_.hypercube.spark.runtime.{ClusterModel, HypercubeSettings}
import _root_.hypercube.spark.runtime.columnar.{BatchRows, BatchSourceExec, ValueKinds}
import _root_.hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, Literal, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, Partitioning, SinglePartition}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.{ShuffleExchangeExec, ShuffleOrigin}
import org.apache.spark.sql.execution.metric.{SQLShuffleReadMetricsReporter, SQLShuffleWriteMetricsReporter}
import org.apache.spark.unsafe.array.ByteArrayMethods.roundNumberOfBytesToNearestWord
import org.apache.spark.{PartitionIdPassthrough, ShuffleDependency, TaskContext}

/**
 * A shuffle of batches. Each of its records is a block of columns, with the rows that one partition gets. It is a subclass
 * of Spark's shuffle, and sends each row where that would, so Spark's rules, its adaptive plans and its recovery all apply.
 * Its metrics count rows, and the size of the data is what Spark's rows would take, since joins are chosen by that.
 *
 * @param isChecked whether it stands for a [[ChecksummedShuffleExec]]
 */
final class WordExchangeExec(
    partitioning: Partitioning,
    rows: SparkPlan,
    cause: ShuffleOrigin,
    partitionBytes: Option[Long],
    val isChecked: Boolean)
    extends ShuffleExchangeExec(partitioning, rows, cause, partitionBytes)
    with BatchSourceExec {

  @transient override lazy val shuffleDependency: ShuffleDependency[Int, InternalRow, InternalRow] = {
    metrics("numPartitions").set(outputPartitioning.numPartitions.toLong)
    val kinds = ValueKinds.ofAll(output.map(_.dataType))
    new ShuffleDependency[Int, InternalRow, InternalRow](
      blocks,
      new PartitionIdPassthrough(outputPartitioning.numPartitions),
      new UnsafeRowSerializer(0),
      shuffleWriterProcessor = ShuffleExchangeExec.createShuffleWriteProcessor(metrics),
      rowBasedChecksums =
        Array.fill(if (isChecked) outputPartitioning.numPartitions else 0)(new BlockRowsChecksum(kinds)),
      checksumMismatchFullRetryEnabled = isChecked
    )
  }

  override def nodeName: String = "WordExchange"

  override def getShuffleRDD(specs: Array[ShufflePartitionSpec]): RDD[InternalRow] = unpacked(
    super.getShuffleRDD(specs))

  override protected def doExecute(): RDD[InternalRow] = unpacked(super.doExecute())

  /** A block travels as a row without fields. Spark counts one record for it, and the other rows are added here. */
  private def blocks: RDD[Product2[Int, InternalRow]] = {
    val types = output.map(_.dataType)
    val partitionOf = CompiledExpression(WordExchangeExec.partitionOf(outputPartitioning), output)
    val (partitions, mostBytes) = (outputPartitioning.numPartitions, HypercubeSettings.vectorMemory(conf))
    val (written, dataSize) = (metrics(SQLShuffleWriteMetricsReporter.SHUFFLE_RECORDS_WRITTEN), metrics("dataSize"))
    val staysInProcess = ClusterModel.of(sparkContext).sharesDriversProcess
    val rowBytes = UnsafeRow.calculateBitSetWidthInBytes(types.size) + types.size.toLong * java.lang.Long.BYTES
    BatchRows.batchesOf(inputRDD, types).mapPartitionsWithIndex { (index, batches) =>
      val task = TaskContext.get()
      val context = TaskResources.of(task, mostBytes)
      val places = partitionOf.create(index, context.checkCancelled)
      val split = new PartitionedBlocks(batches.asJava, ValueKinds.ofAll(types), places, partitions, context)
      task.addTaskCompletionListener[Unit](_ => split.close())
      var packedBytes = 0L
      val records = split.asScala.map { block =>
        packedBytes += block.bytes.length
        written.add(block.rows - 1L)
        task.taskMetrics().shuffleWriteMetrics.incRecordsWritten(block.rows - 1L)
        dataSize.add(block.rows * rowBytes + block.repeatedBytes + TileBlockHeader.read(block.bytes, 0).heapBytes)
        val record = new UnsafeRow(0)
        val words = java.util.Arrays.copyOf(block.bytes, roundNumberOfBytesToNearestWord(block.bytes.length))
        record.pointTo(words, words.length)
        block.partition -> record
      }
      CompletionIterator[Product2[Int, InternalRow], Iterator[Product2[Int, InternalRow]]](
        records,
        if (staysInProcess && packedBytes <= WordExchangeExec.MostUncompressedBytes)
          CheckedLz4Codec.stopCompressingFor(task))
    }
  }

  private def unpacked(records: RDD[InternalRow]): BatchRows = {
    val types = output.map(_.dataType)
    val read = metrics(SQLShuffleReadMetricsReporter.RECORDS_READ)
    val batches = records.mapPartitions { some =>
      val ofTask = TaskContext.get().taskMetrics().createTempShuffleReadMetrics()
      val blocks = some.map { record =>
        val bytes = record.asInstanceOf[UnsafeRow].copy().getBytes
        val otherRows = TileBlockHeader.read(bytes, 0).rows - 1L
        read.add(otherRows)
        ofTask.incRecordsRead(otherRows)
        bytes
      }
      new BatchCodec(ValueKinds.ofAll(types)).decode(blocks.asJava).asScala
    }
    new BatchRows(batches, types)
  }

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(Boolean.box(isChecked))

  override def canEqual(other: Any): Boolean = other.isInstanceOf[WordExchangeExec]

  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)

  override def hashCode: Int = super.hashCode

  override protected def withNewChildInternal(other: SparkPlan): ShuffleExchangeExec =
    new WordExchangeExec(outputPartitioning, other, shuffleOrigin, advisoryPartitionSize, isChecked)
}

object WordExchangeExec {

  /** On one machine, compressing packed blocks costs more than writing them. A larger output is worth it for its room. */
  private val MostUncompressedBytes = 32L << 20
  private val partitionOf: PartialFunction[Partitioning, Expression] = {
    case SinglePartition => Literal(0)
    case hash: HashPartitioning => hash.partitionIdExpression
    case shards: ShardPartitioning => shards.partitionOfRow
  }

  /** On a cluster a checksummed shuffle also stores its input, as rows. */
  def canReplace(plain: ShuffleExchangeExec): Boolean =
    (plain.getClass == classOf[ShuffleExchangeExec] || PartialFunction.cond(plain) {
      case checksummed: ChecksummedShuffleExec => !checksummed.storesInput
    }) &&
      !plain.conf.shuffleOrderIndependentChecksumEnabled && !plain.conf.shuffleChecksumMismatchFullRetryEnabled &&
      partitionOf.lift(plain.outputPartitioning).exists(_.deterministic)

  def of(plain: ShuffleExchangeExec, rows: SparkPlan): WordExchangeExec = {
    val exchange =
      new WordExchangeExec(
        plain.outputPartitioning,
        rows,
        plain.shuffleOrigin,
        plain.advisoryPartitionSize,
        plain.isInstanceOf[ChecksummedShuffleExec])
    exchange.copyTagsFrom(plain)
    exchange
  }
}
