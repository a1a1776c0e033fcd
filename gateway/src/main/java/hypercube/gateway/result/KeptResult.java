package hypercube.gateway.result;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.gateway.GatewayFiles;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.logical.ResultFileIndex;
import hypercube.store.ResultReport;
import hypercube.store.table.ReaderSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * One published result of a named night, as the files of a scan. They are those that its report names, and are never listed
 * again, so a scan gives all of the result's rows or fails.
 *
 * @param reader the one analyst who may read it
 * @param run the id of the run that made it, which no other result has
 * @param asked how the query chose it, such as "the latest". All scans of one query that ask alike must get one result
 */
public record KeptResult(
        String query, String night, String reader, String run, StructType schema, List<FileStatus> files, String asked)
        implements FileIndex, ResultFileIndex {

    public static KeptResult at(Path folder, String query, String night, String reader) throws IOException {
        byte[] text = GatewayFiles.read(new Path(folder, ResultReport.FILE), 0, Integer.MAX_VALUE);
        var report = ResultReport.parse(text, folder.toString());
        List<FileStatus> files = ResultVerifier.soundFilesOf(folder, report);
        return new KeptResult(query, night, reader, report.run(), schemaOf(files.get(0)), files, "");
    }

    /** The result that this step of a plan scans, if it scans one. */
    public static Optional<KeptResult> scannedBy(Object step) {
        return step instanceof LogicalRelation scan
                        && scan.relation() instanceof HadoopFsRelation files
                        && files.location() instanceof KeptResult kept
                ? Optional.of(kept)
                : Optional.empty();
    }

    public static List<KeptResult> allIn(LogicalPlan plan) {
        var found = new ArrayList<KeptResult>();
        plan.foreachWithSubqueries(step -> {
            scannedBy(step).ifPresent(found::add);
            return BoxedUnit.UNIT;
        });
        return found;
    }

    public KeptResult askedAs(String choice) {
        return new KeptResult(query, night, reader, run, schema, files, choice);
    }

    public Dataset<Row> rows(SparkSession session) {
        return session.baseRelationToDataFrame(new HadoopFsRelation(
                this,
                partitionSchema(),
                schema,
                Option.empty(),
                new ResultFileFormat(),
                scala.collection.immutable.Map.from(asScala(ReaderSettings.STRICT)),
                session));
    }

    @Override
    public Seq<Path> rootPaths() {
        return asScala(List.of(files.get(0).getPath().getParent())).toSeq();
    }

    @Override
    public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
        return asScala(List.of(PartitionDirectory.apply(InternalRow.empty(), files.toArray(FileStatus[]::new))))
                .toSeq();
    }

    @Override
    public String[] inputFiles() {
        return files.stream().map(file -> file.getPath().toUri().toString()).toArray(String[]::new);
    }

    @Override
    public void refresh() {}

    @Override
    public long sizeInBytes() {
        return files.stream().mapToLong(FileStatus::getLen).sum();
    }

    @Override
    public StructType partitionSchema() {
        return new StructType();
    }

    @Override
    public String toString() {
        return query + " of the night " + night;
    }

    /** The columns' metadata tells of the tables that the query read, such as which columns are hidden, and is left out. */
    private static StructType schemaOf(FileStatus file) throws IOException {
        try (var parquet = ParquetFileReader.open(HadoopInputFile.fromStatus(file, SparkInternals.hadoopSettings()))) {
            String json = parquet.getFileMetaData().getKeyValueMetaData().get(ParquetReadSupport.SPARK_METADATA_KEY());
            var schema = new StructType();
            for (StructField column : ((StructType) DataType.fromJson(json)).fields()) {
                schema = schema.add(column.name(), column.dataType());
            }
            return schema;
        } catch (ChecksumException damage) {
            throw ResultReport.damaged(
                    file.getPath().getParent().toString(), file.getPath().getName() + " fails its checksum");
        }
    }
}
