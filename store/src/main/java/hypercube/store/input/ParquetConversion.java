package hypercube.store.input;

import static org.apache.spark.sql.functions.call_function;
import static org.apache.spark.sql.functions.concat;
import static org.apache.spark.sql.functions.format_string;
import static org.apache.spark.sql.functions.hex;
import static org.apache.spark.sql.functions.input_file_name;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.lower;
import static org.apache.spark.sql.functions.raise_error;
import static org.apache.spark.sql.functions.regexp_replace;
import static org.apache.spark.sql.functions.timestamp_micros;
import static org.apache.spark.sql.functions.when;

import java.time.Duration;
import java.util.Optional;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Gives a column whose Parquet type Spark lacks a type that holds its values. Spark reads it as bare numbers or bytes. */
sealed interface ParquetConversion {
    Column convert(String name);

    static Optional<ParquetConversion> of(Type stored) {
        LogicalTypeAnnotation type = stored.getLogicalTypeAnnotation();
        if (type instanceof TimestampLogicalTypeAnnotation stamp && stamp.getUnit() == TimeUnit.NANOS) {
            return Optional.of(
                    new NanosToMicros(stamp.isAdjustedToUTC() ? DataTypes.TimestampType : DataTypes.TimestampNTZType));
        } else if (type instanceof TimeLogicalTypeAnnotation time) {
            return Optional.of(new TimeToText(time.getUnit()));
        }
        return type instanceof UUIDLogicalTypeAnnotation ? Optional.of(new UuidToText()) : Optional.empty();
    }

    private static Column quotient(Column dividend, long divisor) {
        return call_function("div", dividend, lit(divisor));
    }

    /** pandas writes nanoseconds by default. Spark keeps microseconds, so the rest must be zero. */
    private static Column micros(String name, String what) {
        Column nanos = InputSchema.named(name);
        String tooFine = "The column %s has %s finer than a microsecond; round them first.".formatted(name, what);
        Column refusal = raise_error(concat(lit(tooFine + " They are in "), input_file_name(), lit(".")));
        return when(nanos.mod(1000).notEqual(0), refusal).otherwise(quotient(nanos, 1000));
    }

    record NanosToMicros(DataType type) implements ParquetConversion {
        @Override
        public Column convert(String name) {
            return timestamp_micros(micros(name, "timestamps")).cast(type);
        }
    }

    record DurationToInterval(org.apache.arrow.vector.types.TimeUnit unit) implements ParquetConversion {
        @Override
        public Column convert(String name) {
            Column count = InputSchema.named(name);
            return switch (unit) {
                case SECOND -> lit(Duration.ofSeconds(1)).multiply(count);
                case MILLISECOND -> lit(Duration.ofMillis(1)).multiply(count);
                case MICROSECOND -> lit(Duration.ofNanos(1000)).multiply(count);
                case NANOSECOND -> lit(Duration.ofNanos(1000)).multiply(micros(name, "durations"));
            };
        }
    }

    /** As in {@code 09:15:00} and {@code 09:15:00.25}, which sort as the times do. */
    record TimeToText(TimeUnit unit) implements ParquetConversion {
        private static final long SECOND_NANOS = 1_000_000_000;

        @Override
        public Column convert(String name) {
            Column nanos = InputSchema.named(name).multiply(unitNanos());
            Column seconds = quotient(nanos, SECOND_NANOS);
            Column text = format_string(
                    "%02d:%02d:%02d.%09d",
                    quotient(seconds, 3600), quotient(seconds, 60).mod(60), seconds.mod(60), nanos.mod(SECOND_NANOS));
            return when(nanos.isNotNull(), regexp_replace(text, "\\.?0+$", ""));
        }

        private long unitNanos() {
            return switch (unit) {
                case MILLIS -> 1_000_000;
                case MICROS -> 1000;
                case NANOS -> 1;
            };
        }
    }

    record UuidToText() implements ParquetConversion {
        @Override
        public Column convert(String name) {
            return regexp_replace(lower(hex(InputSchema.named(name))), "^(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
        }
    }
}
