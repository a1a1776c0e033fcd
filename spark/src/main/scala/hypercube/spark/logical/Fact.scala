package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType}

/**
 * A value of one table's row that a layout may keep as a column. To bounds and ranges it is a term, as a column is. It
 * occurs only in a scan graph, and never in a plan.
 *
 * @param isExact false if it is a rounded decimal. A [[LinearForm]] allows for that, and nothing else may use it
 */
private[spark] final case class Fact(child: Expression, isExact: Boolean) extends UnaryExpression with Unevaluable {
  override def dataType: DataType = child.dataType

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private[spark] object Fact {

  /** A wide decimal is kept with so many digits after the point at most, which leaves twelve before it. */
  private val MostScale = 6

  /** Stands for the value, and has its type. A wide decimal that does not fit a word makes the fact fail. */
  def standingFor(value: Expression): Expression = value.dataType match {
    case wide: DecimalType if wide.precision > Decimal.MAX_LONG_DIGITS =>
      val narrow = DecimalType(Decimal.MAX_LONG_DIGITS, wide.scale.min(MostScale).max(0))
      Cast(Fact(Cast(value, narrow, None, EvalMode.ANSI), narrow.scale == wide.scale), wide, None, EvalMode.ANSI)
    case _ => Fact(value, isExact = true)
  }

  def allIn(value: Expression): Seq[Fact] = value.collect { case fact: Fact => fact }
}

/**
 * A column of a row's partner in another table, or null if it has none. A [[Fact]] that has it exists only if no row has two.
 *
 * @param child the join's condition, in which the partner's columns are [[PartnerColumn]]s
 * @param isOptional whether a row without a partner may still be needed, as after a left join
 * @param isLarge whether the table is not copied to each executor, but looked up in the shards of a copy by the key
 * @param join tells two joins with the same condition apart, whose partners may differ where they are not unique
 */
private[spark] final case class LookedUp(
    child: Expression,
    table: TableSnapshot,
    column: Int,
    dataType: DataType,
    isOptional: Boolean,
    isLarge: Boolean,
    join: ExprId)
    extends UnaryExpression
    with Unevaluable {
  override def nullable: Boolean = true

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private[spark] object LookedUp {
  def allIn(value: Expression): Seq[LookedUp] = value.collect { case lookup: LookedUp => lookup }

  def isLargeIn(value: Expression): Boolean = allIn(value).exists(_.isLarge)

  /** Whether the value has a lookup that is in no fact. */
  def isBareIn(value: Expression): Boolean = value match {
    case _: LookedUp => true
    case _: Fact => false
    case _ => value.children.exists(isBareIn)
  }
}

/** A column of the table of the nearest [[LookedUp]] above it. */
private[spark] final case class PartnerColumn(ordinal: Int, dataType: DataType)
    extends LeafExpression
    with Unevaluable {
  override def nullable: Boolean = true
}

private[spark] object PartnerColumn {
  def allIn(value: Expression): Seq[PartnerColumn] = value match {
    case column: PartnerColumn => Seq(column)
    case _: LookedUp => Nil
    case _ => value.children.flatMap(allIn)
  }

  /** The partner's column and the row's value that a condition equates, if equal values have the same word or bytes. */
  def keyIn(condition: Expression): Option[(PartnerColumn, Expression)] = fixedBy(condition).filterNot(_._2.foldable)

  /** The same, where the value may also be a constant. */
  def fixedBy(condition: Expression): Option[(PartnerColumn, Expression)] = condition match {
    case EqualTo(left, right) if TableKey.hasOneForm(left.dataType) =>
      Seq(left -> right, right -> left).map { case (own, other) => JoinEquality.narrow(own) -> other }.collectFirst {
        case (column: PartnerColumn, other) if allIn(other).isEmpty => column -> other
      }
    case _ => None
  }
}
