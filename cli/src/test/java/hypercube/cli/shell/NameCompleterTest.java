package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NameCompleterTest {
    private final NameCompleter names =
            new NameCompleter(Map.of("edges", List.of("src", "dst"), "nodes", List.of("id")));

    @Test
    void anAliasOffersItsOwnTablesColumns() {
        var text = "SELECT 1 FROM edges e JOIN nodes AS n ON ";
        assertEquals(List.of("e.src", "e.dst"), names.after("e.", text));
        assertEquals(List.of("n.id"), names.after("n.i", text));
        assertEquals(List.of("nodes.id"), names.after("nodes.", text));
    }

    @Test
    void aBareWordOffersTablesKeywordsAndTheColumnsInReach() {
        var offered = names.after("s", "SELECT * FROM edges WHERE s");
        assertTrue(offered.containsAll(List.of("nodes", "select", "src")));
        assertFalse(offered.contains("id"));
    }
}
