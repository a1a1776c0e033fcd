package hypercube.spark.exec.vector.joining;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.LocalSpark;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class VectorJoinTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            levenshtein(a, b) < 3                | true
            lpad(a, 9, '0') < b                  | true
            parse_url(a, 'HOST') < b             | false
            exists(split(a, ','), x -> x = b)    | false
            """)
    void onlyAConditionThatSharesNoStateMayGoToIdleCores(String condition, boolean mayGo) {
        var rows = LocalSpark.mendedSession(LocalSpark.session())
                .sql("SELECT uuid() AS a, uuid() AS b FROM range(9)")
                .where(condition);
        var filter = (Filter) rows.queryExecution().optimizedPlan();
        assertEquals(mayGo, VectorJoin$.MODULE$.isCopiedByBinding(filter.condition()), filter::toString);
    }
}
