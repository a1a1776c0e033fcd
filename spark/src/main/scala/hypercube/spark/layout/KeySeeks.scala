package hypercube.spark.layout

import scala.jdk.CollectionConverters._

import hypercube.core.layout.KeySeek
import hypercube.spark.logical.{FlattenedJoins, TableKey, TableRead, TableSnapshot}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LeafNode, LogicalPlan}
import org.apache.spark.sql.types.{DataType, StringType}

/** Finds the filters that fix a copy's key to a few values: `=`, `IN`, and an `OR` of those on one column. */
private[spark] object KeySeeks {

  /** Every shard goes through the list, and a reduction's plan carries it to every executor. */
  private val MostKeys = 10000

  /** In the copy where that takes fewest keys. */
  def of(read: TableRead, copies: TableCopies): Option[KeySeek] = copies.keys.zipWithIndex
    .flatMap { case (key, copy) => wordsOf(read, key).map(words => new KeySeek(copy, words.map(Long.box).asJava)) }
    .minByOption(_.keys.size)

  /** Whether the layout has a table of the plan that it would seek in, and all the columns that are read of it. */
  def existIn(plan: LogicalPlan, layout: ClusterLayout): Boolean = plan.exists {
    case Filter(condition, scan: LeafNode) =>
      TableSnapshot.of(scan).filter(table => scan.output.forall(table.ordinalOf(_).isDefined)).exists { table =>
        lazy val read = TableRead.of(table, scan.output, FlattenedJoins.conjuncts(condition))
        layout.appends.copiesOf(table).exists { copies =>
          condition.deterministic && condition.references.subsetOf(scan.outputSet) &&
          copies.serves(read) &&
          (of(read, copies).isDefined || AlternativeSeeks.of(table, scan.output, condition, copies).nonEmpty)
        }
      }
    case _ => false
  }

  private def wordsOf(read: TableRead, key: TableKey): Option[Seq[Long]] = {
    val parts = key.columns.flatMap { case (column, dataType) => valuesOf(read, column, dataType) }
    Option.when(parts.size == key.columns.size && parts.map(_.size.toDouble).product <= MostKeys) {
      if (key.isExact) parts.head.map(WordTypes.of)
      else {
        val word = key.word(key.columns.map(_._1).indexOf(_))
        val tuples =
          parts.foldLeft(Seq(Vector.empty[Any]))((heads, own) => heads.flatMap(head => own.map(head :+ _.value)))
        tuples.map(values => word.eval(InternalRow.fromSeq(values)).asInstanceOf[Long])
      }
    }
  }

  /** Only for types whose equal values are identical. */
  private def valuesOf(read: TableRead, column: Int, dataType: DataType): Option[Seq[Literal]] = {
    def isColumn(value: Expression) = PartialFunction.cond(value) { case BoundReference(`column`, `dataType`, _) =>
      true
    }
    def among(filter: Expression): Option[Seq[Any]] = filter match {
      case EqualTo(value, Literal(constant, `dataType`)) if isColumn(value) => Some(Seq(constant))
      case EqualTo(Literal(constant, `dataType`), value) if isColumn(value) => Some(Seq(constant))
      case In(value, options) if isColumn(value) =>
        Some(options.collect { case Literal(constant, `dataType`) => constant }).filter(_.size == options.size)
      case InSet(value, options) if isColumn(value) => Some(options.toSeq)
      case Or(left, right) => among(left).zip(among(right)).map { case (some, more) => some ++ more }
      case _ => None
    }
    def single = read.ranges.find(range => range.column == column && range.low == range.high)
    def listed = read.predicates.flatMap(among).minByOption(_.size)
    if (!WordTypes.areExact(dataType) && dataType != StringType) None
    else
      single
        .flatMap(range => WordTypes.literal(range.low, dataType))
        .map(Seq(_))
        .orElse(listed.map(_.filter(_ != null).map(Literal(_, dataType))))
  }
}
