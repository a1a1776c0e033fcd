package hypercube.spark.foreign

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, LogicalRelationWithTable}

/** A table of Delta Lake. Its state is a version. */
private final class DeltaTable private (relation: LogicalRelation, index: Reflected) extends VersionedTable {
  override def name: String = s"Delta table ${index("path")}$travel"

  /** A copy of the table's folder has the same id, so only the place tells them apart. */
  override protected def identity: String =
    s"Delta log in ${CanonicalPath(index("path").as[Path], index("deltaLog")("newDeltaHadoopConf").as[Configuration])}$travel"

  private def travel: String = index("versionToUse").as[Option[Long]].fold("")(version => s" as of $version")

  override protected def presentState: ObjectNode = {
    val snapshot = index("getSnapshot")
    val state = StoredPins.newState()
    state.put("table", snapshot("metadata")("id").toString).put("version", snapshot("version").as[java.lang.Long])
  }

  override def open(state: JsonNode, session: SparkSession): LogicalPlan = {
    val version = state.get("version").asLong
    if (index("getSnapshot")("metadata")("id").toString != state.get("table").asText)
      throw LostPin(s"The $name has been dropped and created again since the night began.")
    val reader = session.read.format("delta").option("versionAsOf", version)
    try {
      val rows = relation.catalogTable.fold(reader.load(index("path").toString)) { named =>
        reader.table(named.identifier.quotedString)
      }
      rows.queryExecution.analyzed.collectLeaves().head
    } catch {
      case gone: AnalysisException =>
        throw LostPin(s"The night reads version $version of the $name. ${gone.getSimpleMessage}")
    }
  }
}

private object DeltaTable {
  def of(plan: LogicalPlan): Option[ForeignTable] = PartialFunction.condOpt(plan) {
    case relation @ LogicalRelationWithTable(files: HadoopFsRelation, _) if isWholeTable(Reflected(files.location)) =>
      new DeltaTable(relation, Reflected(files.location))
  }

  private def isWholeTable(index: Reflected): Boolean =
    index.is("org.apache.spark.sql.delta.files.TahoeLogFileIndex") && index("partitionFilters").as[Seq[_]].isEmpty
}
