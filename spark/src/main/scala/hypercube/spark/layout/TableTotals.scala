package hypercube.spark.layout

import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{PlanEquivalence, Repeatability, TableSnapshot}
import hypercube.spark.runtime.codegen.{SessionSettings, WordTypes}
import java.util.concurrent.{ExecutionException, FutureTask}

import scala.util.Try

import org.apache.commons.collections4.map.LRUMap
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Max, Min}
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * The least and the greatest value of a whole table's column, and its count, as in "since the newest day". They are statistics
 * of the table: each is computed once for all queries, and needs no estimate. So a query that asks for one can still be
 * reduced before its estimate is told.
 */
private[layout] object TableTotals {
  private val known = new LRUMap[Any, FutureTask[Literal]](1000)

  /** None unless the plan is one value that is made of such totals and constants, and raises no error. */
  def valueOf(session: SparkSession, plan: LogicalPlan, listener: QueryListener): Option[Literal] = plan match {
    case Aggregate(Nil, Seq(Alias(value, _)), rows, _) if isWholeTable(rows) && Repeatability.isPlain(rows) =>
      val calls = value.collect { case call: AggregateExpression => call }.distinct
      val totals = if (calls.forall(isStatistic)) calls.flatMap(totalOf(session, _, rows, listener)) else Nil
      Option.when(totals.nonEmpty && totals.size == calls.size)(calls.zip(totals).toMap[Expression, Literal]).flatMap {
        byCall =>
          Try(Literal(value.transformDown(byCall).eval(), value.dataType)).toOption
      }
    case _ => None
  }

  private def isWholeTable(rows: LogicalPlan): Boolean = rows match {
    case Project(columns, child) => columns.forall(_.isInstanceOf[Attribute]) && isWholeTable(child)
    case _ => TableSnapshot.of(rows).isDefined
  }

  private def isStatistic(call: AggregateExpression): Boolean = !call.isDistinct && call.filter.isEmpty &&
    PartialFunction.cond(call.aggregateFunction) { case _: Min | _: Max | _: Count =>
      WordTypes.areExact(call.dataType)
    } &&
    call.aggregateFunction.children.forall(column => column.isInstanceOf[Attribute] || column.isInstanceOf[Literal])

  /** None if the query that was computing it has failed or been stopped. */
  private def totalOf(session: SparkSession, call: AggregateExpression, rows: LogicalPlan, listener: QueryListener) = {
    val plan = Aggregate(Nil, Seq(Alias(call, "total")()), rows)
    val key =
      (TableSnapshot.of(rows.collectLeaves().head).map(_.id), PlanEquivalence.key(plan), SessionSettings.of(session))
    val own = new FutureTask[Literal](() =>
      listener.unreported(session) {
        Literal(PlanInternals.physical(session, plan).executeCollect().head.get(0, call.dataType), call.dataType)
      })
    val first = known.synchronized(known.computeIfAbsent(key, _ => own))
    if (first eq own) own.run()
    try Some(first.get())
    catch {
      case failed: ExecutionException =>
        known.synchronized(known.remove(key, first))
        if (first eq own) throw failed.getCause else None
    }
  }
}
