package hypercube.spark.since

import scala.jdk.CollectionConverters._

import hypercube.spark.logical.{ChangingTable, RowOrigins, SinceMarks}
import org.apache.spark.sql.catalyst.analysis.AsOfVersion
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.MetadataColumnHelper
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * The tables of a plan whose rows' versions do not tell which of its tuples are new: those that were replaced after the
 * version, and those in which a column that the plan tests was updated. The plan's old tuples must then be compared with
 * the [[earlier]] ones.
 */
private final class ChangedTables(plan: LogicalPlan, version: Long, testedAbove: AttributeSet) {
  import ChangedTables._

  private val reads = plan.collectWithSubqueries { case Changing(read, _) => read }
  private val tables =
    reads.distinctBy(_.table.name).collect { case Changing(read, source) => read.table.name -> source.current }.toMap
  private val replaced = tables.transform((_, table) => table.replacedAfter(version))
  private val tested = TestedColumns.in(plan, testedAbove)

  def exist: Boolean = reads.exists(changeOf(_).isDefined)

  /** The rows that replaced a table count as old, and the comparison finds those that are not. Later ones are new. */
  def lastOldVersionOf(read: DataSourceV2Relation): Long = replaced.get(read.table.name).fold(version)(_.max(version))

  private def isReplaced(read: DataSourceV2Relation): Boolean = replaced(read.table.name) > 0

  /**
   * The columns by which a table's rows are known: all of a reloaded one's, or those never updated. Of a table that is not
   * compared they are the tested ones, which are read anyway.
   */
  def identityOf(step: LogicalPlan): Seq[Attribute] = step match {
    case Changing(read, _) if changeOf(read).isDefined => read.output.filterNot(_.isMetadataCol).diff(updatedIn(read))
    case Changing(read, _) => read.output.filter(tested.contains)
    case _ => Nil
  }

  /** The columns in which a row that is so known may differ from what it was. */
  def changingIn(step: LogicalPlan): AttributeSet = step match {
    case Changing(read, _) if changeOf(read).isDefined => read.outputSet -- identityOf(read)
    case _ => AttributeSet.empty
  }

  def updatedColumns: AttributeSet = AttributeSet(reads.flatMap(updatedIn))

  /** The plan, with marks that refuse it if it is run after a later change. */
  def marked(own: LogicalPlan): LogicalPlan = own.transformUpWithSubqueries { case Changing(read, _) =>
    val relied = if (changeOf(read).isDefined) Nil else read.output.filter(tested.contains)
    SinceMarks.relyingOn(read, version, replaced(read.table.name), relied.map(_.name).toSet)
  }

  /** The plan's tuples in the version. The other tables give their old rows, which a layout may already have. */
  def earlier(own: LogicalPlan): LogicalPlan = KnownRows.revealed(own.transformUpWithSubqueries {
    case known: KnownRows if known.areNew => LocalRelation(known.output)
    case Changing(read, _) =>
      changeOf(read).fold(TuplesByAge.rowsOf(read, LessThanOrEqual, version))(asOfVersion(read, _))
  })

  private def updatedIn(read: DataSourceV2Relation): Seq[Attribute] = {
    val names = tables(read.table.name).updatedAfter(version).asScala
    read.output.filter(column => !isReplaced(read) && names(column.name))
  }

  private def changeOf(read: DataSourceV2Relation): Option[String] =
    if (isReplaced(read)) Some(s"was replaced after version $version")
    else
      updatedIn(read).find(tested.contains).map(column => s"had its ${column.name} updated after version $version")

  /** It has today's columns and types. A column that the table then lacked is NULL. */
  private def asOfVersion(read: DataSourceV2Relation, change: String): LogicalPlan = {
    val whole = DataSourceV2Relation
      .create(
        tables(read.table.name).asOf(version),
        read.catalog,
        read.identifier,
        CaseInsensitiveStringMap.empty,
        Some(AsOfVersion(version.toString)))
      .withMetadataColumns()
    val columns = read.output.map { column =>
      val value = whole.output.find(areNamesakes(_, column)).collect {
        case same if same.dataType == column.dataType => same
        case other if Cast.canTryCast(other.dataType, column.dataType) =>
          Cast(other, column.dataType, Some(SQLConf.get.sessionLocalTimeZone), EvalMode.TRY)
      }
      Alias(value.getOrElse(Literal(null, column.dataType)), column.name)(column.exprId)
    }
    Project(columns, TuplesByAge.rowsOf(SinceMarks.comparedFor(whole, change), LessThanOrEqual, version))
  }
}

private object ChangedTables {
  private object Changing {
    def unapply(step: LogicalPlan): Option[(DataSourceV2Relation, ChangingTable.Source)] = step match {
      case read: DataSourceV2Relation if read.timeTravelSpec.isEmpty && RowOrigins.exposedBy(read).isDefined =>
        Some(read.table).collect { case source: ChangingTable.Source => read -> source }
      case _ => None
    }
  }

  private def areNamesakes(one: Attribute, other: Attribute): Boolean = (one, other) match {
    case (MetadataAttributeWithLogicalName(_, name), MetadataAttributeWithLogicalName(_, its)) => name == its
    case _ => !one.isMetadataCol && !other.isMetadataCol && SQLConf.get.resolver(one.name, other.name)
  }
}
