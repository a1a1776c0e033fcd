package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * A schema, and whose it is. Columns are matched by name, in any order and any case; their types must be the same,
 * since a conversion could change a value.
 *
 * @param owner a file or a table, for messages
 * @param evolves whether this is a table that takes on the new columns and wider types of its files
 */
public record InputSchema(String owner, StructType schema, boolean evolves) {
    private static final List<DataType> WHOLE_NUMBERS =
            List.of(DataTypes.ByteType, DataTypes.ShortType, DataTypes.IntegerType, DataTypes.LongType);

    public InputSchema(String owner, StructType schema) {
        this(owner, schema, false);
    }

    public InputSchema {
        if (schema.isEmpty()) {
            throw new CodedException(ErrorCode.UNSUPPORTED_INPUT, owner + " has no columns.");
        }
        byName(owner, schema);
        String reserved = ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME();
        if (Arrays.asList(schema.fieldNames()).contains(reserved)) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "%s has a column named %s, which Spark would replace with row numbers. Rename it."
                            .formatted(owner, reserved));
        }
    }

    /** The columns that this table has once it has admitted those of a file. */
    public InputSchema admitting(InputSchema file) {
        if (!evolves) {
            return this;
        }
        Map<String, StructField> fields = byName(owner, schema);
        for (StructField theirs : file.schema.fields()) {
            StructField own = fields.getOrDefault(key(theirs.name()), theirs);
            DataType type = widens(own.dataType(), theirs.dataType()) ? theirs.dataType() : own.dataType();
            fields.put(key(own.name()), DataTypes.createStructField(own.name(), type, true));
        }
        return new InputSchema(owner, new StructType(fields.values().toArray(StructField[]::new)), true);
    }

    /** The names of the columns that an earlier schema has in a narrower type. */
    public List<String> widerThanIn(InputSchema earlier) {
        return Arrays.stream(earlier.schema.fields())
                .filter(field -> widens(field.dataType(), typeOf(field.name())))
                .map(StructField::name)
                .toList();
    }

    /** Gives rows the wider types of a table that evolves. */
    Dataset<Row> widen(Dataset<Row> rows) {
        Dataset<Row> widened = rows;
        for (StructField field : rows.schema().fields()) {
            if (evolves && widens(field.dataType(), typeOf(field.name()))) {
                widened = widened.withColumn(field.name(), named(field.name()).cast(typeOf(field.name())));
            }
        }
        return widened;
    }

    /** Whether the second type is another, which has every value of the first, and in which Spark can read the first. */
    static boolean widens(DataType from, DataType to) {
        if (from instanceof DecimalType narrow && to instanceof DecimalType wide) {
            return !narrow.equals(wide) && wide.isWiderThan(narrow);
        }
        return WHOLE_NUMBERS.contains(from) && WHOLE_NUMBERS.indexOf(from) < WHOLE_NUMBERS.indexOf(to)
                || from == DataTypes.FloatType && to == DataTypes.DoubleType;
    }

    public void requireIn(InputSchema other) {
        Map<String, StructField> expected = byName(owner, schema);
        Map<String, StructField> found = byName(other.owner, other.schema);
        expected.forEach((name, field) -> {
            StructField theirs = found.remove(name);
            if (theirs == null) {
                throw mismatch(other, "it lacks the column " + field.name());
            }
            if (!DataType.equalsIgnoreNullability(field.dataType(), theirs.dataType())) {
                throw mismatch(
                        other,
                        "its column %s is %s, not %s"
                                .formatted(
                                        field.name(),
                                        theirs.dataType().sql(),
                                        field.dataType().sql()));
            }
        });
        for (StructField extra : found.values()) {
            throw mismatch(other, "it has the extra column " + extra.name());
        }
    }

    boolean has(String name) {
        return field(name).isPresent();
    }

    /** The type of the column of this name; a string if there is none. */
    DataType typeOf(String name) {
        return field(name).map(StructField::dataType).orElse(DataTypes.StringType);
    }

    private Optional<StructField> field(String name) {
        String key = key(name);
        Option<Object> exact = schema.getFieldIndex(name);
        return exact.isDefined()
                ? Optional.of(schema.fields()[(Integer) exact.get()])
                : Arrays.stream(schema.fields())
                        .filter(field -> key(field.name()).equals(key))
                        .findFirst();
    }

    /** The type that a file's column must be read as. Empty if the table evolves, and lacks it or may take the one wanted. */
    Optional<DataType> fixedTypeOf(String name, Optional<DataType> wanted) {
        boolean isFree = evolves
                && (!has(name)
                        || wanted.filter(type -> widens(typeOf(name), type)).isPresent());
        return isFree ? Optional.empty() : Optional.of(typeOf(name));
    }

    /** Gives matching rows this order and spelling of their columns, and drops their writer's annotations. */
    Dataset<Row> arrange(Dataset<Row> rows) {
        return rows.select(Arrays.stream(schema.fieldNames())
                .map(name -> named(name).as(name, Metadata.empty()))
                .toArray(Column[]::new));
    }

    static String key(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    static Column named(String name) {
        return functions.col(QuotingUtils.quoteIdentifier(name));
    }

    private CodedException mismatch(InputSchema other, String difference) {
        return new CodedException(
                ErrorCode.SCHEMA_MISMATCH,
                "The schema of %s differs from that of %s: %s.".formatted(other.owner, owner, difference));
    }

    private static Map<String, StructField> byName(String owner, StructType schema) {
        Map<String, StructField> fields = new LinkedHashMap<>();
        // Spark compares names in both ways, and they differ for letters such as the Turkish dotless i.
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (StructField field : schema.fields()) {
            if (fields.put(key(field.name()), field) != null || !names.add(field.name())) {
                throw new CodedException(
                        ErrorCode.UNSUPPORTED_INPUT, "%s has two columns named %s.".formatted(owner, field.name()));
            }
        }
        return fields;
    }

    CodedException cannotRetype(String name, DataType fixed, DataType declared) {
        return new CodedException(
                ErrorCode.SCHEMA_MISMATCH,
                "The column %s of %s is %s, and an append cannot make it %s. Load the whole table again."
                        .formatted(name, owner, fixed.sql(), declared.sql()));
    }
}
