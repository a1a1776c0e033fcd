package hypercube.spark.fixes

import java.util.Collections

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import com.google.common.collect.MapMaker
import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.files.PartlyListedWrites
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, UnresolvedDataSource}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** Refuses a listing of plain folders that has only a part of one write. Each listing is made anew only once. */
private final class RequireWholeWrites(session: SparkSession) extends (LogicalPlan => Unit) {
  import RequireWholeWrites._

  override def apply(plan: LogicalPlan): Unit = if (SparkFixesExtension.appliesTo(plan)) plan.foreach {
    case LogicalRelationWithTable(files: HadoopFsRelation, _) => check(files.location, files.options)
    case table: DataSourceV2Relation =>
      for (files <- Some(table.table).collect { case files: FileTable => files })
        check(files.fileIndex, table.options.asCaseSensitiveMap.asScala.toMap)
    case _ =>
  }

  private def check(listing: FileIndex, options: Map[String, String]): Unit = listing match {
    case plain: InMemoryFileIndex if plain.getClass == classOf[InMemoryFileIndex] =>
      def hadoop = session.sessionState.newHadoopConfWithOptions(options)
      def refuse(refusal: CodedException): Nothing = {
        // A view or a catalog may keep the listing, and even a REFRESH would be refused for it.
        plain.refresh()
        throw refusal
      }
      for (marker <- SkippedMarkers.forMissingFile(plain, hadoop))
        refuse(SkippedMarkers.refusal(marker))
      if (!plain.allFiles().headOption.exists(checked.contains))
        SkippedMarkers.inListing(session, plain, options).map(SkippedMarkers.refusal).foreach(refuse)
      for (first <- plain.allFiles().headOption if !checked.contains(first)) {
        val isOneName =
          plain.rootPaths.size == 1 && !options.contains(Wildcards) && !options.get("path").exists(isWildcard)
        if (!isOneName) SkippedMarkers.besideChosenFiles(plain, hadoop).map(SkippedMarkers.refusal).foreach(refuse)
        missingFile(plain, listAgain(plain.rootPaths, options)).map(refusal).foreach(refuse)
        checked.add(first)
      }
    case _ =>
  }

  /** The wildcards may match more by now. */
  private def listAgain(roots: Seq[Path], options: Map[String, String]): InMemoryFileIndex = {
    val hadoop = session.sessionState.newHadoopConfWithOptions(options)
    val matches = for {
      written <- (options.get("path").toSeq ++ options.get(Wildcards).toSeq.flatMap(_.linesIterator)).map(new Path(_))
      system = written.getFileSystem(hadoop)
      pattern = system.makeQualified(written) if !roots.contains(pattern)
      found <- Option(system.globStatus(pattern)).toSeq.flatten
    } yield found.getPath
    new InMemoryFileIndex(session, (roots ++ matches).distinct, options, None)
  }
}

private object RequireWholeWrites {
  private val Wildcards = "hypercube.wildcards"

  /** A listing is known by the object for its first file, which a refresh replaces. */
  private val checked = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap[FileStatus, java.lang.Boolean]())

  /** Spark keeps a reader's written path only if there is just one, and none that SQL has after a format's name. */
  object KeepWildcards extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveOperatorsUp {
          case source: UnresolvedDataSource if source.paths.size > 1 && source.paths.exists(isWildcard) =>
            source.copy(options = source.options.updated(Wildcards, source.paths.filter(isWildcard).mkString("\n")))
          case table @ UnresolvedRelation(Seq(_, path), options, _)
              if isWildcard(path) && !options.containsKey(Wildcards) =>
            table.copy(options =
              new CaseInsensitiveStringMap(options.asCaseSensitiveMap.asScala.toMap.updated(Wildcards, path).asJava))
        }
  }

  private def isWildcard(path: String) = path.exists("*?[{".contains(_))

  /** A file that the listing lacks, although it has others of the same write. */
  def missingFile(listing: InMemoryFileIndex, again: => InMemoryFileIndex): Option[String] =
    PartlyListedWrites.missingFile(pathsIn(listing).asJava, () => pathsIn(again).asJava).toScala

  def pathsIn(listing: InMemoryFileIndex): Seq[String] = listing.allFiles().map(_.getPath.toString)

  def refusal(missing: String): CodedException = new CodedException(
    ErrorCode.TABLE_CHANGED,
    s"A write published $missing while its folders were listed, so the listing has only a part of that write. " +
      "Read again."
  )
}
