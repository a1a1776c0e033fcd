package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins.{conjuncts, isPlain, substitute}
import hypercube.spark.logical.{OptimizerBarrier, SharedSubplan}
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * The table of rules that says, for each operator, which rows of its inputs a query can need.
 *
 * A row is needed if it can be a witness of its [[Conjunction]]. Giving a scan any rows that include the needed ones
 * leaves the answer as it is. An operator may then make wrong rows, from a group or a right side that has lost some of its
 * own. But the conjunction holds of wrong rows too, so if one reached the answer, all that it depends on would have been
 * needed, and it would be right.
 *
 * A wrong row must not raise an error either. So no group is cut if a step that its wrong values could reach may fail.
 */
private final class WitnessRules(opened: LogicalPlan, errors: PossibleErrors) {
  import WitnessRules._

  /** One for the whole plan, and one for each part that the plan above it does not vouch for. */
  val conjunctions = mutable.ArrayBuffer.empty[Conjunction]

  /** Each a list of equal keys: one that is looked up, and one in the rows that are needed only if they have it. */
  val lookups = mutable.ArrayBuffer.empty[Seq[(Expression, Expression)]]

  /** By scan, the nearest operator above it that nothing passes. */
  val obstacles = mutable.Map.empty[Int, LogicalPlan]

  /** For the stages whose readers need only some of their groups. */
  val stageLookups = mutable.ArrayBuffer.empty[StageLookup]

  private val demands = new StageDemands(opened)

  apart(opened, Set.empty, mayFail = false)

  private def apart(plan: LogicalPlan, tested: Set[ExprId], mayFail: Boolean): (Conjunction, KnownColumns) = {
    val conjunction = new Conjunction
    conjunctions += conjunction
    conjunction -> visit(plan, Reader(conjunction, tested, isRead = true, mayFail))
  }

  /** Spark's copies of a plan have the same column ids, so nothing may be remembered of a column that has been dropped. */
  private def visit(plan: LogicalPlan, reader: Reader): KnownColumns =
    byRule(plan, reader.copy(mayFail = mayFailFrom(plan, reader))).only(idsIn(plan.output))

  /**
   * Whether a wrong row of the step's inputs could raise an error, here or above. If nothing above tests the step's columns,
   * all the rows that it gives are needed, and so are right. Wrong ones can then get no further than its own conditions.
   */
  private def mayFailFrom(step: LogicalPlan, reader: Reader): Boolean = step match {
    case _ if !reader.isRead => false
    case _ if idsIn(step.output).exists(id => reader.tested(id) || reader.floors.contains(id)) =>
      reader.mayFail || errors.existAt(step)
    case _: Filter | _: Join | _: OpenBlock => errors.existAt(step)
    case _ => false
  }

