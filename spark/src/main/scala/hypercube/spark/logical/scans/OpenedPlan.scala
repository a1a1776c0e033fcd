package hypercube.spark.logical.scans

import hypercube.spark.logical.{
  BroadcastBlock,
  BroadcastJoins,
  CountedScan,
  CubeJoin,
  FlattenedJoins,
  JoinBlock,
  Materialized,
  MultiJoin,
  MultiJoinBuilder,
  Repeatability,
  SharedSubplan,
  TableSnapshot,
  UnsharedChoices
}
import hypercube.spark.planner.ProbeOrder
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** Gives some or all of a table's rows, with columns that are the table's own. */
trait ScanOfTable extends LeafNode {
  def table: TableSnapshot
}

/**
 * A scan of a table that can be laid out. Spark may use one scan in two places of a plan, so each place has a number.
 *
 * @param computed what gives the table's rows, if the query itself does
 */
final case class NumberedScan(number: Int, output: Seq[Attribute])(
    val table: TableSnapshot,
    val written: LogicalPlan,
    val computed: Option[SharedSubplan])
    extends ScanOfTable {
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(table, written, computed)
}

/**
 * A block whose sources can be seen as its children.
 *
 * @param block the cube's join, with a source of its own for each atom
 */
final case class OpenBlock(children: Seq[LogicalPlan])(val cube: CubeJoin, val block: MultiJoin) extends LogicalPlan {
  override def output: Seq[Attribute] = cube.output

  /** By atom, its child below the filters and projections that the block applies by itself. */
  def inputs: Seq[LogicalPlan] = OpenBlock.inputs(block, children)

  def joins: FlattenedJoins = block.joins

  /** The input from which all the others hang as a tree, if those are known to be small enough to copy. */
  def staying: Option[Int] = cube.getTagValue(BroadcastBlock.CouldStay)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(cube, block)

  override protected def withNewChildrenInternal(others: IndexedSeq[LogicalPlan]): LogicalPlan =
    OpenBlock(others)(cube, block)
}

object OpenBlock {

  /** The block's inputs, with these in place of its atoms' sources. */
  def inputs(block: MultiJoin, sources: Seq[LogicalPlan]): Seq[LogicalPlan] = sources.indices.map { atom =>
    def over(part: LogicalPlan): LogicalPlan =
      if (part eq block.sources(atom).plan) sources(atom)
      else
        part.withNewChildren(part.children.map(over)) match {
          case Project(columns, child) => Project(columns.filter(_.references.subsetOf(child.outputSet)), child)
          case other => other
        }
    over(block.joins.inputs(atom))
  }
}

/** Turns an optimised plan into one tree that shows every scan whose rows may be thinned, also those inside blocks. */
final class OpenedPlan private (session: SparkSession) {
  private val inputs = new ComputedInputs(session)
  private val mayProbe = HypercubeSettings.mayProbe(session.sessionState.conf)
  private var scans = 0

  /**
   * @param mayMove whether rows may come in other partitions and another order than their table has them in
   * @param isJoined whether there is a join above, and no step on the way to it that goes by the order of its rows.
   *   Only then may computed rows be laid out, which loses their order
   * @param unread the columns that a projection above drops. A reader of text may skip a row for a bad value in any
   *   column that it is asked for, so these are not stored
   */
  private def open(
      plan: LogicalPlan,
      mayMove: Boolean,
      isJoined: Boolean,
      unread: AttributeSet = AttributeSet.empty): LogicalPlan = plan match {
    case cube: CubeJoin => openBlock(cube)
    // Unless it can run as probes its survivors would have to move, which is worth it only where a join above may thin them.
    case joins: BroadcastJoins =>
      joins.onAGrid
        .filter(_ => mayMove && (isJoined || ProbeOrder.isAllowedIn(session)))
        .map(open(_, mayMove, isJoined))
        .filter(opened => OpenedPlan.scansOf(opened).nonEmpty && (isJoined || canProbe(opened.children.head)))
        .getOrElse(joins)
    case loop: UnionLoop if mayMove && mayProbe =>
      loop.mapChildren(withScansNumbered)
    case _: UnionLoop | _: WithCTE => plan
    case leaf: LeafNode => if (mayMove) numbered(leaf, leaf.output.filterNot(unread.contains), isJoined) else leaf
    case LargeScreen(byKeys) if mayMove && mayProbe => open(byKeys, mayMove, isJoined)
    case _: Sample => plan.mapChildren(open(_, mayMove = false, isJoined))
    case _ =>
      Option.when(mayMove && isJoined)(plan).flatMap(computed(_, plan.output)).getOrElse {
        val isSure = plan.expressions.forall(_.deterministic)
        val dropped = plan match {
          case _: Project => plan.inputSet -- plan.references
          case _: Filter => unread -- plan.references
          case _ => AttributeSet.empty
        }
        val feedsAJoin = plan.isInstanceOf[Join] || isJoined && !Repeatability.isChoice(plan)
        plan.mapChildren(open(_, mayMove && isSure, feedsAJoin, dropped))
      }
  }

