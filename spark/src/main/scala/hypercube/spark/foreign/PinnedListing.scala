package hypercube.spark.foreign

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.{And, Attribute, BoundReference, Expression, Predicate}
import org.apache.spark.sql.execution.datasources.{FileIndex, PartitionDirectory}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType

/** The files that a folder had when it was pinned. It is never listed again. */
private final class PinnedListing(
    override val rootPaths: Seq[Path],
    override val partitionSchema: StructType,
    partitions: Seq[PartitionDirectory])
    extends FileIndex {

  /** Spark does not test the partitions' filters again. */
  override def listFiles(partitionFilters: Seq[Expression], dataFilters: Seq[Expression]): Seq[PartitionDirectory] =
    partitionFilters.reduceOption(And).fold(partitions) { condition =>
      val test = Predicate.createInterpreted(condition.transform { case column: Attribute =>
        val place = partitionSchema.indexWhere(field => SQLConf.get.resolver(field.name, column.name))
        BoundReference(place, column.dataType, nullable = true)
      })
      test.initialize(0)
      partitions.filter(partition => test.eval(partition.values))
    }

  override def inputFiles: Array[String] = partitions.flatMap(_.files).map(_.getPath.toUri.toString).toArray

  override def refresh(): Unit = ()

  override val sizeInBytes: Long = partitions.flatMap(_.files).map(_.getLen).sum
}
