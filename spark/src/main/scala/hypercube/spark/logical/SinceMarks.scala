package hypercube.spark.logical

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** The options by which `since` tells the store what it has assumed of a [[ChangingTable]]. Binding removes them. */
object SinceMarks {
  private val Version = "hypercube.since.version"
  private val Unchanged = "hypercube.since.unchanged"
  private val Replaced = "hypercube.since.replaced"
  private val Change = "hypercube.since.change"

  /** The plan is right only while these columns are not updated after the version, and no other version replaces the table. */
  def relyingOn(
      relation: DataSourceV2Relation,
      version: Long,
      replaced: Long,
      columns: Set[String]): DataSourceV2Relation = {
    val places = relation.output.indices.filter(place => columns(relation.output(place).name))
    adding(relation, Version -> version.toString, Replaced -> replaced.toString, Unchanged -> places.mkString(","))
  }

  /** Whether the table to which the relation is being bound has changed in a way that the plan does not allow for. */
  def isOutdated(relation: DataSourceV2Relation, bound: ChangingTable): Boolean =
    Option(relation.options.get(Unchanged)).exists { places =>
      val version = relation.options.get(Version).toLong
      val columns = places.split(',').filter(_.nonEmpty).map(place => relation.output(place.toInt).name)
      !Seq(0L, relation.options.get(Replaced).toLong).contains(bound.replacedAfter(version)) || columns.exists(
        bound.updatedAfter(version).contains)
    }

  /** The relation is read for a comparison, because of a change such as "was replaced after version 7". */
  def comparedFor(relation: DataSourceV2Relation, change: String): DataSourceV2Relation =
    adding(relation, Change -> change)

  def changeOf(relation: DataSourceV2Relation): java.util.Optional[String] = Option(relation.options.get(Change)).toJava

  /** They do not change which rows the relation has, as other options might. */
  def areAllOptionsOf(relation: DataSourceV2Relation): Boolean =
    relation.options.keySet.asScala.subsetOf(Set(Version, Unchanged, Replaced, Change))

  private def adding(relation: DataSourceV2Relation, options: (String, String)*): DataSourceV2Relation =
    relation.copy(options =
      new CaseInsensitiveStringMap((relation.options.asCaseSensitiveMap.asScala.toMap ++ options).asJava))
}
