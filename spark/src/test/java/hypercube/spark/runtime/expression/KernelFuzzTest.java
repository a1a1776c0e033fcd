package hypercube.spark.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.vector.VectorExpression;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.types.DecimalType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kernel against Spark's generated code. {@code -DfirstSeed=100 -Dseeds=50} runs other seeds, and more. */
@Tag("slow")
class KernelFuzzTest {
    /** Their clocks change at midnight, by a whole day, by half an hour, or never. */
    private static final List<String> ZONES = List.of(
            "America/Sao_Paulo",
            "UTC",
            "Pacific/Apia",
            "Australia/Lord_Howe",
            "+05:45",
            "America/New_York",
            "America/Havana");

    private static final List<String> KEEPING_DIGITS = List.of("NumberKey", "TextKey", "Unrounded");

    private static final int NESTED_CALLS = 120;

    /** With fewer values than this from its kernels, the check of a call would prove little. */
    private static final int FEWEST_VALUES = FuzzedTable.ROWS / 20;

    static IntStream seeds() {
        int first = Integer.getInteger("firstSeed", 0);
        return IntStream.range(first, first + Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachCallRunsAsKernelsAndAgreesWithSpark(int seed) {
        var round = new Round(seed);
        assertAll(FuzzedCalls.TEMPLATES.stream().map(template -> () -> {
            String sql = round.calls.write(template, 0, seed);
            var asMended = new KernelCompiler(() -> {});
            long mendedValues = round.check(sql, asMended);
            // What keeps the digits of wide decimals has no kernel. The call as Spark plans it must have one all the
            // same.
            boolean keepsDigits = asMended.callsWithoutKernel().nonEmpty()
                    && asMended.callsWithoutKernel()
                            .forall(call -> call.exists(part ->
                                    KEEPING_DIGITS.contains(part.getClass().getSimpleName())))
                    && round.hasWideDecimal(sql);
            var compiler = keepsDigits && template.hasKernel() ? new KernelCompiler(() -> {}) : asMended;
            long values = compiler == asMended
                    ? mendedValues
                    : round.planner.withoutFixes(() -> round.check(sql, compiler, new Random(seed)));
            if (template.hasKernel()) {
                assertTrue(
                        compiler.callsWithoutKernel().isEmpty(), () -> sql + " has " + compiler.callsWithoutKernel());
                assertTrue(
                        values >= FEWEST_VALUES || !round.calls.constants.isEmpty(),
                        () -> sql + " gave only " + values);
            }
        }));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nestedCallsAgreeWithSpark(int seed) {
        var round = new Round(seed);
        assertAll(IntStream.range(0, NESTED_CALLS).mapToObj(turn -> () -> {
            var template = FuzzedCalls.TEMPLATES.get(round.random.nextInt(FuzzedCalls.TEMPLATES.size()));
            round.check(round.calls.write(template, 1 + turn % 3, turn), new KernelCompiler(() -> {}));
        }));
    }

    /** Chance alone would too seldom bring these calls together with the values at their edges. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "int7 + int8",
                "int7 - int8",
                "int7 * int8",
                "int7 div int8",
                "int7 % int8",
                "pmod(int7, int8)",
                "round(dec16, 1)",
                "bround(dec16, 1)",
                "dec16 % 0.1",
                "int7 % cast(int8 AS DECIMAL(20))",
                "round(int7, -1)",
                "bround(dec16 * 100, -1)",
                "round(double(dec16) * 100, -1)",
                "cast(dec16 AS DECIMAL(3))"
            })
    void theEdgesOfArithmeticAgreeWithSpark(String sql) {
        assertTrue(new Round(0).check(sql, new KernelCompiler(() -> {})) >= FEWEST_VALUES);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            round(dec16, 1);        bround(dec16, 1)
            int7 < int8;            int7 <= int8
            bool0 AND bool1;        if(bool0, bool1, bool0)
            real13 + 0D;            - - real13
            int5 + int6;            bigint(int5) + int6
            time26 + span31;        timestamp(cast(time26 AS TIMESTAMP_NTZ) + span31)
            """)
    void aKernelThatIsNearlyRightIsFoundOut(String right, String nearly) {
        var round = new Round(0);
        var check = new ExpressionCheck(
                round.sources, round.planner.plan(right, Map.of()).bound(), round.random);
        VectorExpression wrong = new KernelCompiler(() -> {})
                .compile(round.planner.plan(nearly, Map.of()).bound());
        assertThrows(AssertionError.class, () -> check.checkKernels(wrong));
    }

    private static final class Round {
        final Random random;
        final FuzzedCalls calls;
        final ExpressionCheck.Sources sources;
        final PlannedExpressions planner;

        Round(int seed) {
            random = new Random(seed);
            String zone = ZONES.get(seed % ZONES.size());
            var table = new FuzzedTable(random, List.of(zone, ZONES.get(random.nextInt(ZONES.size()))));
            table.putAllPairs("int7", "int8", Long.MIN_VALUE, Long.MAX_VALUE, -1, 0, 1);
            table.putAllPairs("dec16", "dec17", -25, -15, 15, 25, 99_949, 99_950);
            calls = new FuzzedCalls(random, table);
            sources = ExpressionCheck.Sources.of(table);
            planner = new PlannedExpressions(table.schema, seed % 3 != 2, zone);
        }

        /** Two decimals of at most half the greatest precision always have a common type that rounds neither. */
        boolean hasWideDecimal(String sql) {
            Predicate<Expression> isWide = part -> part.dataType() instanceof DecimalType decimal
                    && decimal.precision() > DecimalType.MAX_PRECISION() / 2;
            return calls.constants.values().stream().anyMatch(isWide)
                    || planner.plan(sql, calls.constants).bound().exists(isWide::test);
        }

        /** Returns how many values the kernels gave. */
        long check(String sql, KernelCompiler compiler) {
            return check(sql, compiler, random);
        }

        long check(String sql, KernelCompiler compiler, Random dice) {
            CompiledExpression planned;
            try {
                planned = planner.plan(sql, calls.constants);
            } catch (Exception error) {
                boolean isOfValue = error instanceof ArithmeticException
                        || error instanceof SparkThrowable && !(error instanceof AnalysisException);
                assertTrue(
                        isOfValue && !calls.constants.isEmpty(),
                        () -> "Only its constants may keep " + sql + " from being planned: " + error);
                return 0;
            }
            return planner.underSettings(() -> {
                var check = new ExpressionCheck(sources, planned.bound(), dice);
                check.checkWhole(planned.create(0, () -> {}));
                return check.checkKernels(compiler.compile(planned.bound()));
            });
        }
    }
}
