package hypercube.spark.fixes

import java.util.IdentityHashMap

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.analysis.TypeCoercion
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CAST
import org.apache.spark.sql.types.{MapType, NumericType}

/**
 * Spark's common type for two decimals drops places where it would pass 38 digits, and that for a decimal and a text is DOUBLE.
 * This rule makes comparisons exact. Where the common type is that of a result, a value that it cannot hold fails the query.
 */
private object KeepDigitsOfDecimals extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else {
      val approximations = new Approximations(plan)
      val exact = plan.transformUpWithSubqueriesAndPruning(_.containsPattern(CAST)) {
        case marked if marked.resolved =>
          val node = marked.mapExpressions(CoercedOperand.removedFrom)
          val keys =
            Some(node).collect { case groups: Aggregate => indispensable(groups.groupingExpressions) }.getOrElse(Nil)
          withCheckedColumns(node, approximations).mapExpressions(mended(_, approximations, keys))
      }
      ImplicitCast.settled(exact)(cast =>
        Unrounded.canCheck(cast.child.dataType, cast.dataType) || NullIfRounded.below(cast).isDefined)
    }

  /** For a cell of a VALUES list, which Spark computes before this rule runs. */
  def inConstant(cell: Expression): Expression =
    mended(CoercedOperand.removedFrom(cell), new Approximations(OneRowRelation()), Nil)

  /** For a column of a VALUES list, which Spark has yet to cast. */
  def checkColumn(cells: Seq[Expression]): Unit = {
    val types = cells.map(_.dataType)
    TypeCoercion
      .findWiderTypeWithoutStringPromotion(types)
      .filter(common =>
        Unrounded.mayRound(types, common) && !new Approximations(OneRowRelation()).excuse(cells, common))
      .foreach(common => cells.flatMap(MixedOperands.constant).foreach(Unrounded(_, common).eval()))
  }

  /** The operands that would mean something else if Spark's casts were written out. */
  def coercedOperands(parent: Expression): Seq[Expression] = parent match {
    case InSubquery(values, list) =>
      values.lazyZip(ImplicitCast.columnsOf(list.plan)).map(Seq(_, _)).filter(Unrounded.mayRoundAny).map(_.head)
    case _: GetMapValue | _: ElementAt if parent.children.head.dataType.isInstanceOf[MapType] =>
      parent.children.tail.collect { case ImplicitCast(cast) if NullIfRounded.below(cast).isDefined => cast }
    case test: MapContainsKey if roundsKeys(test) => test.children.collect { case ImplicitCast(cast) => cast }
    case _: BinaryComparison if parent.children.exists(ExactComparisons.cutsText) =>
      parent.children.filter(ExactComparisons.cutsText)
    case _ =>
      val isComparison = parent.isInstanceOf[BinaryComparison] || parent.isInstanceOf[In]
      (if (isComparison) Seq(parent.children) else merged(parent))
        .filter(Unrounded.mayRoundAny)
        .flatMap(_.collect { case ImplicitCast(cast) => cast })
  }

  /** The grouping keys that cannot be computed from the others. Only these must stay whole in an aggregate's results. */
  private def indispensable(keys: Seq[Expression]): Seq[Expression] = {
    // Spark's equality takes an implicit cast for a written one, which has another value.
    def isKey(part: Expression): Boolean = keys.exists(_.semanticEquals(part)) &&
      (ImplicitCast.operandOf(part) eq part) && !part.exists(coercedOperands(_).nonEmpty)
    def isComputable(value: Expression): Boolean = value match {
      case _: LeafExpression | _: SubqueryExpression => value.foldable
      case _ => value.children.forall(part => isKey(part) || isComputable(part))
    }
    keys.filterNot(isComputable)
  }

  private def mended(value: Expression, approximations: Approximations, keys: Seq[Expression]): Expression =
    value.transformDownWithPruning(_.containsPattern(CAST)) {
      case ofRows if keys.exists(key => ofRows.isInstanceOf[AggregateExpression] || key.semanticEquals(ofRows)) =>
        mended(ofRows, approximations, Nil)
      case test @ (_: BinaryComparison | _: In | _: InSubquery) =>
        new ExactComparisons(approximations, keys).mended(test)
      case reader @ (_: With | _: IsNull | _: IsNotNull | _: Round | _: Cast) =>
        new ExactComparisons(approximations, keys).withoutNeedlessCheck(reader)
      case test: MapContainsKey if roundsKeys(test) => withExactKeys(test)
      case lookup @ (_: GetMapValue | _: ElementAt) if lookup.children.head.dataType.isInstanceOf[MapType] =>
        lookup.withNewChildren(Seq(lookup.children.head, unroundedKey(lookup.children.last, keys)))
      case parent =>
        val checks = checksOf(merged(parent), approximations, parent.isInstanceOf[ArrayContains])
        if (checks.isEmpty) parent
        else
          parent.mapChildren {
            case cast: Cast if checks.contains(cast) && !keys.exists(_.semanticEquals(cast)) =>
              isPassedOver(cast, parent).fold(checks(cast))(If(_, Opaque(cast), checks(cast)))
            case other => other
          }
    }

  private def roundsKeys(test: MapContainsKey): Boolean =
    PartialFunction.cond(test.children.map(ImplicitCast.operandOf(_).dataType)) {
      case Seq(MapType(own, _, _), sought) =>
        Unrounded.mayRound(Seq(own, sought), test.right.dataType)
    }

  /** Numbers within arrays and structs have no [[NumberKey]], so those are checked. */
  private def withExactKeys(test: MapContainsKey): Expression =
    if (test.right.dataType.isInstanceOf[NumericType])
      ArrayContains(
        NumberKeys(MapKeys(ImplicitCast.operandOf(test.left))),
        NumberKey(ImplicitCast.operandOf(test.right)))
    else
      test.mapChildren {
        case ImplicitCast(cast) => cast.mapChildren(Unrounded(_, cast.dataType))
        case other => other
      }

  /** Spark casts a subscript to the type of the map's keys. If that changes its value, it is none of them. */
  private def unroundedKey(key: Expression, groupingKeys: Seq[Expression]): Expression = key match {
    case ImplicitCast(cast) if !groupingKeys.exists(_.semanticEquals(cast)) =>
      NullIfRounded.below(cast).fold(key)(exact => cast.withNewChildren(Seq(exact)))
    case _ => key
  }

  /** The groups of arguments that have a common type. */
  private def merged(parent: Expression): Seq[Seq[Expression]] = parent match {
    case If(_, yes, no) => Seq(Seq(yes, no))
    case CaseWhen(cases, otherwise) => Seq(cases.map(_._2) ++ otherwise)
    case map: CreateMap => Seq(map.keys, map.values)
    case _: ComplexTypeMergingExpression | _: CreateArray | _: ArrayContains => Seq(parent.children)
    case _ => Nil
  }

  private def withCheckedColumns(node: LogicalPlan, approximations: Approximations): LogicalPlan = node match {
    case _: UnionBase | _: SetOperation =>
      val checks =
        checksOf(node.children.map(ImplicitCast.columnsOf).transpose, approximations, !node.isInstanceOf[UnionBase])
      node.mapChildren(_.transformExpressionsDown(checks))
    case unpivot: Expand =>
      val rows = unpivot.projections.map(_.map {
        case Alias(value, _) => value
        case value => value
      })
      node.transformExpressionsDown(checksOf(rows.transpose, approximations, areCompared = false))
    case _ => node
  }

  /** The casts that may round, each with its checked form. A user's cast may equal one, so they go by identity. */
  private def checksOf(
      groups: Seq[Seq[Expression]],
      approximations: Approximations,
      areCompared: Boolean): collection.Map[Expression, Expression] = {
    val changes = groups.flatMap(group => group.zip(Unrounded.within(group, approximations)))
    new IdentityHashMap[Expression, Expression].asScala ++= changes.filter { case (cast, checked) =>
      (cast ne checked) && (areCompared || !approximations.fitsToAmounts(cast))
    }
  }

  /** An argument that `greatest` or `least` does not choose may be rounded. */
  private def isPassedOver(cast: Cast, parent: Expression): Option[Expression] = {
    def rivals = parent.children.filterNot(_ eq cast)
    PartialFunction.condOpt(parent) {
      case _: Greatest if parent.deterministic => rivals.map[Expression](LessThan(cast, _)).reduce(Or)
      case _: Least if parent.deterministic => rivals.map[Expression](GreaterThan(cast, _)).reduce(Or)
    }
  }
}
