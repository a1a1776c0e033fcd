package hypercube.store.table;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/**
 * The least and greatest value of each date, timestamp and whole-number column in one file. Daily appends leave a table
 * in order of time at no cost, and these let a scan of one day skip the files of the others.
 */
public record ColumnBounds(Map<String, Span> columns) implements Serializable {
    private static final Set<DataType> BOUNDED = Set.of(
            DataTypes.DateType,
            DataTypes.TimestampType,
            DataTypes.TimestampNTZType,
            DataTypes.IntegerType,
            DataTypes.LongType);

    public record Span(long least, long greatest) implements Serializable {
        Span union(Span other) {
            return new Span(Math.min(least, other.least), Math.max(greatest, other.greatest));
        }
    }

    /** For a column that has one value throughout a file. */
    public static ColumnBounds constant(String column, long value) {
        return new ColumnBounds(Map.of(column, new Span(value, value)));
    }

    static ColumnBounds of(List<BlockMetaData> rowGroups, StructType schema) {
        Map<String, Span> columns = new HashMap<>();
        for (BlockMetaData rowGroup : rowGroups) {
            for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                String name = chunk.getPath().toArray()[0];
                Statistics<?> values = chunk.getStatistics();
                // A quoted name could be taken for another column's, so only plain ones get bounds.
                if (name.matches("\\w+")
                        && BOUNDED.contains(schema.apply(name).dataType())
                        && values.hasNonNullValue()) {
                    columns.merge(
                            name,
                            new Span(asLong(values.genericGetMin()), asLong(values.genericGetMax())),
                            Span::union);
                }
            }
        }
        return new ColumnBounds(columns);
    }

    static ColumnBounds of(DataFile file, Schema schema) {
        Map<String, Span> columns = new HashMap<>();
        if (file.lowerBounds() != null) {
            file.lowerBounds().forEach((id, least) -> {
                NestedField column = schema.findField(id);
                Object lower = Conversions.fromByteBuffer(column.type(), least);
                Object upper = Conversions.fromByteBuffer(
                        column.type(), file.upperBounds().get(id));
                columns.put(column.name(), new Span(asLong(lower), asLong(upper)));
            });
        }
        return new ColumnBounds(columns);
    }

    /** Of two files together. A column that either has no bounds for has none. */
    public ColumnBounds union(ColumnBounds other) {
        Map<String, Span> both = new HashMap<>(columns);
        both.keySet().retainAll(other.columns.keySet());
        both.replaceAll((name, span) -> span.union(other.columns.get(name)));
        return new ColumnBounds(both);
    }

    Metrics toIceberg(long rows, Schema schema) {
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        columns.forEach((name, span) -> {
            NestedField column = schema.asStruct().caseInsensitiveField(name);
            lower.put(column.fieldId(), bytes(column.type(), span.least));
            upper.put(column.fieldId(), bytes(column.type(), span.greatest));
        });
        return new Metrics(rows, null, null, null, null, lower, upper);
    }

    /** False only if no row of the file passes the filter. */
    public boolean mayPass(Filter filter) {
        if (filter instanceof And both) {
            return mayPass(both.left()) && mayPass(both.right());
        } else if (filter instanceof Or either) {
            return mayPass(either.left()) || mayPass(either.right());
        } else if (filter instanceof EqualTo is) {
            return test(is.attribute(), is.value(), (span, value) -> span.least <= value && value <= span.greatest);
        } else if (filter instanceof GreaterThan is) {
            return test(is.attribute(), is.value(), (span, value) -> span.greatest > value);
        } else if (filter instanceof GreaterThanOrEqual is) {
            return test(is.attribute(), is.value(), (span, value) -> span.greatest >= value);
        } else if (filter instanceof LessThan is) {
            return test(is.attribute(), is.value(), (span, value) -> span.least < value);
        } else if (filter instanceof LessThanOrEqual is) {
            return test(is.attribute(), is.value(), (span, value) -> span.least <= value);
        }
        return true;
    }

    private boolean test(String column, Object literal, BiPredicate<Span, Long> test) {
        Span span = columns.get(column);
        return span == null
                || literal == null
                || test.test(span, asLong(CatalystTypeConverters.convertToCatalyst(literal)));
    }

    private static ByteBuffer bytes(Type type, long value) {
        return type.typeId().javaClass() == Integer.class
                ? Conversions.toByteBuffer(type, (int) value)
                : Conversions.toByteBuffer(type, value);
    }

    private static long asLong(Object number) {
        return ((Number) number).longValue();
    }
}