  private def byRule(plan: LogicalPlan, reader: Reader): KnownColumns = plan match {
    case _ if !plan.expressions.forall(_.deterministic) => opaque(plan, reader)
    case join: Join if !join.duplicateResolved => opaque(plan, reader)

    // A stage must give the groups that any of its readers can need, and those are found as a window's partitions are.
    case wanted: WantedGroups =>
      apart(demands.asWitnesses(wanted.readers.query), Set.empty, mayFail = false)
      for ((stage, own) <- demands.stagesAbove) lookUpGroups(stage, demands.asWitnesses(own))
      lookUpGroups(wanted.stage, wanted.child)
      KnownColumns(Map.empty)
    case scan: NumberedScan if StageDemands.isOnlyAWitness(scan) && scan.computed.nonEmpty =>
      demands.copyFor(scan, reader.isRead).fold(KnownColumns(Map.empty))(visit(_, reader))
    case grouping: UnaryNode if demands.isAwaitedAt(grouping) => demanding(grouping, reader)

    case scan: NumberedScan =>
      val witness = new TableWitness(scan, reader.isRead && !StageDemands.isOnlyAWitness(scan))
      reader.conjunction.witnesses += witness
      KnownColumns(scan.output.map(_.exprId).zip(witness.symbols).toMap)

    // These make each row from one row of their input, whatever the other rows are.
    case Filter(condition, child) => inner(Seq(child), Seq(condition), reader)
    case Project(columns, child) => computed(columns, visit(child, reader.below(columns)))
    case Expand(projections, output, child) =>
      val common = output.zip(projections.transpose).collect {
        case (column, (only: Attribute) +: others) if others.forall(_ == only) => Alias(only, "")(column.exprId)
      }
      computed(common, visit(child, reader.below(common)))
    case _: Generate | _: Sort | _: RepartitionOperation | _: OptimizerBarrier => visit(plan.children.head, reader)

    // Every row has a partner on each side. A semi join needs no other row of its right side than such partners.
    case block: OpenBlock =>
      inner(block.inputs, block.joins.conditions ++ block.joins.alternatives.map(_.reduce(Or)), reader)
    case Join(_, _, _: InnerLike | LeftSemi, condition, _) => inner(plan.children, condition.toSeq, reader)

    // A left row may lack a partner, so the right side never thins the left. It must keep all the partners there are.
    case Join(left, right, LeftOuter | LeftSingle | LeftAnti | ExistenceJoin(_), condition, _) =>
      outer(left, right, condition, reader)
    case Join(left, right, RightOuter, condition, _) => outer(right, left, condition, reader)

    case union: Union => united(union, reader)
    case aggregate: Aggregate if aggregate.groupingExpressions.nonEmpty => grouped(aggregate, reader)
    case window: Window =>
      partitioned(window, window.partitionSpec, IcebergRules.of(window, reader.floors), reader)
    case top: WindowGroupLimit => partitioned(top, top.partitionSpec, Nil, reader)

    case _ => opaque(plan, reader)
  }

  /** A LIMIT, a full join, a global aggregate and whatever is unknown may depend on every row of their inputs. */
  private def opaque(plan: LogicalPlan, reader: Reader): KnownColumns = {
    if (reader.isRead) {
      OpenedPlan.scansOf(plan).foreach(scan => obstacles(scan.number) = plan)
      plan.children.foreach(apart(_, Set.empty, mayFail = false))
    }
    KnownColumns(Map.empty)
  }

  private def inner(inputs: Seq[LogicalPlan], conditions: Seq[Expression], reader: Reader): KnownColumns = {
    val known = inputs.map(visit(_, reader.testing(conditions))).reduce(_ ++ _)
    reader.conjunction.conditions ++= overSymbols(conditions, known)
    known
  }

  /** NOT IN's condition is no equality, so its right side is looked up by nothing, and keeps its NULLs. */
  private def outer(kept: LogicalPlan, optional: LogicalPlan, on: Option[Expression], reader: Reader): KnownColumns = {
    // A test of a small table's column is one of the left row, by way of the columns that find its partner.
    val isFolded = idsIn(optional.output).exists(reader.tested) && FactFolding.isLookup(optional)
    val own = visit(kept, if (isFolded) reader.copy(tested = reader.tested ++ idsIn(on.toSeq)) else reader)
    val left = if (isFolded) own ++ KnownColumns(FactFolding.ofOptional(optional, on, own.values)) else own
    if (!reader.isRead) left
    else {
      val (conjunction, right) = apart(optional, idsIn(on.toSeq), reader.mayFail)
      conjunction.conditions ++= overSymbols(on.toSeq, right)
      val keys = on.toSeq.flatMap(conjuncts).flatMap {
        case EqualTo(x, y) => Seq(x -> y, y -> x).map { case (key, other) => (key, own.traced, other) }
        case EqualNullSafe(x, y) => Seq(x -> y, y -> x).map { case (key, other) => (key, own.values, other) }
        case _ => Nil
      }
      lookups += keys.map { case (key, columns, other) => substitute(key, columns) -> substitute(other, right.values) }
      left ++ right.vouchingOnlyFor(Set.empty)
    }
  }

