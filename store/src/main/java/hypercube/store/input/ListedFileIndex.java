package hypercube.store.input;

import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Gives Spark's scan the files of a listing, and their folders' values. Given paths, Spark would list the files again by
 * rules of its own. A load has no filters, so nothing is pruned.
 */
record ListedFileIndex(FileListing listing, StructType partitionSchema, List<PartitionDirectory> partitions)
        implements FileIndex {
    /** Narrows the scan to some of the listing's files. Each partition holds one file. */
    ListedFileIndex only(Set<Path> files) {
        return new ListedFileIndex(
                listing,
                partitionSchema,
                partitions.stream()
                        .filter(partition ->
                                files.contains(partition.files().head().getPath()))
                        .toList());
    }

    @Override
    public Seq<Path> rootPaths() {
        return CollectionConverters.asScala(List.of(listing.base())).toSeq();
    }

    @Override
    public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
        return CollectionConverters.asScala(partitions).toSeq();
    }

    @Override
    public String[] inputFiles() {
        return listing.files().stream()
                .map(file -> file.getPath().toUri().toString())
                .toArray(String[]::new);
    }

    @Override
    public void refresh() {}

    @Override
    public long sizeInBytes() {
        return listing.size().bytes();
    }

    @Override
    public String toString() {
        return listing.base().toString();
    }
}
