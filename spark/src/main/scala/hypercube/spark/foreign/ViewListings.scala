package hypercube.spark.foreign

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, View}
import org.apache.spark.sql.execution.datasources._

/**
 * Gives each listing of Parquet files in a view of a DataFrame its own pin, since it keeps the files that it once found.
 *
 * A pin's name must be the same when the program runs again, so it is made of the path and the innermost view. Several
 * listings can have both in common: a view may read a folder twice, or be built on a view that was replaced later. These are
 * told apart by the first view that holds them, and by their place in it.
 */
private object ViewListings {
  val Owner = "hypercube.view"
  val EqualPin = "hypercube.equal-pin"

  def noted(query: LogicalPlan, session: SparkSession): LogicalPlan =
    withInnermostViews(query).transformUpWithSubqueries {
      case table @ LogicalRelationWithTable(files: HadoopFsRelation, _)
          if files.options.contains(Owner) && files.location.isInstanceOf[PartitioningAwareFileIndex] =>
        ParquetFolder.of(table).fold(table) { folder =>
          withOptions(table, files, distinguishing(folder.name, files, viewsOf(session)))
        }
    }

  /** Listings are compared by identity, since Spark calls those of one path equal. */
  private def distinguishing(name: String, files: HadoopFsRelation, views: Seq[View]): Map[String, String] = {
    val innermost = files.options(Owner)
    val namesakes = for {
      view <- views.sortBy(view => (nameOf(view) != innermost, nameOf(view))).to(LazyList)
      (listing, place) <- listingsIn(view, name).zipWithIndex
    } yield (listing, nameOf(view), place)
    namesakes.find(_._1 eq files.location) match {
      case None | Some((_, `innermost`, 0)) => Map.empty
      case Some((listing, holder, place)) =>
        val equalsTheFirst = filesOf(namesakes.head._1) == filesOf(listing)
        Map(Owner -> s"$innermost (listing ${place + 1} in $holder)") ++ Option.when(equalsTheFirst)(EqualPin -> name)
    }
  }

  private def withInnermostViews(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries {
    case view: View if view.isTempViewStoringAnalyzedPlan =>
      view.transformUpWithSubqueries {
        case table @ LogicalRelationWithTable(files: HadoopFsRelation, _)
            if ParquetFolder.isPlain(files) && !files.options.contains(Owner) =>
          withOptions(table, files, Map(Owner -> nameOf(view)))
      }
  }

  /** Only these have unique names. A view inside another's plan may have been replaced since. */
  private def viewsOf(session: SparkSession): Seq[View] = {
    val catalog = session.sessionState.catalog
    val registered = catalog.getTempViewNames().flatMap(catalog.getRawTempView) ++
      catalog.globalTempViewManager.listViewNames("*").flatMap(catalog.getRawGlobalTempView)
    registered.flatMap(view => view.plan.map(View(view.tableMeta, isTempView = true, _)))
  }

  private def listingsIn(view: View, name: String): Seq[FileIndex] = withInnermostViews(view).collectWithSubqueries {
    case table @ LogicalRelationWithTable(files: HadoopFsRelation, _)
        if ParquetFolder.of(table).exists(_.name == name) =>
      files.location
  }

  private def filesOf(listing: FileIndex) =
    listing
      .listFiles(Nil, Nil)
      .flatMap(_.files)
      .map(file => (file.getPath, file.getLen, file.getModificationTime))
      .toSet

  private def nameOf(view: View): String = view.desc.qualifiedName

  private def withOptions(table: LogicalRelation, files: HadoopFsRelation, more: Map[String, String]) = {
    val options = more.foldLeft(files.options) { case (all, (option, value)) => all.updated(option, value) }
    table.copy(files.copy(options = options)(files.sparkSession))
  }
}