  /** A partner may lie in any branch, so each branch has a conjunction of its own. */
  private def united(union: Union, reader: Reader): KnownColumns = {
    val symbols = union.output.map(_.newInstance().withNullability(true))
    val branches = union.children.map { child =>
      val tested = union.output.zip(child.output).collect { case (as, own) if reader.tested(as.exprId) => own.exprId }
      val conjunction = new Conjunction
      val known = visit(child, Reader(conjunction, tested.toSet, reader.isRead, reader.mayFail))
      val values = symbols.zip(child.output).flatMap { case (symbol, own) =>
        known.values.get(own.exprId).map(symbol.exprId -> _)
      }
      UnionBranch(conjunction, values.toMap)
    }
    reader.conjunction.witnesses += new UnionWitness(symbols, branches)
    KnownColumns(union.output.map(_.exprId).zip(symbols).toMap)
  }

  /**
   * Only the keys pass. Every row of a group has them, so if one row is a witness, they all are. DISTINCT is the case in
   * which every column is a key.
   */
  private def grouped(aggregate: Aggregate, reader: Reader): KnownColumns = {
    val aggregated = aggregate.aggregateExpressions.filter(isAggregated)
    val passed = passedBy(aggregate)
    val icebergs = IcebergRules.of(aggregate, reader.floors)
    val ofWindows = IcebergRules.floorsOfWindowsBelow(aggregate, reader.floors)
    val isThinned = passed.exists(key => reader.tested(key.exprId)) || icebergs.nonEmpty || ofWindows.nonEmpty
    if (reader.mayFail && aggregated.nonEmpty && isThinned) opaque(aggregate, reader)
    else {
      val below = reader.below(passed).counting(icebergs, idsIn(aggregate.groupingExpressions))
      computed(passed, visit(aggregate.child, below.copy(floors = below.floors ++ ofWindows)))
    }
  }

  /** Finds witnesses for the rows that one reader needs of a stage's grouping, and notes their keys. */
  private def demanding(grouping: UnaryNode, reader: Reader): KnownColumns = {
    val passed = grouping match {
      case aggregate: Aggregate => passedBy(aggregate)
      case _ => grouping.child.output
    }
    val below = reader.below(passed).copy(isRead = false, floors = Map.empty)
    val rows = visit(grouping.child, below)
    val needsFew = below.tested.nonEmpty && !reader.mayFail
    demands.add(grouping, keysOf(grouping).map(rows.values.get(_).filter(_ => needsFew)))
    computed(passed, rows)
  }

  private def lookUpGroups(stage: SharedSubplan, plan: LogicalPlan): Unit =
    demands.keysOf(stage).zip(WantedGroups.groupingOf(plan)) match {
      case Some((readers, grouping)) =>
        val icebergs = icebergsOfStage(plan, grouping)
        val counted = grouping match {
          case aggregate: Aggregate if icebergs.nonEmpty => idsIn(aggregate.groupingExpressions)
          case _ => Set.empty[ExprId]
        }
        val (conjunction, whole) = apart(grouping.child, keysOf(grouping).toSet ++ counted, mayFail = false)
        conjunction.icebergs ++= icebergs
        stageLookups += StageLookup(readers, keysOf(grouping).map(whole.values.get), WantedGroups.worthOfARow(plan))
      case None => apart(plan, Set.empty, mayFail = false)
    }

  /** Those of the stage's own HAVING, which drops a group for all its readers. A group that is cut must raise no error. */
  private def icebergsOfStage(plan: LogicalPlan, grouping: UnaryNode): Seq[Iceberg] = {
    val above = Iterator.iterate(plan)(_.children.head).takeWhile(_ ne grouping).toSeq
    grouping match {
      case aggregate: Aggregate if !(above :+ aggregate).exists(errors.existAt) =>
        IcebergRules.of(aggregate, IcebergRules.floorsIn(above.collect { case Filter(condition, _) => condition }))
      case _ => Nil
    }
  }

