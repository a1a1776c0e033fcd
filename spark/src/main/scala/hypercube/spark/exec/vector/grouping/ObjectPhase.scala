package hypercube.spark.exec.vector.grouping

import java.util.{List => JavaList}

import org.apache.spark.sql.catalyst.expressions.BoundReference
import scala.collection.mutable

import hypercube.core.tile.WordColumn
import hypercube.core.vector.aggregate.{Accumulator, Aggregate}
import hypercube.core.vector.{RowBatch, ValueKind}
import hypercube.spark.fixes.PlainListAgg
import hypercube.spark.limits.MeteredAggregate
import hypercube.spark.runtime.codegen.{ColumnPacker, GeneratedCode}
import hypercube.spark.runtime.columnar.{BatchRowView, Batches, ValueKinds}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.types.{BinaryType, DataType}

/**
 * One phase of an aggregate whose state is an object of Spark's, such as a list. Such a state reserves no memory, so the
 * rows must come group by group. One task uses it.
 *
 * @param function is bound to the operator's columns, unless it merges
 * @param mergedColumn has the serialised states that are merged, if there are any
 */
private final case class ObjectPhase[State](
    function: TypedImperativeAggregate[State],
    mergedColumn: Option[Int],
    isLast: Boolean)
    extends Aggregate.Hosted {
  val resultType: DataType = if (isLast) function.dataType else BinaryType

  @transient private lazy val metered: TypedImperativeAggregate[State] =
    MeteredAggregate.around(function).asInstanceOf[TypedImperativeAggregate[State]]

  @transient private lazy val packer = new ColumnPacker(Seq(resultType), RowBatch.MOST_ROWS)

  /** It also gives a decimal the scale of its type, which a function need not. */
  @transient private lazy val asRow = GeneratedCode.projection(Seq(BoundReference(0, resultType, nullable = true)))

  override def resultKinds(inputKinds: JavaList[ValueKind]): JavaList[ValueKind] = ValueKinds.ofAll(Seq(resultType))

  override def newAccumulator(): Accumulator = new Accumulator {
    private val states = mutable.ArrayBuffer.empty[State]

    override def grow(capacity: Int): Unit = ()
    override def bytesPerGroup: Int = 0

    override def add(batch: RowBatch, groups: Array[Int]): Unit = {
      val view = new BatchRowView(batch)
      for (row <- 0 until batch.size) {
        val state = stateOf(groups(row))
        states(groups(row)) = mergedColumn match {
          case Some(column) => metered.merge(state, metered.deserialize(view.at(row).getBinary(column)))
          case None => metered.update(state, view.at(row))
        }
      }
    }

    override def results(first: Int, count: Int): JavaList[WordColumn] = {
      for (state <- Iterator.range(first, first + count).map(stateOf))
        packer.add(asRow(InternalRow(if (isLast) metered.eval(state) else metered.serialize(state))))
      JavaList.of(Batches.fromStored(packer.drain().columns()(0), resultType))
    }

    private def stateOf(group: Int): State = {
      while (states.size <= group) states += metered.createAggregationBuffer()
      states(group)
    }
  }
}

/** The functions that an [[ObjectPhase]] computes. Their states grow with their rows, and a sketch's would not. */
private object WithObjectState {
  def unapply(function: AggregateFunction): Option[TypedImperativeAggregate[Any]] = function match {
    case call: Percentile if PercentilePhase.fractionOf(call).isDefined => None
    case _: CollectList | _: CollectSet | _: ListAgg | _: PlainListAgg | _: Mode | _: PercentileBase |
        _: ApproximatePercentile =>
      Some(function.asInstanceOf[TypedImperativeAggregate[Any]])
    case _ => None
  }
}