  private object LargeScreen {
    private lazy val fewRows = HypercubeSettings.tuning(session.sessionState.conf).fewRows

    def unapply(join: Join): Option[LogicalPlan] = ScreensByKey.of(join, fewRows)
  }

  private def canProbe(opened: LogicalPlan): Boolean = PartialFunction.cond(opened) { case block: OpenBlock =>
    new ProbeOrder(block, _ => Double.PositiveInfinity).fromLargest.isDefined
  }

  /** A recursion runs its terms more than once, so their blocks and computed inputs stay as they are. */
  private def withScansNumbered(term: LogicalPlan): LogicalPlan = term match {
    case _: JoinBlock | _: Sample | _: WithCTE => term
    case _ if !term.expressions.forall(_.deterministic) => term
    case leaf: LeafNode => numbered(leaf, leaf.output, isJoined = false)
    case _ => term.mapChildren(withScansNumbered)
  }

  private def numbered(leaf: LogicalPlan, columns: Seq[Attribute], isJoined: Boolean): LogicalPlan =
    TableSnapshot.of(leaf) match {
      case _ if UnsharedChoices.holdBack(leaf) => leaf
      case Some(table) if columns.forall(table.ordinalOf(_).isDefined) =>
        scans += 1
        NumberedScan(scans - 1, columns)(table, leaf, None)
      case _ => Option.when(isJoined)(leaf).flatMap(computed(_, columns)).getOrElse(leaf)
    }

  private def computed(part: LogicalPlan, columns: Seq[Attribute]): Option[NumberedScan] =
    inputs.scan(scans, part, columns).tapEach(_ => scans += 1).headOption

  private def openBlock(cube: CubeJoin): LogicalPlan =
    if (OpenedPlan.tablesOf(cube).isEmpty) cube
    else {
      val block = MultiJoinBuilder.read(cube.block.joins, cube.block.output, apart = true)
      val children = block.sources.map { source =>
        if (source.plan.children.isEmpty) numbered(source.plan, source.scanned, isJoined = true)
        else
          Some(
            open(OpenedPlan.finished(session, Project(source.scanned, source.plan)), mayMove = true, isJoined = true))
            .filter(OpenedPlan.scansOf(_).nonEmpty)
            .getOrElse(source.plan)
      }
      OpenBlock(children)(cube, block)
    }
}

object OpenedPlan {
  def of(session: SparkSession, optimised: LogicalPlan): LogicalPlan =
    new OpenedPlan(session).open(optimised, mayMove = true, isJoined = false)

  /** Whether no reduction reaches the block's scans, provided that there is no join above it. */
  def keepsClosed(session: SparkSession, joins: BroadcastJoins): Boolean = of(session, joins) eq joins

  /** A block hides its inputs from the last steps of the optimiser, which make joins of subqueries and fix the scans. */
  def finished(session: SparkSession, input: LogicalPlan): LogicalPlan = {
    val plan = PlanInternals.resume(session, input).optimizedPlan
    if (plan.output.map(_.exprId) == input.output.map(_.exprId)) plan
    else Project(PlanInternals.asColumns(plan.output, input.output), plan)
  }

  /**
   * Whether the plan does no more than pick rows and columns. It then reads its files, as the scans that build a layout
   * must.
   */
  def onlyScans(plan: LogicalPlan): Boolean = plan.find {
    case _: JoinBlock | _: OpenBlock | _: Join | _: Aggregate | _: Window | _: Sort | _: UnionLoop => true
    case _ => false
  }.isEmpty

  def scansOf(opened: LogicalPlan): Seq[NumberedScan] = opened.collect { case scan: NumberedScan => scan }

  /** The rows of the largest table that it scans. */
  def tableRows(opened: LogicalPlan): Long = scansOf(opened).map(_.table.rows).maxOption.getOrElse(0)

  /** Those that the plan may read, as far as can be told without opening it. */
  def tablesOf(plan: LogicalPlan): Seq[TableSnapshot] = leavesOf(plan).flatMap {
    case scan: NumberedScan => tablesOf(scan.written)
    case Materialized(_, shared) => tablesOf(shared.plan)
    case leaf => TableSnapshot.of(leaf)
  }

  /** The rows of a leaf, if they are known without a job. */
  def countedRows(leaf: LogicalPlan): Option[Long] = leaf match {
    case scan: CountedScan => Some(scan.count)
    case Materialized(_, stage) => stage.rowsIfStored.map(_.rows)
    case _ => TableSnapshot.of(leaf).map(_.rows)
  }

  /** Also those within blocks. */
  def leavesOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectLeaves().flatMap {
    case cube: CubeJoin => cube.block.sources.flatMap(source => leavesOf(source.plan))
    case leaf => Seq(leaf)
  }
}
