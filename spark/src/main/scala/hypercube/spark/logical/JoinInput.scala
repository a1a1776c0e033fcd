package hypercube.spark.logical

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.{CaseInsensitiveMap, DropMalformedMode}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, LogicalRelationWithTable}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import org.apache.spark.sql.execution.datasources.xml.XmlFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{ArrayType, MapType, StructType, VariantType}

/**
 * One input of a block, seen as filters and computed columns over a base. Inputs with the same base can share rows.
 *
 * @param columns for each column that the input gives, its value in terms of the base's
 */
private[spark] final case class JoinInput(
    base: LogicalPlan,
    filters: Seq[Expression],
    columns: Map[ExprId, Expression]) {
  def overBase(expression: Expression): Expression = FlattenedJoins.substitute(expression, columns)

  def reads(other: LogicalPlan): Boolean =
    PlanEquivalence.holds(base, other) && !base.exists(JoinInput.judgesRowsByColumnsRead)

  /** The same input over another copy of its base. */
  def rebased(twin: LogicalPlan): JoinInput = {
    val renamed: Map[ExprId, Expression] = base.output.map(_.exprId).zip(twin.output).toMap
    JoinInput(
      twin,
      filters.map(FlattenedJoins.substitute(_, renamed)),
      columns.transform((_, value) => FlattenedJoins.substitute(value, renamed)))
  }

  def tableName: String = base match {
    case table: DataSourceV2Relation => table.identifier.fold(table.name)(_.name)
    case table: LogicalRelation => table.catalogTable.fold("files")(_.identifier.table)
    case _ => "input"
  }
}

private[spark] object JoinInput {
  def of(plan: LogicalPlan): JoinInput = plan match {
    case Filter(condition, child) if isSeeThrough(condition) =>
      val below = of(child)
      below.copy(filters = below.filters ++ FlattenedJoins.conjuncts(below.overBase(condition)))
    case project @ Project(columns, child) if columns.forall(isSeeThrough) && FlattenedJoins.isCheapToInline(project) =>
      val below = of(child)
      below.copy(columns = below.columns ++ FlattenedJoins.defined(columns, below.columns))
    case base => JoinInput(base, Nil, base.output.map(column => column.exprId -> column).toMap)
  }

  /**
   * A reader of text drops or marks a row for a bad value in any column that it is asked for, so aliases cannot share it.
   * That of XML also leaves out the fields that follow the bad one.
   */
  private def judgesRowsByColumnsRead(plan: LogicalPlan): Boolean = {
    def judges(options: Map[String, String]) = {
      val named = CaseInsensitiveMap(options)
      val mark = named.getOrElse("columnNameOfCorruptRecord", SQLConf.get.columnNameOfCorruptRecord)
      named.get("mode").exists(_.equalsIgnoreCase(DropMalformedMode.name)) || plan.output.exists(_.name == mark)
    }
    plan match {
      case LogicalRelationWithTable(files: HadoopFsRelation, _) =>
        files.fileFormat.isInstanceOf[XmlFileFormat] || judges(files.options)
      case table: DataSourceV2Relation if table.table.isInstanceOf[FileTable] => judges(table.options.asScala.toMap)
      case _ => false
    }
  }

  /** Whatever looks into a nested column stays with Spark, which can then read only the fields that are needed. */
  private def isSeeThrough(expression: Expression): Boolean =
    FlattenedJoins
      .canBeInlined(expression) && (expression.isInstanceOf[Attribute] || expression.references.forall(
      _.dataType match {
        case _: StructType | _: ArrayType | _: MapType | _: VariantType => false
        case _ => true
      }))
}
