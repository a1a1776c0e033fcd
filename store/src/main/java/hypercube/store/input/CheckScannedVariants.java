package hypercube.store.input;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.store.table.VariantCheck;
import java.io.Serializable;
import java.util.List;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CreateStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.objects.Invoke;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.DataSourceScanExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanExecBase;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.Tuple2;
import scala.collection.immutable.List$;

/**
 * Fails a query as soon as a scan gives it a malformed VARIANT, whatever the table's catalog or format. It works on the
 * physical plan, so that only the columns which are read are checked, and no operator can move below the check.
 */
public final class CheckScannedVariants extends Rule<SparkPlan> {
    @Override
    public SparkPlan apply(SparkPlan plan) {
        if (!(plan instanceof DataSourceScanExec || plan instanceof DataSourceV2ScanExecBase)) {
            return plan.mapChildren(this::apply);
        }
        List<Attribute> columns = asJava(plan.output()).stream()
                .filter(column -> VariantCheck.isNeededFor(column.dataType()))
                .toList();
        if (columns.isEmpty()) {
            return plan;
        }
        if (plan instanceof FileSourceScanExec scan) {
            Class<?> format = scan.relation().fileFormat().getClass();
            if (format == ParquetFileFormat.class || format == CheckedParquetFormat.class) {
                return withCheckedFormat(scan);
            }
        }
        return new FilterExec(checkOf(columns), plan);
    }

    /** That format also sees the parts of a shredded variant, and names the file. */
    @SuppressWarnings("unchecked") // Java sees Scala's new map as a raw one.
    private static SparkPlan withCheckedFormat(FileSourceScanExec scan) {
        HadoopFsRelation files = scan.relation();
        FileSourceScanExec checked = scan.copy(
                files.copy(
                        files.location(),
                        files.partitionSchema(),
                        files.dataSchema(),
                        files.bucketSpec(),
                        new CheckedParquetFormat(),
                        // Spark takes all Parquet formats for equal, so it keeps a new one only with a new option.
                        files.options().$plus(new Tuple2<>("hypercube.checked", "true")),
                        files.sparkSession()),
                scan.stream(),
                scan.output(),
                scan.requiredSchema(),
                scan.partitionFilters(),
                scan.optionalBucketSet(),
                scan.optionalNumCoalescedBuckets(),
                scan.dataFilters(),
                scan.tableIdentifier(),
                scan.disableBucketedScan());
        checked.copyTagsFrom(scan);
        return checked;
    }

    private static Expression checkOf(List<Attribute> columns) {
        Expression row =
                CreateStruct.apply(asScala(List.<Expression>copyOf(columns)).toList());
        return new Invoke(
                Literal.fromObject(new RowCheck((StructType) row.dataType())),
                "require",
                DataTypes.BooleanType,
                asScala(List.of(row)).toList(),
                List$.MODULE$.empty(),
                false,
                false,
                true);
    }

    /** Generated code calls this. Two for the same columns are equal, so that Spark still reuses equal scans. */
    public static final class RowCheck implements Serializable {
        private static final long serialVersionUID = 1;

        private final StructType columns;
        private transient Predicate<InternalRow> isSound;

        RowCheck(StructType columns) {
            this.columns = columns;
        }

        public boolean require(InternalRow row) {
            if (isSound == null) {
                isSound = VariantCheck.ofRows(columns);
            }
            if (!isSound.test(row)) {
                throw VariantCheck.malformedIn("A table's column " + String.join(" or ", columns.fieldNames()));
            }
            return true;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof RowCheck check && check.columns.equals(columns);
        }

        @Override
        public int hashCode() {
            return columns.hashCode();
        }

        @Override
        public String toString() {
            return "well-formed variants";
        }
    }
}
