package hypercube.spark.fixes

import java.util.Collections

import scala.jdk.CollectionConverters._

import com.google.common.collect.MapMaker
import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.files.PartlyListedWrites
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, InMemoryFileIndex, LogicalRelation}

/** Refuses a listing of plain folders that has only a part of one write. Each listing is checked once. */
private object RequireWholeWrites extends (LogicalPlan => Unit) {
  private val checked = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap[AnyRef, java.lang.Boolean]())

  override def apply(plan: LogicalPlan): Unit = if (SparkFixesExtension.appliesTo(plan)) plan.foreach {
    case table: LogicalRelation => Some(table.relation).collect { case files: HadoopFsRelation => files }.foreach(check)
    case _ =>
  }

  private def check(files: HadoopFsRelation): Unit = files.location match {
    case listing: InMemoryFileIndex if listing.getClass == classOf[InMemoryFileIndex] && !checked.contains(listing) =>
      PartlyListedWrites.missingFile(pathsIn(listing), () => pathsIn(listAgain(files))).ifPresent { missing =>
        throw new CodedException(
          ErrorCode.TABLE_CHANGED,
          s"A write published $missing while its folders were listed, so the listing has only a part of that write. " +
            "Read again, after REFRESH for a table."
        )
      }
      checked.add(listing): Unit
    case _ =>
  }

  /** Spark keeps the written path only if there is one. Its wildcards may match more by now. */
  private def listAgain(files: HadoopFsRelation): InMemoryFileIndex = {
    val hadoop = files.sparkSession.sessionState.newHadoopConfWithOptions(files.options)
    val roots = files.location.rootPaths
    val matches = for {
      written <- files.options.get("path").map(new Path(_)).toSeq
      system = written.getFileSystem(hadoop)
      pattern = system.makeQualified(written) if !roots.contains(pattern)
      found <- Option(system.globStatus(pattern)).toSeq.flatten
    } yield found.getPath
    new InMemoryFileIndex(files.sparkSession, (roots ++ matches).distinct, files.options, Some(files.schema))
  }

  private def pathsIn(listing: InMemoryFileIndex): java.util.Collection[String] =
    listing.allFiles().map(_.getPath.toString).asJava
}
