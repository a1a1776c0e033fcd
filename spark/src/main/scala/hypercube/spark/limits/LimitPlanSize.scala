package hypercube.spark.limits

import java.util.{Collections, WeakHashMap}

import scala.collection.mutable

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.QueryPlanningTracker
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression, Literal, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationRef, LogicalPlan, ReturnAnswer, WithCTE}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation
import org.apache.spark.sql.internal.SQLConf

/**
 * Refuses a query whose plan would fill the driver's heap, as one does that doubles with each view, CTE or SQL function.
 *
 * Spark analyses each use of a view or a function by itself, with all the rules, so this one adds those parts up as they are
 * made. CTEs are copied only after analysis, and are counted beforehand. See journal/decisions/bounding-groups-and-plans.md.
 *
 * @param settings the session's, since a view is analysed under settings of its own
 */
private final class LimitPlanSize(settings: () => SQLConf) extends Rule[LogicalPlan] {
  import LimitPlanSize._

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (plan.resolved) {
      QueryPlanningTracker.get.foreach { query =>
        requireRoomFor(analysedBytes.merge(query, newBytes(plan), _ + _), settings())
      }
    }
    requireRoomFor(new ExpandedSize().of(plan), settings())
    plan
  }
}

/**
 * Refuses a plan with too many scans of files, each of which gets a copy of Hadoop's settings. It counts them as Spark begins to plan
 * them, since a night may by then have replaced most by stages and survivors. It plans nothing itself.
 */
private object LimitFileScans extends SparkStrategy {
  private val ScanBytes: Double = 256 << 10

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    if (plan.isInstanceOf[ReturnAnswer]) {
      val scans = plan.collectWithSubqueries { case _: DataSourceV2ScanRelation | _: LogicalRelation => ScanBytes }
      LimitPlanSize.requireRoomFor(scans.sum, SQLConf.get)
    }
    Nil
  }
}

private object LimitPlanSize {

  /** What a node takes in all the forms that planning gives it. A leaf also has a generated class. */
  private val LeafBytes: Double = 16384
  private val OperatorBytes: Double = 4096
  private val ColumnBytes: Double = 32
  val CallBytes: Double = 512

  private val analysedBytes = Collections.synchronizedMap(new WeakHashMap[QueryPlanningTracker, Double])

  def requireRoomFor(bytes: Double, conf: SQLConf): Unit = {
    val limit = HypercubeSettings.planMemory(conf).getOrElse(Runtime.getRuntime.maxMemory / 4)
    if (bytes > limit) {
      throw new CodedException(
        ErrorCode.OUT_OF_MEMORY,
        f"The query's plan would take more than $limit%,d bytes, since a view, CTE, function or alias is written out " +
          "for each of its uses. Store one of the steps in a table, and read that."
      )
    }
  }

  /** Views and subqueries have been counted already, each in its own analysis. */
  private def newBytes(plan: LogicalPlan): Double =
    if (plan.analyzed) 0 else ownBytes(plan, _ => 0) + plan.children.map(newBytes).sum

  private def ownBytes(operator: LogicalPlan, ofSubquery: LogicalPlan => Double): Double = {
    def bytesOf(value: Expression): Double = value match {
      case subquery: SubqueryExpression => ofSubquery(subquery.plan)
      // A long IN or VALUES list has one for each value, and they are folded at once.
      case Cast(_: Literal, _, _, _) => ColumnBytes
      case _ => if (value.children.isEmpty) ColumnBytes else value.children.foldLeft(CallBytes)(_ + bytesOf(_))
    }
    operator.expressions.foldLeft(if (operator.children.isEmpty) LeafBytes else OperatorBytes)(_ + bytesOf(_))
  }

  /** The size with each CTE in the place of its readers. Spark's checks expand also a CTE that nothing reads. */
  private final class ExpandedSize {
    private val definitions = mutable.Map.empty[Long, Double]

    def of(plan: LogicalPlan): Double = plan match {
      case WithCTE(query, named) =>
        named.foreach(definition => definitions(definition.id) = of(definition))
        named.foldLeft(of(query))((most, definition) => most.max(definitions(definition.id)))
      case reader: CTERelationRef => definitions.getOrElse(reader.cteId, LeafBytes)
      case _ => ownBytes(plan, of) + plan.children.map(of).sum
    }
  }
}
