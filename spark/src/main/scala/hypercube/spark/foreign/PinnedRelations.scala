package hypercube.spark.foreign

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.connector.catalog.Identifier
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, LogicalRelationWithTable}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.types.DataType
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** Puts a table's pinned state in the place of the relation that a query was analysed with. */
private object PinnedRelations {

  /** Parts of a query are planned again, and must not be taken for other tables then. */
  private val Mark = "hypercube.pinned"

  def isPinned(relation: LogicalPlan): Boolean = PartialFunction.cond(relation) {
    case table: DataSourceV2Relation => table.options.containsKey(Mark)
    case LogicalRelationWithTable(files: HadoopFsRelation, _) => files.options.contains(Mark)
  }

  /**
   * The result has the relation's columns. One that the pinned state lacks fails the query only if it is read.
   *
   * @param mayLayOut if not, or if the query reads a metadata column, Spark scans the format's own relation
   */
  def replace(analysed: LogicalPlan, table: PinnedTable, mayLayOut: Boolean): LogicalPlan = {
    val (hidden, shown) = attributesOf(analysed).partition(column => MetadataAttribute.isValid(column.metadata))
    val columns = attributesOf(table.source).map { own =>
      shown
        .find(column =>
          column.name == own.name && column.dataType == own.dataType && (column.nullable || !own.nullable))
        .getOrElse(own.newInstance())
    }
    val pinned =
      if (mayLayOut && hidden.isEmpty)
        DataSourceV2Relation(table, columns, None, Some(identifierOf(analysed)), CaseInsensitiveStringMap.empty)
      else marked(table.source, columns ++ hidden)
    if (pinned.output == analysed.output) pinned
    else Project(analysed.output.map(own => if (pinned.outputSet.contains(own)) own else missing(own, table)), pinned)
  }

  private def attributesOf(relation: LogicalPlan) = relation.output.map(_.asInstanceOf[AttributeReference])

  private def identifierOf(relation: LogicalPlan): Identifier = (relation: @unchecked) match {
    case table: DataSourceV2Relation => table.identifier.get
    case LogicalRelationWithTable(files: HadoopFsRelation, named) =>
      val name = named.map(_.identifier.table).orElse(files.location.rootPaths.headOption.map(_.getName))
      Identifier.of(Array.empty, name.getOrElse("files"))
  }

  private def marked(source: LogicalPlan, columns: Seq[AttributeReference]): LogicalPlan = (source: @unchecked) match {
    case table: DataSourceV2Relation =>
      val options = table.options.asCaseSensitiveMap.asScala.toMap.updated(Mark, "true")
      table.copy(output = columns, options = new CaseInsensitiveStringMap(options.asJava))
    case table @ LogicalRelation(files: HadoopFsRelation, _, _, _, _) =>
      table.copy(files.copy(options = files.options.updated(Mark, "true"))(files.sparkSession), columns)
  }

  private def missing(column: Attribute, table: PinnedTable): NamedExpression = {
    val why = s"The column ${column.name} of the ${table.name} has been added or changed since the night began."
    Alias(MissingColumn(why, column.dataType, column.nullable), column.name)(column.exprId)
  }
}

private final case class MissingColumn(why: String, dataType: DataType, nullable: Boolean)
    extends LeafExpression
    with CodegenFallback {
  override def eval(input: InternalRow): Any = throw LostPin(why)
}
