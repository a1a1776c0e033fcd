package hypercube.spark;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DecimalType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random sums, products, choices and comparisons of wide decimals, against {@link BigDecimal}. Every value fits 38 digits with all
 * its places, so a refusal fails too. DuckDB also rounds beside 38 digits, and is no oracle for these.
 * {@code -DfirstSeed=100 -Dseeds=50} runs other seeds, and more.
 */
@Tag("slow")
class ExactDecimalFuzzTest {
    private static final int ROWS = 12;
    private static final int QUERIES = 120;
    private static final int MOST_PLACES = 22;
    private static final List<String> CONSTANTS = List.of("0.95", "0.015", "2", "1.5", "1.0000", "0");

    private static final List<List<DecimalType>> TABLES = List.of(
            List.of(type(38, 2), type(38, 2), type(18, 2), type(18, 4), type(38, 0)),
            List.of(type(38, 18), type(38, 18), type(18, 2), type(38, 6)));

    private record Operator(String sql, IntPredicate holds) {}

    private static final List<Operator> OPERATORS = List.of(
            new Operator("=", order -> order == 0),
            new Operator("<>", order -> order != 0),
            new Operator("<", order -> order < 0),
            new Operator("<=", order -> order <= 0),
            new Operator(">", order -> order > 0),
            new Operator(">=", order -> order >= 0));

    /** An expression, with its exact value in each row. */
    private record Term(String sql, int places, IntFunction<BigDecimal> value) {
        int compare(int row, Term other, int othersRow) {
            return value.apply(row).compareTo(other.value.apply(othersRow));
        }

        boolean contains(Term sought, int soughtRow) {
            return IntStream.range(0, ROWS).anyMatch(row -> compare(row, sought, soughtRow) == 0);
        }
    }

