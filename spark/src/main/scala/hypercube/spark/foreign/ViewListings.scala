package hypercube.spark.foreign

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, View}
import org.apache.spark.sql.execution.datasources._

/**
 * The listings of Parquet files in views of DataFrames. Each has its own pin, since it keeps the files that it once found.
 *
 * A pin's name must be the same when the program runs again, so it is made of the path, the innermost view, and the
 * listing's place in a view that holds it. A listing has one such name for each of those views, and a pin under any of them
 * serves. So it does not matter which other views the program has.
 */
private object ViewListings {
  val Owner = "hypercube.view"

  /** Each listing that the session's views hold, once for each of its names. */
  def of(session: SparkSession): Seq[ParquetFolder] = for {
    view <- viewsOf(session).sortBy(nameOf)
    namesakes <- listingsIn(view).groupBy { case (table, _) => ParquetFolder.of(table).get.name }.values
    ((table, files), place) <- namesakes.zipWithIndex
    innermost = files.options(Owner)
    name =
      if (innermost == nameOf(view) && place == 0) innermost
      else s"$innermost (listing ${place + 1} in ${nameOf(view)})"
    folder <- ParquetFolder.of(withOwner(table, files, name))
  } yield folder

  /** The names of this very listing, and then those of others that have found the same files. */
  def namesOf(own: ParquetFolder, all: Seq[ParquetFolder]): Seq[String] = {
    val (same, others) = all.partition(_.listing eq own.listing)
    lazy val files = FileStamp.of(own.listing)
    val equal = others.to(LazyList).filter { other =>
      other.listing.rootPaths == own.listing.rootPaths && other.reading == own.reading &&
      FileStamp.of(other.listing) == files
    }
    (same.to(LazyList) #::: equal).map(_.name)
  }

  def withInnermostViews(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries {
    case view: View if view.isTempViewStoringAnalyzedPlan =>
      view.transformUpWithSubqueries {
        case table @ LogicalRelationWithTable(files: HadoopFsRelation, _)
            if ParquetFolder.isPlain(files) && !files.options.contains(Owner) =>
          withOwner(table, files, nameOf(view))
      }
  }

  /** Only these have unique names. A view inside another's plan may have been replaced since. */
  private def viewsOf(session: SparkSession): Seq[View] = {
    val catalog = session.sessionState.catalog
    val registered = catalog.getTempViewNames().flatMap(catalog.getRawTempView) ++
      catalog.globalTempViewManager.listViewNames("*").flatMap(catalog.getRawGlobalTempView)
    registered.flatMap(view => view.plan.map(View(view.tableMeta, isTempView = true, _)))
  }

  private def listingsIn(view: View): Seq[(LogicalRelation, HadoopFsRelation)] =
    withInnermostViews(view).collectWithSubqueries {
      case table @ LogicalRelationWithTable(files: HadoopFsRelation, _)
          if ParquetFolder.isPlain(files) && files.options.contains(Owner) &&
            files.location.isInstanceOf[PartitioningAwareFileIndex] =>
        (table, files)
    }

  private def nameOf(view: View): String = view.desc.qualifiedName

  private def withOwner(table: LogicalRelation, files: HadoopFsRelation, owner: String): LogicalRelation =
    table.copy(files.copy(options = files.options.updated(Owner, owner))(files.sparkSession))
}
