package hypercube.spark.since

import scala.jdk.CollectionConverters._

import hypercube.spark.logical.ResultMark
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** The columns of an answer under `since` that hold aggregates. A reader of its stored result may not test them either. */
object PartialColumns {

  /** @param query analysed */
  def of(query: LogicalPlan): java.util.List[String] = {
    val hidden = ResultMark.replaced(query, mark => KnownRows(mark.rows, areNew = true, partial = mark.partial))
    AggregateTests.aggregatedIn(hidden).map(_.name).asJava
  }
}
