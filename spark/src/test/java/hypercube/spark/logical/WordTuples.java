package hypercube.spark.logical;

import static java.util.stream.Collectors.joining;

import hypercube.core.layout.ColumnExtremes;
import hypercube.core.layout.LocalLayout.TableSummary;
import hypercube.core.layout.OrderLags;
import hypercube.spark.LocalSpark;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Tuples of two atoms, a and b, as words or nulls, and conditions on them as Spark optimises and evaluates them. */
final class WordTuples {
    private static final long DAY = 86_400_000_000L;
    private static final List<String> COLUMNS = List.of(
            "t TIMESTAMP",
            "u TIMESTAMP",
            "n TIMESTAMP_NTZ",
            "d DATE",
            "x DECIMAL(14, 2)",
            "y DECIMAL(14, 2)",
            "fee DECIMAL(14, 2)",
            "i BIGINT",
            "j BIGINT",
            "f DOUBLE",
            "g DOUBLE");
    private static final double[] WILD = {Double.NaN, Double.POSITIVE_INFINITY, -1e308, 1e308, -0.0};

    private final SparkSession spark;
    private final ZoneId zone;

    WordTuples(String zone, boolean isAnsi) {
        this.zone = ZoneId.of(zone);
        this.spark = LocalSpark.stockSession(LocalSpark.session());
        Map.of("spark.sql.session.timeZone", zone, "spark.sql.ansi.enabled", "" + isAnsi)
                .forEach(spark.conf()::set);
        var schema = Stream.of("a_", "b_").flatMap(atom -> COLUMNS.stream().map(column -> atom + column));
        var rows = spark.emptyDataFrame().javaRDD().map(row -> (Row) row);
        spark.createDataFrame(rows, StructType.fromDDL(schema.collect(joining(", "))))
                .createOrReplaceTempView("tuples");
    }

    /** Its conjuncts. In the SQL, {@code a.x} is a column of the first atom. */
    record Condition(Seq<Expression> conjuncts, Seq<Attribute> columns) {
        Expression bound(Expression expression) {
            return BindReferences.bindReference(expression, package$.MODULE$.AttributeSeq(columns), false);
        }

        /** A tuple that raises an error is in no answer. */
        Predicate<Long[]> test(Seq<Expression> tests) {
            var all =
                    CollectionConverters.asJava(tests).stream().map(this::bound).toList();
            return words -> {
                var row = new GenericInternalRow(IntStream.range(0, words.length)
                        .mapToObj(column -> value(column, words[column]))
                        .toArray());
                try {
                    return all.stream().allMatch(test -> Boolean.TRUE.equals(test.eval(row)));
                } catch (RuntimeException error) {
                    if (error instanceof SparkThrowable || error instanceof ArithmeticException) return false;
                    throw error;
                }
            };
        }
    }

    Condition where(String sql) {
        var query = spark.sql("SELECT * FROM tuples WHERE " + sql.replaceAll("\\b([ab])\\.", "$1_"));
        var input = JoinInput.of(query.queryExecution().optimizedPlan());
        return new Condition(input.filters(), input.base().output());
    }

    /** Times lie about one of the zone's changes of offset, and numbers about one size. */
    Long[] draw(Random random) {
        var someday = Instant.ofEpochSecond(random.nextLong(-2_500_000_000L, 2_000_000_000L));
        var change = zone.getRules().nextTransition(someday);
        long moment = 1_000_000 * (change == null ? someday : change.getInstant()).getEpochSecond();
        long span = pick(random, DAY / 24, DAY, 5 * DAY, 5 * DAY, 100 * DAY);
        long size = pick(random, 0L, 1000L, 100_000L, 100_000L, -100_000L, 99_999_999_999_999L / 2);
        long spread = pick(random, 3L, 1000L, Math.abs(size) / 4 + 1, Math.abs(size) + 1);
        long integer = pick(random, size, size, size, 1L << 53, Long.MAX_VALUE - spread, Long.MIN_VALUE + spread);
        var words = new Long[2 * COLUMNS.size()];
        for (int column = 0; column < words.length; column++) {
            long time = moment + random.nextLong(-span, span);
            long noise = random.nextLong(1 - spread, spread);
            double number = random.nextInt(50) == 0 ? WILD[random.nextInt(WILD.length)] : (size + noise) / 100.0;
            words[column] = random.nextInt(8) == 0
                    ? null
                    : (Long)
                            switch (name(column)) {
                                case "t", "u", "n" -> time;
                                case "d" -> Math.floorDiv(time, DAY);
                                case "fee" -> noise / 10;
                                case "i", "j" -> integer + noise;
                                case "f", "g" -> Double.doubleToLongBits(number);
                                default -> size + noise;
                            };
        }
        return words;
    }

    /** Passing tuples on the way from this one to the very edge of the test, along one column. */
    static List<Long[]> towardsEdge(Long[] passing, int column, long far, Predicate<Long[]> test) {
        List<Long[]> found = new ArrayList<>();
        for (long near = passing[column], middle;
                (middle = (near & far) + ((near ^ far) >> 1)) != near && middle != far; ) {
            Long[] moved = passing.clone();
            moved[column] = middle;
            if (test.test(moved)) {
                found.add(moved);
                near = middle;
            } else {
                far = middle;
            }
        }
        return found;
    }

    static TableSummary summary(List<Long[]> tuples) {
        var extremes = IntStream.range(0, 2 * COLUMNS.size())
                .mapToObj(column -> tuples.stream()
                        .map(words -> words[column])
                        .filter(Objects::nonNull)
                        .map(word -> new ColumnExtremes(word, word, word & Long.MAX_VALUE))
                        .reduce(new ColumnExtremes(Long.MAX_VALUE, Long.MIN_VALUE, 0), ColumnExtremes::and));
        return new TableSummary(tuples.size(), extremes.toList(), OrderLags.NONE);
    }

    private static Object value(int column, Long word) {
        return word == null
                ? null
                : switch (name(column)) {
                    case "d" -> (Object) word.intValue();
                    case "x", "y", "fee" -> Decimal.createUnsafe(word, 14, 2);
                    case "f", "g" -> Double.longBitsToDouble(word);
                    default -> word;
                };
    }

    private static String name(int column) {
        String definition = COLUMNS.get(column % COLUMNS.size());
        return definition.substring(0, definition.indexOf(' '));
    }

    private static long pick(Random random, long... options) {
        return options[random.nextInt(options.length)];
    }
}
