package hypercube.spark.planner.rules

import hypercube.spark.logical.Repeatability
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.Origin
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.types.{DataType, DateType, TimestampNTZType, TimestampType}
import org.apache.spark.unsafe.types.UTF8String

/**
 * Finds the columns in which a row may have another value each time that a plan runs. They come from the clock, a draw,
 * the order of the rows or a user's code. The plan must not be optimised yet, since that turns the clock into a constant.
 */
private object ChangingColumns {
  private val DayWord = "(?i)today|tomorrow|yesterday".r
  private val QuotedClockWord = raw"""(?i)['"]\s*(now|$DayWord)\b""".r
  private val Times = Set[DataType](DateType, TimestampType, TimestampNTZType)

  def of(plan: LogicalPlan): AttributeSet = of(plan, Map.empty)

  /** @param definitions for each WITH in scope, whether each of its columns changes */
  private def of(plan: LogicalPlan, definitions: Map[Long, Seq[Boolean]]): AttributeSet = {
    lazy val inputs = plan.children.map(of(_, definitions))
    lazy val below = AttributeSet.fromAttributeSets(inputs)
    def changes(value: Expression): Boolean = changesByItself(value) || value.exists {
      case column: Attribute => below.contains(column)
      case subquery: SubqueryExpression => of(subquery.plan, definitions).nonEmpty
      case _ => false
    }
    def at(flags: Seq[Boolean]) = AttributeSet(plan.output.zip(flags).collect { case (column, true) => column })
    def where(test: Attribute => Boolean) = AttributeSet(plan.output.filter(test))

    plan match {
      case WithCTE(body, named) =>
        val inScope = named.foldLeft(definitions) { (known, cte) =>
          known.updated(cte.id, cte.output.map(of(cte.child, known).contains))
        }
        of(body, inScope)
      case use: CTERelationRef => definitions.get(use.cteId).fold(use.outputSet)(at)
      case _: Union =>
        at(plan.children.lazyZip(inputs).map(_.output map _.contains).transpose.map(_.contains(true)))
      case values: LocalRelation => where(_ => mayBeTheClock(values.origin))
      case expand: Expand => at(expand.projections.transpose.map(_.exists(changes)))
      case distinct: Deduplicate =>
        where(column => below.contains(column) || !distinct.keys.exists(column.semanticEquals))
      case _ =>
        val computed = AttributeMap(plan.expressions.collect { case alias: Alias => alias.toAttribute -> alias.child })
        lazy val othersChange = plan match {
          case _: LeafNode | _: Generate | _: LateralJoin => plan.expressions.exists(changes)
          case _ => true
        }
        where { column =>
          computed
            .get(column)
            .fold(if (plan.inputSet.contains(column)) below.contains(column) else othersChange)(changes)
        }
    }
  }

  private def changesByItself(value: Expression): Boolean =
    value.containsPattern(CURRENT_LIKE) || Repeatability.mayVary(value) || value.exists {
      case _: UserDefinedExpression => true
      // A cast of this word reads the clock.
      case Literal(text: UTF8String, _) => text.toString.trim.equalsIgnoreCase("now")
      case constant: Literal => Times(constant.dataType) && mayBeTheClock(constant.origin)
      case cast if cast.children.exists(namesADay) => Times(cast.dataType)
      case _ => false
    }

  private def namesADay(value: Expression): Boolean = value match {
    case Literal(text: UTF8String, _) => DayWord.findPrefixOf(text.toString.trim).nonEmpty
    case _ => false
  }

  /**
   * The parser makes a constant of `TIMESTAMP 'now'`, and parses a remote client's text again for each action. The whole
   * text is searched, since parameters and variables shift the constant's place in it.
   */
  private def mayBeTheClock(origin: Origin): Boolean = origin.sqlText.exists(QuotedClockWord.findFirstIn(_).nonEmpty)
}

/** Marks a sort key as one of the [[ChangingColumns]], until [[HashBeforeRandomSplit]] takes the mark off. */
private final case class ChangingKey(child: Expression) extends TaggingExpression {
  override def foldable: Boolean = child.foldable

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
