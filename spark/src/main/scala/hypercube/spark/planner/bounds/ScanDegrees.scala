package hypercube.spark.planner.bounds

import hypercube.core.layout.KeyDegrees
import hypercube.spark.layout.LaidOutDegrees
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.logical.{TableKey, TableSnapshot}
import hypercube.spark.logical.scans.{PossibleErrors, TableProbe}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.{Attribute, Cast, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** Gives the degrees of keys in tables and their survivors, from the layout. Only a table that is in no layout is counted. */
private[bounds] final class ScanDegrees(session: SparkSession, counts: InputCounts) {
  import ScanDegrees._

  /** With a given number of workers, `explain` and `query` agree whether or not a layout is there. */
  private val mayAskLayouts = {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    conf.workers.isEmpty || conf.features.eager
  }

  /** None for any other plan, or for a key that is computed. */
  def of(scan: LogicalPlan, key: Seq[Expression]): Option[KeyDegrees] = withColumns(scan, key) { (table, columns) =>
    val known = inTable(table, columns)
    scan match {
      case survivors: SurvivorScan =>
        val few = known.and(KeyDegrees.atMost(survivors.count.toDouble, survivors.count.toDouble))
        if (few.largest <= 1) few else survivors.atom.degreesOf(columns).fold(few)(few.and)
      case _ => known
    }
  }

  /** As [[of]], but survivors are only told that they will be asked, and are meanwhile taken to be uneven in two buckets. */
  def announce(scan: LogicalPlan, key: Seq[Expression]): Option[KeyDegrees] = scan match {
    case survivors: SurvivorScan =>
      withColumns(scan, key) { (table, columns) =>
        val rows = Array.fill(2)(survivors.count)
        val few = KeyDegrees.counted(rows, rows).and(inTable(table, columns).withoutBuckets)
        if (few.largest > 1) survivors.atom.announce(columns)
        few
      }
    case _ => of(scan, key)
  }

  /** Rules out the overflows that a laid-out table's extremes do not allow. */
  val errors = new PossibleErrors((table, column) =>
    Option.unless(table.isComputed)(table).flatMap(laidOut).flatMap(_.extremes(column)))

  /** Infinite if that is not known. */
  def mostPartners(probe: TableProbe): Double = laidOut(probe.table).fold(OutputBound.Unbounded)(_.mostPartners(probe))

  private def inTable(table: TableSnapshot, key: TableKey): KeyDegrees =
    if (table.isComputed) KeyDegrees.atMost(OutputBound.Unbounded, OutputBound.Unbounded)
    else
      laidOut(table).map(_.of(key)).getOrElse {
        val degrees = key.columns.flatMap { case (column, _) => counts.degree(table, column) }
        KeyDegrees.atMost(table.rows.toDouble, degrees.foldLeft(table.rows)(_ min _).toDouble)
      }

  def laidOut(table: TableSnapshot): Option[LaidOutDegrees] =
    Option.when(mayAskLayouts)(table).flatMap(LaidOutDegrees.of(session, _))
}

private[bounds] object ScanDegrees {

  /** The buckets hold only if the key is just those columns. */
  private def withColumns(scan: LogicalPlan, key: Seq[Expression])(
      degrees: (TableSnapshot, TableKey) => KeyDegrees): Option[KeyDegrees] = for {
    table <- tableOf(scan)
    columns = key.flatMap(columnOf).flatMap(column => scan.output.find(_.exprId == column.exprId))
    ordinals = columns.flatMap(column => table.ordinalOf(column).map(_ -> column.dataType)) if ordinals.nonEmpty
    found = degrees(table, TableKey(ordinals))
  } yield if (ordinals.size == key.size && key.forall(_.isInstanceOf[Attribute])) found else found.withoutBuckets

  def tableOf(scan: LogicalPlan): Option[TableSnapshot] = scan match {
    case survivors: SurvivorScan => Some(survivors.table)
    case _ => TableSnapshot.of(scan)
  }

  /** A cast from one integer to a wider keeps the values apart. */
  private def columnOf(value: Expression): Option[Attribute] = value match {
    case column: Attribute => Some(column)
    case Cast(column: Attribute, wider, _, _)
        if Seq(column.dataType, wider).forall(WordTypes.areIntegers) && Cast.canUpCast(column.dataType, wider) =>
      Some(column)
    case _ => None
  }
}
