package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;

class QueryTemplateTest {
    @Test
    void constantsAndLayoutAreNoPartOfAShapeButAliasesAre() {
        assertEquals(
                QueryTemplate.digestOf("SELECT t1.a FROM t t1 WHERE b > 0.5 AND c = 'x'"),
                QueryTemplate.digestOf("-- Mine.\nselect t1.a from t t1\nwhere b > 70 and c = 'y'"));
        assertNotEquals(QueryTemplate.digestOf("SELECT t1.a"), QueryTemplate.digestOf("SELECT t2.a"));
    }
}
