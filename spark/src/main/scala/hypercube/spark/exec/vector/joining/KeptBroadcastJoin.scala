package hypercube.spark.exec.vector.joining

import java.util.BitSet

import hypercube.core.vector.join.JoinKind
import hypercube.core.vector.{Operator, OperatorContext, RowBatch}
import hypercube.spark.runtime.columnar.Batches
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{AttributeReference, GenericInternalRow, JoinedRow}
import org.apache.spark.sql.catalyst.optimizer.BuildLeft
import org.apache.spark.sql.catalyst.plans.{ExistenceJoin, FullOuter, LeftAnti, LeftOuter, LeftSemi, RightOuter}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec
import org.apache.spark.sql.types.LongType

/**
 * A join without a key that must know which of its broadcast rows have partners, as a small table's left join to a large
 * one must. No one task sees them all. So, as in Spark's own operator, a first job over the streamed side marks the
 * broadcast rows that have a partner, and one further partition gives what follows from the marks.
 */
private[vector] final class KeptBroadcastJoin private (plan: BroadcastNestedLoopJoinExec) {
  private val isLeft: Boolean = plan.buildSide == BuildLeft
  private val build: SparkPlan = if (isLeft) plan.left else plan.right
  val streamed: SparkPlan = if (isLeft) plan.right else plan.left

  private val number: AttributeReference = AttributeReference("number", LongType, nullable = false)()
  private val pairs: VectorJoin = JoinTranslator.described(plan, plan.buildSide, JoinKind.INNER)

  /** @param through runs an operator over each partition of the streamed side */
  def batches(through: ((Seq[Operator], Int, OperatorContext) => Operator) => RDD[RowBatch]): RDD[RowBatch] = {
    val marking = pairs.copy(build = pairs.build.copy(own = build.output :+ number), output = Seq(number))
    val rows = through(BroadcastProbe.ofNumberedRows(marking, build))
    val marks = rows.mapPartitions(KeptBroadcastJoin.marksOf).fold(new BitSet)(KeptBroadcastJoin.both)
    val (all, joinType, types) =
      (build.executeBroadcast[Array[InternalRow]](), plan.joinType, plan.output.map(_.dataType))
    val (comesFirst, streamedColumns) = (isLeft, streamed.output.size)
    val kept = rows.context.parallelize(Seq(marks), 1).flatMap { paired =>
      val nulls = new GenericInternalRow(streamedColumns)
      val results = all.value.iterator.zipWithIndex.flatMap { case (row, at) =>
        joinType match {
          case _: ExistenceJoin => Some(new JoinedRow(row, InternalRow(paired.get(at))))
          case LeftSemi | LeftAnti => Option.when(paired.get(at) == (joinType == LeftSemi))(row)
          case _ =>
            Option.unless(paired.get(at))(if (comesFirst) new JoinedRow(row, nulls) else new JoinedRow(nulls, row))
        }
      }
      Batches.fromRows(results, types)
    }
    def withPairs(join: VectorJoin): RDD[RowBatch] = through(BroadcastProbe.ofRows(join, build)).union(kept)
    joinType match {
      case FullOuter => withPairs(pairs.copy(kind = JoinKind.PROBE_OUTER))
      case LeftOuter | RightOuter => withPairs(pairs)
      case _ => kept
    }
  }
}

private[vector] object KeptBroadcastJoin {

  /** Only a join with bounds or a choice of keys, which spare it pairs. */
  def unapply(plan: SparkPlan): Option[KeptBroadcastJoin] = PartialFunction
    .condOpt(plan) { case join: BroadcastNestedLoopJoinExec if keepsBroadcastRows(join) => new KeptBroadcastJoin(join) }
    .filter(_.pairs.skipsPairs)

  private def keepsBroadcastRows(join: BroadcastNestedLoopJoinExec): Boolean = PartialFunction.cond(join.joinType) {
    case FullOuter => true
    case RightOuter => join.buildSide != BuildLeft
    case LeftOuter | LeftSemi | LeftAnti | _: ExistenceJoin => join.buildSide == BuildLeft
  }

  private def marksOf(numbers: Iterator[RowBatch]): Iterator[BitSet] = {
    val marks = new BitSet
    for (batch <- numbers) {
      val words = batch.values(0).words
      for (row <- 0 until batch.size) marks.set(words(row).toInt)
    }
    Iterator(marks)
  }

  private def both(marks: BitSet, others: BitSet): BitSet = {
    marks.or(others)
    marks
  }
}
