package hypercube.spark.query

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, Statistics}
import org.apache.spark.sql.execution.LeafExecNode

/** Stands for a plan that may be reduced. It is a leaf, since adaptive execution must see one plan throughout. */
private[query] final case class QueryRoot(output: Seq[Attribute], query: StagedQuery) extends LeafNode {
  override def computeStats(): Statistics = query.written.stats
}

/** The root operator of a query that may be reduced. Planning or explaining it runs nothing. */
private[query] final case class QueryExec(output: Seq[Attribute], @transient query: StagedQuery) extends LeafExecNode {
  override def nodeName: String = if (query.isReduced) "ReducedQuery" else "Query"

  override def innerChildren: Seq[QueryPlan[_]] = Seq(query.shown)

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecute(): RDD[InternalRow] = query.run(_.execute())

  override def executeCollect(): Array[InternalRow] = executeQuery(query.run(_.executeCollect()))

  override def executeTake(rows: Int): Array[InternalRow] = executeQuery(query.run(_.executeTake(rows)))
}
