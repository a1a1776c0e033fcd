package hypercube.spark.fixes

import java.nio.charset.StandardCharsets.UTF_8

import com.google.common.cache.CacheBuilder
import com.google.common.hash.{HashCode, Hashing}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources._

/**
 * Lists a catalog's partitioned table so that it has all or none of each write. Spark lists a partition when a query first
 * needs it, and caches that, so a write by another program could show in only those that were listed after it.
 *
 * @param source the catalog's own, which holds the cache
 */
private final class WholeWritesFileIndex(session: SparkSession, source: CatalogFileIndex)
    extends CatalogFileIndex(session, source.table, source.sizeInBytes) {

  override def refresh(): Unit = source.refresh()

  override def filterPartitions(filters: Seq[Expression]): InMemoryFileIndex = checkedListing(filters)
    .orElse {
      refresh()
      checkedListing(filters)
    }
    .fold(missing => throw RequireWholeWrites.refusal(missing), withoutSkippedMarkers)

  private def withoutSkippedMarkers(listing: InMemoryFileIndex): InMemoryFileIndex = {
    for (marker <- SkippedMarkers.inListing(session, listing, table.storage.properties)) {
      refresh()
      throw SkippedMarkers.refusal(marker)
    }
    listing
  }

  /** Or a file that it lacks. Only a listing that is new costs a second one. */
  private def checkedListing(filters: Seq[Expression]): Either[String, InMemoryFileIndex] = {
    val listing = source.filterPartitions(filters)
    val digest = Hashing.murmur3_128.newHasher
    for (text <- table.qualifiedName +: (filters.map(_.sql) ++ RequireWholeWrites.pathsIn(listing)))
      digest.putString(text, UTF_8).putByte(0)
    val key = digest.hash
    if (WholeWritesFileIndex.checked.containsKey(key)) Right(listing)
    else {
      val missing = RequireWholeWrites.missingFile(listing, uncached(filters))
      if (missing.isEmpty) WholeWritesFileIndex.checked.put(key, true)
      missing.toLeft(listing)
    }
  }

  private def uncached(filters: Seq[Expression]): InMemoryFileIndex = {
    val other = new CatalogFileIndex(session, table, sizeInBytes)
    try other.filterPartitions(filters)
    finally other.refresh()
  }
}

private object WholeWritesFileIndex {
  private val RememberedListings = 10000

  private val checked =
    CacheBuilder.newBuilder.maximumSize(RememberedListings).build[HashCode, java.lang.Boolean]().asMap

  object Insert extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.transformUpWithSubqueries {
          case scan @ LogicalRelationWithTable(files @ HadoopFsRelation(own: CatalogFileIndex, _, _, _, _, _), _)
              if own.getClass == classOf[CatalogFileIndex] =>
            val checking = new WholeWritesFileIndex(files.sparkSession, own)
            scan.copy(files.copy(checking, options = files.options.updated(Mark, "true"))(files.sparkSession))
        }
  }

  /** The two indexes are equal, and Spark keeps the old node in place of an equal one. */
  private val Mark = "hypercube.wholeWrites"
}
