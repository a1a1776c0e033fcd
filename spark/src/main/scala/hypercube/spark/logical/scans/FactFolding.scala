package hypercube.spark.logical.scans

import hypercube.spark.logical._
import hypercube.spark.logical.FlattenedJoins.{conjuncts, isPlain, substitute}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.{BooleanType, DecimalType}

/**
 * Restates conditions over [[Fact]]s, so that filters and bounds see through lookups in small tables, and through
 * arithmetic that is not linear. Each result follows from the conditions, and a reduction that lacks a fact does without it.
 */
private[scans] object FactFolding {

  /** Each executor gets a copy of such a table. */
  private val MostLookupRows = 100000L

  /** @param conditions all that hold of the witnesses' rows. Those that the result restates still hold */
  def restated(witnesses: Seq[Witness], conditions: Seq[Expression]): Seq[Expression] = {
    val ownerOf = witnesses.flatMap(own => own.symbols.map(_.exprId -> own)).toMap
    def owners(value: Expression) = value.references.map(symbol => ownerOf(symbol.exprId)).toSet
    val small = witnesses.collect { case table: TableWitness if isSmall(table.scan) => table }
    val (_, folded) =
      small.sortBy(-_.scan.table.rows).foldLeft((Set.empty[Witness], conditions)) { case ((done, known), partner) =>
        val hosts = witnesses.filter(host => !done(host) && rowsOf(host) > partner.scan.table.rows)
        fold(partner, hosts, known, owners).fold((done, known))((done + partner, _))
      }
    folded
      .filter(condition => owners(condition).size > 1 || condition.exists(isFolded))
      .map(withFacts(_, owners(_).size == 1))
      .filter(condition => Fact.allIn(condition).nonEmpty && !LookedUp.isBareIn(condition))
  }

  /**
   * The columns of the right side of a left join, if that only picks rows and columns of a small table.
   *
   * @param left the values of the left side's columns
   */
  def ofOptional(right: LogicalPlan, on: Option[Expression], left: Map[ExprId, Expression]): Map[ExprId, Expression] =
    right match {
      case PhysicalOperation(projected, filters, scan: NumberedScan) if isSmall(scan) =>
        val own = partnerColumns(scan, scan.output)
        val columns = projected.map {
          case alias: Alias => alias.exprId -> substitute(alias.child, own)
          case column => column.exprId -> own(column.exprId)
        }
        val (written, values) = (on.toSeq.flatMap(conjuncts), left ++ columns)
        val tests = written.map(substitute(_, values)) ++ filters.map(substitute(_, own))
        val isKnown = (written ++ filters ++ projected).forall(isPlain) &&
          written.flatMap(_.references).forall(column => values.contains(column.exprId))
        if (isKnown && tests.exists(PartnerColumn.keyIn(_).isDefined)) lookedUp(scan, columns, tests, isOptional = true)
        else Map.empty
      case _ => Map.empty
    }

  def isLookup(right: LogicalPlan): Boolean =
    PartialFunction.cond(right) { case PhysicalOperation(_, _, scan: NumberedScan) => isSmall(scan) }

  def isFolded(part: Expression): Boolean = part.isInstanceOf[LookedUp] || part.isInstanceOf[Fact]

  /** The value with a fact for each of its smallest parts that hide a lookup or are not linear. */
  def withFacts(value: Expression, isOfOneRow: Expression => Boolean): Expression = {
    def isPlainTerm(part: Expression) = !LookedUp.isBareIn(part) && LinearForm.of(part).isDefined
    def restate(part: Expression): Expression = part match {
      // A part of a lambda has no value for a row, since it may read the lambda's arguments.
      case _: Fact | _: LeafExpression | _: LambdaFunction => part
      case _ if !isOfOneRow(part) => part.mapChildren(restate)
      case _ if isPlainTerm(part) => part
      case _ =>
        val inner = if (part.isInstanceOf[LookedUp]) part else part.mapChildren(restate)
        val isNeeded =
          if (part.dataType == BooleanType) LookedUp.isBareIn(inner)
          else Selection.unapply(part).isDefined || !isPlainTerm(inner)
        val fits = WordTypes.hold(part.dataType) || part.dataType.isInstanceOf[DecimalType]
        if (isNeeded && fits && Fact.allIn(part).isEmpty) Fact.standingFor(part) else inner
    }
    restate(value)
  }

  /** The limits that a condition sets on a fact's words. */
  def rangesIn(condition: Expression): Seq[(Fact, ValueRange)] = {
    val symbols = Fact.allIn(condition).distinct.map(fact => fact -> AttributeReference("fact", fact.dataType)())
    val over = condition.transformDown { case fact: Fact => symbols.toMap.apply(fact) }
    for ((symbol, range) <- Inequality.of(over).flatMap(_.limits); (fact, own) <- symbols if own == symbol)
      yield fact -> range
  }

  /** The conditions with the partner's columns looked up from the host that gives it most keys. None if none gives it any. */
  private def fold(
      partner: TableWitness,
      hosts: Seq[Witness],
      conditions: Seq[Expression],
      owners: Expression => Set[Witness]): Option[Seq[Expression]] = {
    val own = partnerColumns(partner.scan, partner.symbols)
    // Inside a further lookup, a PartnerColumn would name a column of that lookup's table.
    def looksUpByPartner(condition: Expression) =
      condition.exists(part => part.isInstanceOf[LookedUp] && owners(part)(partner))
    val (alone, others) =
      conditions.partition(condition => owners(condition) == Set[Witness](partner) && !looksUpByPartner(condition))
    def isMatch(host: Witness)(condition: Expression) =
      !looksUpByPartner(condition) && PartialFunction.cond(condition) { case BinaryComparison(left, right) =>
        Set(owners(left), owners(right)) == Set(Set[Witness](host), Set[Witness](partner))
      }
    def keysOf(host: Witness) =
      others.filter(isMatch(host)).filter(test => PartnerColumn.keyIn(substitute(test, own)).isDefined)
    hosts.filter(keysOf(_).nonEmpty).maxByOption(host => (keysOf(host).size, rowsOf(host))).map { host =>
      val tests = (others.filter(isMatch(host)) ++ alone).map(substitute(_, own))
      val values = lookedUp(partner.scan, own.toSeq, tests, isOptional = false)
      // A comparison of times only picks the partner, as among a price's periods. Any other may be a threshold.
      def picksPartner(test: Expression) =
        keysOf(host).contains(test) || isMatch(host)(test) && WordTypes.areTimes(test.children.head.dataType)
      others.filterNot(picksPartner).map(substitute(_, values))
    }
  }

  /** A computed column is left out, since it need not be null for a row without a partner. */
  private def lookedUp(
      scan: NumberedScan,
      columns: Seq[(ExprId, Expression)],
      tests: Seq[Expression],
      isOptional: Boolean): Map[ExprId, Expression] = {
    val (condition, join) = (tests.reduce(And), NamedExpression.newExprId)
    columns.collect { case (id, PartnerColumn(ordinal, dataType)) =>
      id -> LookedUp(condition, scan.table, ordinal, dataType, isOptional, join)
    }.toMap
  }

  private def partnerColumns(scan: NumberedScan, columns: Seq[Attribute]): Map[ExprId, Expression] =
    columns.map(column => column.exprId -> PartnerColumn(scan.table.ordinalOf(column).get, column.dataType)).toMap

  private def isSmall(scan: NumberedScan): Boolean = !scan.table.isComputed && scan.table.rows <= MostLookupRows

  private def rowsOf(witness: Witness): Long = witness match {
    case table: TableWitness => table.scan.table.rows
    case union: UnionWitness => union.branches.flatMap(_.conjunction.witnesses).map(rowsOf).sum
  }
}
