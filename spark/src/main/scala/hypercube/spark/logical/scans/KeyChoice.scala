package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.Count
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.{BooleanType, IntegerType, LongType}

/**
 * Gives a key to a join that has only a choice of keys, as in `a.phone = b.phone OR a.email = b.email`, and that would
 * otherwise test every pair. Each row is repeated for each alternative, with the hash of that one's key. A pair is kept only
 * under the first alternative that it meets, so it is found once.
 *
 * Whether a row has any partner depends only on the columns that the condition reads. So a window over those columns tells
 * it of all the row's repetitions, and no side is read twice.
 */
private[spark] final class KeyChoice private (join: Join, keys: List[ImpliedKeys.Key]) {
  private val condition = join.condition.get
  private val (left, right) = (
    new Side(join.left, keys.map(_.map(_._1)), KeyChoice.keptSides(join).exists(_ eq join.left)),
    new Side(join.right, keys.map(_.map(_._2)), KeyChoice.keptSides(join).exists(_ eq join.right)))

  /** False if some alternative tests only one side, and so pairs the rows that pass with all the others. */
  def areAllKeyed: Boolean = keys.forall(_.exists(ImpliedKeys.joinsSides))

  /** It has the join's rows and columns. */
  def plan: LogicalPlan = if (LeftExistence.unapply(join.joinType).isDefined) screened else Project(join.output, paired)

  private def paired: LogicalPlan = {
    val first = CaseWhen(keys.zipWithIndex.map { case (key, number) =>
      key.map[Expression](EqualTo.tupled).reduce(And) -> Literal(number)
    })
    val pairs = joined(join.joinType, Some(EqualTo(first, left.alternative)))
    val isPair = And(IsNotNull(left.alternative), IsNotNull(right.alternative))
    val kept = Seq(left, right).filter(_.keepsLoneRows)
    val wanted = kept.map(side => And(side.isFirst, Not(side.hasPartner))).foldLeft[Expression](isPair)(Or)
    if (kept.isEmpty) pairs else Filter(wanted, kept.foldLeft(pairs)((rows, side) => side.counting(isPair, rows)))
  }

  private def screened: LogicalPlan = {
    val found = AttributeReference("found", BooleanType, nullable = false)()
    val rows = Filter(left.isFirst, left.counting(found, joined(ExistenceJoin(found), None)))
    KeyChoice.decided(join, left.hasPartner, rows)
  }

  private def joined(kind: JoinType, test: Option[Expression]): LogicalPlan = {
    val equal = Seq(EqualTo(left.alternative, right.alternative), EqualTo(left.hash, right.hash))
    Join(left.repeated, right.repeated, kind, (equal ++ test :+ condition).reduceOption(And), join.hint)
  }

  /** @param parts those of each alternative's key */
  private final class Side(rows: LogicalPlan, parts: List[List[Expression]], val keepsLoneRows: Boolean) {
    val alternative: Attribute = AttributeReference("alternative", IntegerType)()
    val hash: Attribute = AttributeReference("key", LongType)()
    private val partners = AttributeReference("partners", LongType, nullable = false)()

    def isFirst: Expression = EqualTo(alternative, Literal(0))

    def hasPartner: Expression = GreaterThan(partners, Literal(0L))

    def repeated: LogicalPlan = {
      val projections = parts.zipWithIndex.map { case (key, number) =>
        val isNull = key.map[Expression](IsNull).reduce(Or)
        rows.output :+ Literal(number) :+ If(isNull, Literal(null, LongType), XxHash64(key, number.toLong))
      }
      Expand(projections, rows.output :+ alternative :+ hash, rows)
    }

    def counting(isPair: Expression, pairs: LogicalPlan): LogicalPlan = {
      val by = pairs.output.filter(condition.references.intersect(rows.outputSet).contains)
      val all = WindowSpecDefinition(by, Nil, SpecifiedWindowFrame(RowFrame, UnboundedPreceding, UnboundedFollowing))
      Window(
        Seq(Alias(WindowExpression(KeyChoice.countOf(isPair), all), partners.name)(partners.exprId)),
        by,
        Nil,
        pairs)
    }
  }
}

private[spark] object KeyChoice {

  /** None if the join has a key, or no choice of them, or cannot be rewritten. */
  def of(join: Join): Option[KeyChoice] = {
    lazy val keys = new ImpliedKeys(join.left.output, join.right.output).in(join.condition)
    def isKnownKind = Seq(Inner, Cross).contains(join.joinType) || keptSides(join).nonEmpty
    def canGroup = keptSides(join).flatMap(_.output).filter(join.references.contains).forall(ImpliedKeys.hasOneForm)
    val isPossible = ExtractEquiJoinKeys.unapply(join).isEmpty && keys.size > 1 && isKnownKind && canGroup &&
      join.condition.forall(FlattenedJoins.isPlain) && join.duplicateResolved
    Option.when(isPossible)(new KeyChoice(join, keys))
  }

  /** The result of a semi, anti or existence join, from its left rows and whether each has a partner. */
  private[scans] def decided(join: Join, hasPartner: Expression, rows: LogicalPlan): LogicalPlan = join.joinType match {
    case ExistenceJoin(flag) => Project(join.left.output :+ Alias(hasPartner, flag.name)(flag.exprId), rows)
    case kind => Project(join.output, Filter(if (kind == LeftSemi) hasPartner else Not(hasPartner), rows))
  }

  private[scans] def countOf(test: Expression): Expression =
    Count(If(test, Literal(1), Literal(null, IntegerType))).toAggregateExpression()

  /** The sides whose rows matter also if they have no partner. */
  private def keptSides(join: Join): Seq[LogicalPlan] = join.joinType match {
    case LeftOuter | LeftExistence(_) => Seq(join.left)
    case RightOuter => Seq(join.right)
    case FullOuter => join.children
    case _ => Nil
  }
}
