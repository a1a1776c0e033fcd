package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CutCharacterTest {
    @Test
    @KnownIssue(name = "cut-character-reads-on", failsWith = "longer than the whole")
    void aPartOfAStringHasOnlyItsBytes() {
        var query = """
                SELECT octet_length(substring(s, 2, 1)), octet_length(left(s, 5)), octet_length(lpad(s, 2, 'x'))
                FROM (SELECT CAST(unhex(concat('6', id, 'F0')) AS STRING) AS s FROM range(1, 2))""";
        assertEquals(
                List.of("1 | 2 | 2"), Answer.of(LocalSpark.session().sql(query)).rows(), "longer than the whole");
    }
}
