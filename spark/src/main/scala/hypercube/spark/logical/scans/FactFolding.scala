package hypercube.spark.logical.scans

import hypercube.spark.logical._
import hypercube.spark.logical.FlattenedJoins.{conjuncts, isPlain, substitute}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{BooleanType, DecimalType, StringType}

/**
 * Restates conditions over [[Fact]]s, so that filters and bounds see through lookups, and through
 * arithmetic that is not linear. Each result follows from the conditions, and a reduction that lacks a fact does without it.
 */
private[scans] object FactFolding {

  /** Each executor gets a copy of such a table. */
  private val MostCopiedRows = 100000L

  /** Under `eager`, so that tests' tables are looked up in the shards too. */
  private val MostEagerlyCopiedRows = 60L

  /** Strings that are looked up for two ends of a row are compared by so many bits of their hashes. */
  private val HashMask = 0xffffL

  /** @param conditions all that hold of the witnesses' rows. Those that the result restates still hold */
  def restated(witnesses: Seq[Witness], conditions: Seq[Expression]): Seq[Expression] = {
    val ownerOf = witnesses.flatMap(own => own.symbols.map(_.exprId -> own)).toMap
    def owners(value: Expression) = value.references.map(symbol => ownerOf(symbol.exprId)).toSet
    val tables = witnesses.collect { case table: TableWitness if !table.scan.table.isComputed => table }
    def folded(mostRows: Long) = tables
      .filter(_.scan.table.rows <= mostRows)
      .sortBy(-_.scan.table.rows)
      .foldLeft((Set.empty[Witness], conditions)) { case ((done, known), partner) =>
        val hosts = witnesses.filter(host => !done(host) && rowsOf(host) > partner.scan.table.rows)
        fold(partner, hosts, known, owners).fold((done, known))((done + partner, _))
      }
      ._2
    lazy val meeting = conditions.collect { case equal: EqualTo => owners(equal) }.toSet
    // Only a layout knows which large tables have unique keys, so each is tried as the largest that is looked up.
    val sizes =
      tables.map(_.scan.table.rows).filter(rows => rows > mostCopiedRows && witnesses.exists(rowsOf(_) > rows))
    val overLarge = sizes.distinct.flatMap { rows =>
      folded(rows)
        .filter(test => LookedUp.allIn(test).exists(_.table.rows == rows))
        .filter(test => sourcesOf(test, owners).size > 1 && (owners(test).size == 1 || meeting(owners(test))))
        .map(byHashes)
        .map(test => if (owners(test).size == 1) overBareLookups(test) else test)
    }
    (folded(mostCopiedRows).filter(test => owners(test).size > 1 || test.exists(isFolded)) ++ overLarge)
      .map(test => if (Fact.allIn(test).isEmpty) withFacts(test, owners(_).size == 1) else test)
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

  /** The large lookups and the witnesses whose columns a condition reads. Semi-joins apply a condition that has only one. */
  private def sourcesOf(value: Expression, owners: Expression => Set[Witness]): Set[Any] = value match {
    case lookup: LookedUp if lookup.isLarge => Set(lookup.join)
    case column: Attribute => owners(column).toSet[Any]
    case _ => value.children.flatMap(sourcesOf(_, owners)).toSet
  }

  /**
   * A filter over facts that are just its lookups, which queries share whatever they compute from them. One that divides is
   * left as it is, since it may fail for partners that the query does not want, and then the query would not be reduced.
   */
  private def overBareLookups(test: Expression): Expression = {
    def restate(part: Expression): Expression = part match {
      case lookup: LookedUp if WordTypes.hold(lookup.dataType) => Fact(lookup, isExact = true)
      case _: LookedUp | _: DivModLike | _: Pmod | _: LambdaFunction => part
      case _ => part.mapChildren(restate)
    }
    Some(restate(test)).filterNot(LookedUp.isBareIn).getOrElse(test)
  }

  /** A fact is a word, and no copy has the partners of two keys of a row. */
  private def byHashes(test: Expression): Expression = test match {
    case EqualTo(left, right) if left.dataType == StringType && test.children.forall(LookedUp.isLargeIn) =>
      def hash(value: Expression) = BitwiseAnd(CollationAwareXxHash64(Seq(value), 42), Literal(HashMask))
      EqualTo(hash(left), hash(right))
    case _ => test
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
    // No shard has a large table's rows by a value that is itself looked up in one.
    def isBlocked(condition: Expression) =
      looksUpByPartner(condition) || !isSmall(partner.scan) && LookedUp.isLargeIn(condition)
    def isMatch(host: Witness)(condition: Expression) =
      !isBlocked(condition) && PartialFunction.cond(condition) { case BinaryComparison(left, right) =>
        Set(owners(left), owners(right)) == Set(Set[Witness](host), Set[Witness](partner))
      }
    def keysOf(host: Witness) =
      others.filter(isMatch(host)).filter(test => PartnerColumn.keyIn(substitute(test, own)).isDefined)
    val keyed = hosts.map(host => host -> keysOf(host)).filter(_._2.nonEmpty)
    keyed.maxByOption { case (host, keys) => (keys.size, rowsOf(host)) }.map { case (host, keys) =>
      // A comparison of times only picks the partner, as among a price's periods. Any other may be a threshold.
      def picksPartner(test: Expression) =
        keys.contains(test) || isMatch(host)(test) && WordTypes.areTimes(test.children.head.dataType)
      val tests =
        (others.filter(if (isSmall(partner.scan)) isMatch(host) else picksPartner) ++ alone).map(substitute(_, own))
      val values = lookedUp(partner.scan, own.toSeq, tests, isOptional = false)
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
      id -> LookedUp(condition, scan.table, ordinal, dataType, isOptional, !isSmall(scan), join)
    }.toMap
  }

  private def partnerColumns(scan: NumberedScan, columns: Seq[Attribute]): Map[ExprId, Expression] =
    columns.map(column => column.exprId -> PartnerColumn(scan.table.ordinalOf(column).get, column.dataType)).toMap

  private def isSmall(scan: NumberedScan): Boolean = !scan.table.isComputed && scan.table.rows <= mostCopiedRows

  private def mostCopiedRows: Long =
    if (HypercubeSettings.isEager(SQLConf.get)) MostEagerlyCopiedRows else MostCopiedRows

  private def rowsOf(witness: Witness): Long = witness match {
    case table: TableWitness => table.scan.table.rows
    case union: UnionWitness => union.branches.flatMap(_.conjunction.witnesses).map(rowsOf).sum
  }
}
