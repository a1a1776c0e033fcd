package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunction;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.InterpretedProjection;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.codegen.BaseProjection;
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateSafeProjection;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.optimizer.PushFoldableIntoBranches;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.trees.CurrentOrigin;
import org.apache.spark.sql.classic.ExpressionColumnNode;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A NULL in any argument of any function gives the same in generated code as in Spark's interpreter. */
@Tag("slow")
class NullArgumentsTest {
    private static final Pattern EXAMPLE = Pattern.compile("> SELECT (\\w+\\(.*\\));");

    private final SparkSession fixed = LocalSpark.session();

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            NULL;     SELECT element_at(array('low', 'high'), risk) FROM t
            NULL;     SELECT array(1, 2)[risk] FROM t
            1;        SELECT count(*) FROM t WHERE element_at(array(1, 2), risk) IS NULL
            NULL;     SELECT element_at(list, risk) FROM (SELECT collect_list(id) AS list FROM t), t
            [[NULL]]; SELECT array(pair) FROM (SELECT struct(array(1, 2)[risk]) AS pair FROM t)
            [NULL];   SELECT levels FROM (SELECT transform(array(risk), r -> array(1, 2)[r]) AS levels FROM t)
            NULL;     SELECT element_at(array(1, 2), int(r.id)) FROM t LEFT JOIN range(5, 6) r USING (id)
            NULL;     SELECT array(1, 2)[id] FROM t GROUP BY ROLLUP (id) ORDER BY 1 LIMIT 1
            NULL | 1; SELECT array(1, 2)[risk], count(*) FROM t GROUP BY array(1, 2)[risk] ORDER BY array(1, 2)[risk]
            NULL;     WITH w AS (SELECT (SELECT max(element_at(array(1, 2), risk)) FROM t) AS level) SELECT * FROM w
            1;        SELECT count(*) OVER w FROM (SELECT risk FROM t UNION ALL SELECT 2) WINDOW w AS (PARTITION BY element_at(array(1, 2), risk)) LIMIT 1
            NULL;     SELECT level_of(risk) FROM t
            NULL;     SELECT IDENTIFIER('element_at')(array(1, 2), risk) FROM t
            [NULL];   SELECT array(IDENTIFIER('element' || '_at')(array(1, 2), risk)) FROM t
            2 | NULL; VALUES (array(1, 2)[0 + 1], element_at(array(1, 2), int(NULL)))
            NULL;     SELECT levenshtein('kitten', 'sitting', int(NULL))
            b | NULL; SELECT map(0, 'b')[id], element_at(map(0, 'b'), risk) FROM t
            """)
    void aNullIndexGivesNull(String row, String query) {
        fixed.sql("CREATE TEMP VIEW t AS SELECT id, int(nullif(id, 0)) AS risk FROM range(1)");
        fixed.sql("CREATE TEMP FUNCTION level_of(risk INT) RETURN element_at(array(1, 2), risk)");
        assertEquals(List.of(row), Answer.of(fixed.sql(query)).rows());
    }

    @Test
    void anIndexedColumnKeepsItsName() {
        String query = "SELECT array(1)[id], element_at(array(1), int(id)) FROM range(1)";
        assertEquals(
                List.of(LocalSpark.stockSession(fixed).sql(query).columns()),
                List.of(fixed.sql(query).columns()));
    }

    /** Takes the calls from the examples in Spark's documentation of each function. */
    @Test
    void everyFunctionAgreesWithItsInterpreter() {
        // The rule would fold the call in each branch of the condition that makes the NULL.
        fixed.conf().set("spark.sql.optimizer.excludedRules", PushFoldableIntoBranches.ruleName());
        var differences = new ArrayList<String>();
        int compared = 0;
        for (var name : asJava(FunctionRegistry.builtin().listFunction())) {
            String examples =
                    FunctionRegistry.builtin().lookupFunction(name).get().getExamples();
            for (var call : EXAMPLE.matcher(examples)
                    .results()
                    .map(found -> found.group(1))
                    .limit(3)
                    .toList()) {
                for (var variant : withOneNull(call)) {
                    compared++;
                    String interpreted = outcome(variant::interpreted);
                    String generated = outcome(variant::generated);
                    boolean agree =
                            interpreted.equals(generated) && (variant.value.nullable() || !generated.equals("NULL"));
                    // A few examples need a legacy setting.
                    if (!agree
                            && attempt(() -> fixed.sql("SELECT " + call).first())
                                    .isPresent()) {
                        differences.add("%s, %s: %s, but %s".formatted(call, variant.value, interpreted, generated));
                    }
                }
            }
        }
        assertEquals("", String.join("\n", differences));
        assertTrue(compared > 600, "only " + compared);
    }

    /** An optimised call that is bound to a row in which the argument is NULL. */
    private record Variant(Expression value) {
        private static final GenericInternalRow ROW = new GenericInternalRow(new Object[] {0L});

        String interpreted() {
            var projection = new InterpretedProjection(asScala(List.of(value)).toSeq());
            projection.initialize(0);
            return text(projection.apply(ROW).get(0, value.dataType()));
        }

        String generated() {
            var projection = (BaseProjection)
                    GenerateSafeProjection.generate(asScala(List.of(value)).toSeq());
            projection.initialize(0);
            return text(projection.apply(ROW).get(0, value.dataType()));
        }

        private String text(Object result) {
            return result == null ? "NULL" : new Literal(result, value.dataType()).sql();
        }
    }

    private List<Variant> withOneNull(String call) {
        var parsed = attempt(() -> fixed.sessionState().sqlParser().parseExpression(call));
        if (!(parsed.orElse(null) instanceof UnresolvedFunction function)) return List.of();
        var arguments = asJava(function.arguments());
        return Stream.iterate(0, at -> at < arguments.size(), at -> at + 1)
                .flatMap(at -> attempt(() -> optimised(function, at)).stream())
                .filter(Expression::deterministic)
                .map(Variant::new)
                .toList();
    }

    /** Throws where the argument has to be a constant, or the function is no scalar one. */
    private Expression optimised(UnresolvedFunction function, int nullAt) throws Exception {
        var arguments = new ArrayList<>(asJava(function.arguments()));
        var isOther = fixed.sessionState().sqlParser().parseExpression("id > 0");
        arguments.set(nullAt, new If(isOther, arguments.get(nullAt), new Literal(null, DataTypes.NullType)));
        var call = function.withNewChildren(asScala(arguments).toSeq());
        LogicalPlan plan = fixed.range(2)
                .select(new Column(new ExpressionColumnNode(call, CurrentOrigin.get())))
                .queryExecution()
                .optimizedPlan();
        var project = (Project) plan;
        if (!project.child().children().isEmpty()) throw new IllegalArgumentException("No scalar function");
        var value = ((Alias) project.projectList().head()).child();
        return BindReferences.bindReference(
                value, package$.MODULE$.AttributeSeq(project.child().output()), false);
    }

    private static String outcome(Callable<String> computation) {
        return attempt(computation).orElse("an error");
    }

    private static <T> Optional<T> attempt(Callable<T> computation) {
        try {
            return Optional.of(computation.call());
        } catch (Exception expected) {
            return Optional.empty();
        }
    }
}