  /**
   * A window gives each row of its input, with values that depend on the row's whole partition. If the plan above tests
   * more than the keys, a witness that is never read finds the rows that matter, and their partitions are looked up.
   */
  private def partitioned(
      window: UnaryNode,
      by: Seq[Expression],
      icebergs: Seq[Iceberg],
      reader: Reader): KnownColumns = {
    val input = window.child
    val keys = by.collect { case UniformKey(key) => key.exprId }
    val tested = reader.tested.intersect(idsIn(input.output))
    if (!reader.isRead) visit(input, reader)
    else if (reader.mayFail && (tested.nonEmpty || icebergs.nonEmpty)) opaque(window, reader)
    else if (tested.subsetOf(keys.toSet))
      visit(input, reader.counting(icebergs, keys.toSet)).vouchingOnlyFor(keys.toSet)
    else {
      val rows = visit(input, reader.copy(isRead = false))
      val (conjunction, whole) = apart(input, keys.toSet, reader.mayFail)
      conjunction.icebergs ++= icebergs
      lookups += keys.flatMap(key => rows.values.get(key).zip(whole.values.get(key)))
      whole.vouchingOnlyFor(Set.empty) ++ rows
    }
  }
}

private object WitnessRules {

  /** Each projection that uses a computed column twice doubles its expression. */
  private val MostNodes = 200

  /**
   * What the plan above wants of a part.
   *
   * @param tested the part's columns that the conjunction may have conditions on
   * @param isRead false if the part is visited only for its witnesses, and another time for the rows that its scans give
   * @param mayFail whether a wrong row of the part could raise an error before it is dropped
   */
  private final case class Reader(
      conjunction: Conjunction,
      tested: Set[ExprId],
      isRead: Boolean,
      mayFail: Boolean,
      floors: IcebergRules.Floors = Map.empty) {
    def testing(conditions: Seq[Expression]): Reader =
      copy(tested = tested ++ idsIn(conditions), floors = floors ++ IcebergRules.floorsIn(conditions))

    def below(columns: Seq[NamedExpression]): Reader = {
      val kept = columns.flatMap {
        case as @ Alias(column: Attribute, _) => floors.get(as.exprId).map(column.exprId -> _)
        case column: Attribute => floors.get(column.exprId).map(column.exprId -> _)
        case _ => None
      }
      copy(tested = idsIn(columns.filter(as => tested(as.exprId))), floors = kept.toMap)
    }

    /** Adds the icebergs to the conjunction. They thin rows by their keys, as a condition on those would. */
    def counting(icebergs: Seq[Iceberg], keys: Set[ExprId]): Reader = {
      conjunction.icebergs ++= icebergs
      if (icebergs.isEmpty) this else copy(tested = tested ++ keys)
    }
  }

  private def keysOf(grouping: UnaryNode): Seq[ExprId] = {
    val keys = PartialFunction.condOpt(grouping) {
      case aggregate: Aggregate => aggregate.groupingExpressions
      case window: Window => window.partitionSpec
    }
    keys.toSeq.flatten.collect { case UniformKey(key) => key.exprId }
  }

  /** The columns that are computed from a group's keys alone. */
  private def passedBy(aggregate: Aggregate): Seq[NamedExpression] = {
    val keys = keysOf(aggregate).toSet
    aggregate.aggregateExpressions.filter(column => !isAggregated(column) && idsIn(Seq(column)).subsetOf(keys))
  }

  private def isAggregated(column: Expression): Boolean = column.exists(_.isInstanceOf[AggregateExpression])

  private def idsIn(expressions: Seq[Expression]): Set[ExprId] = expressions.flatMap(_.references).map(_.exprId).toSet

  private def overSymbols(conditions: Seq[Expression], known: KnownColumns): Seq[Expression] =
    conditions.flatMap(conjuncts).flatMap(valueOf(_, known.values))

  private def valueOf(expression: Expression, columns: Map[ExprId, Expression]): Option[Expression] =
    Option
      .when(isPlain(expression) && idsIn(Seq(expression)).forall(columns.contains))(substitute(expression, columns))
      .filter(_.map(identity).size <= MostNodes)

  private def computed(columns: Seq[NamedExpression], below: KnownColumns): KnownColumns = {
    val definitions = columns.map {
      case alias: Alias => alias.exprId -> alias.child
      case column => column.exprId -> column
    }
    KnownColumns(
      definitions.flatMap { case (id, value) => valueOf(value, below.values).map(id -> _) }.toMap,
      definitions.collect {
        case (id, column: Attribute) if below.origins.contains(column.exprId) => id -> below.origins(column.exprId)
      }.toMap
    )
  }
}