    static IntStream seeds() {
        int first = Integer.getInteger("firstSeed", 0);
        return IntStream.range(first, first + Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerIsThatOfExactArithmetic(int seed) {
        new Round(LocalSpark.session(Map.of("spark.sql.ansi.enabled", seed % 4 < 2)), seed).run();
    }

    @Test
    void stockSparkIsFoundOut() {
        var round = new Round(LocalSpark.stockSession(LocalSpark.session()), 0);
        assertThrows(AssertionError.class, () -> IntStream.range(0, QUERIES).forEach(turn -> round.checkOneQuery()));
    }

    private static DecimalType type(int precision, int scale) {
        return new DecimalType(precision, scale);
    }

    private static final class Round {
        private final SparkSession session;
        private final Random random;
        private final List<Term> columns = new ArrayList<>();

        Round(SparkSession session, int seed) {
            this.session = session;
            this.random = new Random(seed);
            var list = new StringBuilder("id");
            for (DecimalType type : TABLES.get(seed % TABLES.size())) {
                List<BigDecimal> values = IntStream.range(0, ROWS)
                        .mapToObj(row -> number(type.scale()))
                        .toList();
                String name = "c" + columns.size();
                columns.add(new Term(name, type.scale(), values::get));
                String texts = values.stream().map(BigDecimal::toPlainString).collect(joining("', '", "'", "'"));
                list.append(", array(%s)[id]::%s AS %s".formatted(texts, type.sql(), name));
            }
            session.sql("SELECT %s FROM range(0, %d, 1, 1)".formatted(list, ROWS))
                    .localCheckpoint()
                    .createOrReplaceTempView("t");
        }

        void run() {
            assertAll(IntStream.range(0, QUERIES).mapToObj(turn -> this::checkOneQuery));
        }

        /** One side often holds the other, since unrelated values seldom differ only in their last places. */
        void checkOneQuery() {
            Term first = term(2);
            Term second = term(2);
            Term left = random.nextInt(4) == 0 ? first : choice(first, second);
            Term right = pick(List.of(first, second, term(1)));
            Operator operator = pick(OPERATORS);
            IntPredicate holds = row -> operator.holds.test(left.compare(row, right, row));
            String[] parts = {left.sql, operator.sql, right.sql};
            switch (random.nextInt(11)) {
                case 0 -> checkRows("SELECT id FROM t WHERE %s %s %s", parts, holds);
                case 1 ->
                    checkRows("SELECT id FROM (SELECT id, %1$s AS l, %3$s AS r FROM t) WHERE l %2$s r", parts, holds);
                case 2 -> checkRows("SELECT id FROM t GROUP BY id HAVING sum(%s) %s max(%s)", parts, holds);
                case 3 -> checkRows("SELECT id FROM t WHERE %s %s trim(string(%s))", parts, holds);
                case 4 ->
                    checkRows(
                            "SELECT id FROM (SELECT id, %1$s AS l FROM t) JOIN (SELECT id, %3$s AS r FROM t) USING (id) WHERE l %2$s r",
                            parts, holds);
                case 5 ->
                    checkRows(
                            "SELECT id FROM t WHERE %1$s IN (-1.5, %3$s)",
                            parts, row -> left.compare(row, right, row) == 0);
                case 6 ->
                    checkRows(
                            "SELECT id FROM t WHERE %1$s NOT IN (SELECT %3$s FROM t)",
                            parts, row -> !right.contains(left, row));
                case 7 ->
                    checkRows(
                            "SELECT DISTINCT id FROM t JOIN (SELECT %3$s AS v FROM t UNION SELECT -1::DECIMAL(38)) ON v = %1$s",
                            parts, row -> right.contains(left, row));
                case 8 ->
                    checkRows(
                            "SELECT id FROM (SELECT id, %1$s FROM t INTERSECT SELECT id, %3$s FROM t)",
                            parts, row -> left.compare(row, right, row) == 0);
                case 9 -> checkAgainstConstant(left, operator, right.value.apply(random.nextInt(ROWS)));
                default -> checkValues(left);
            }
        }

        private void checkAgainstConstant(Term left, Operator operator, BigDecimal constant) {
            String written = pick(List.of("%sBD", "'%s'")).formatted(constant.toPlainString());
            checkRows(
                    "SELECT id FROM t WHERE %s %s %s",
                    new String[] {left.sql, operator.sql, written},
                    row -> operator.holds.test(left.value.apply(row).compareTo(constant)));
        }

        private void checkRows(String template, String[] parts, IntPredicate holds) {
            String sql = template.formatted((Object[]) parts);
            assertEquals(
                    IntStream.range(0, ROWS).filter(holds).boxed().toList(),
                    session.sql(sql).collectAsList().stream()
                            .map(row -> (int) row.getLong(0))
                            .sorted()
                            .toList(),
                    sql);
        }

        private void checkValues(Term term) {
            String sql = "SELECT %s FROM t ORDER BY id".formatted(term.sql);
            assertEquals(
                    IntStream.range(0, ROWS)
                            .mapToObj(term.value)
                            .map(BigDecimal::stripTrailingZeros)
                            .toList(),
                    session.sql(sql).collectAsList().stream()
                            .map(row -> row.getDecimal(0).stripTrailingZeros())
                            .toList(),
                    sql);
        }

        private Term term(int depth) {
            if (depth == 0 || random.nextInt(4) == 0) {
                return pick(columns);
            }
            Term left = term(depth - 1);
            Term right = random.nextBoolean() ? constant(pick(CONSTANTS)) : term(depth - 1);
            int places = left.places + right.places;
            return switch (random.nextInt(6)) {
                case 0 -> combined(pick(List.of("(%s + %s)", "try_add(%s, %s)")), left, right, BigDecimal::add);
                case 1 ->
                    combined(
                            "abs(%s - %s)", left, right, (x, y) -> x.subtract(y).abs());
                case 2 -> choice(left, right);
                default -> {
                    Term product = combined("(%s * %s)", left, right, BigDecimal::multiply);
                    yield places > MOST_PLACES ? left : new Term(product.sql, places, product.value);
                }
            };
        }

        private Term choice(Term left, Term right) {
            String byRow = pick(List.of(
                    "if(id %% 2 = 0, %s, %s)", "CASE id %% 2 WHEN 0 THEN %s ELSE %s END", "array(%s, %s)[id %% 2]"));
            return switch (random.nextInt(4)) {
                case 0 -> combined("least(%s, %s)", left, right, BigDecimal::min);
                case 1 -> combined("greatest(%s, %s)", left, right, BigDecimal::max);
                case 2 -> combined("coalesce(%s, %s)", left, right, (x, y) -> x);
                default ->
                    new Term(
                            byRow.formatted(left.sql, right.sql),
                            Math.max(left.places, right.places),
                            row -> (row % 2 == 0 ? left : right).value.apply(row));
            };
        }

        private static Term combined(String template, Term left, Term right, BinaryOperator<BigDecimal> exact) {
            return new Term(
                    template.formatted(left.sql, right.sql),
                    Math.max(left.places, right.places),
                    row -> exact.apply(left.value.apply(row), right.value.apply(row)));
        }

        private static Term constant(String sql) {
            var number = new BigDecimal(sql);
            return new Term(sql, number.scale(), row -> number);
        }

        private BigDecimal number(int places) {
            return switch (random.nextInt(8)) {
                case 0 -> BigDecimal.ZERO;
                case 1 -> BigDecimal.ONE;
                case 2 -> BigDecimal.ONE.movePointLeft(places);
                default -> new BigDecimal(new BigInteger(80, random).mod(BigInteger.TEN.pow(places + 1)), places);
            };
        }

        private <T> T pick(List<T> options) {
            return options.get(random.nextInt(options.size()));
        }
    }
}
