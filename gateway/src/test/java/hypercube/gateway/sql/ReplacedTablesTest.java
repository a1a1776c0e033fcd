package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A report names each table whose replacement makes a query compare two results, and no other. */
@Tag("slow")
class ReplacedTablesTest {
    @TempDir
    static Path home;

    private static SparkSession session;

    /** By version 3 there are three tables. Each later version is one step. */
    @BeforeAll
    static void start() throws IOException {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        for (String table : List.of("pay", "party", "device")) {
            load(table, false);
        }
        load("party", false);
        load("party", true);
        load("pay", true);
        session.sql("DELETE FROM pay WHERE id = 1");
        session.sql("CREATE OR REPLACE TABLE device AS SELECT * FROM device");
        load("fresh", false);
        session.sql("CREATE VIEW parties AS SELECT * FROM party");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SINCE VERSION 3 FROM pay JOIN party USING (id)                              | party
            SINCE VERSION 3 FROM party a JOIN party b USING (id) JOIN device USING (id) | device party
            SINCE VERSION 3 SELECT id FROM pay WHERE id IN (FROM parties)               | party
            FROM since(TABLE(party), 3) JOIN device USING (id)                          | party
            SINCE VERSION 4 FROM party JOIN device USING (id)                           | device
            SINCE VERSION 3 FROM pay JOIN fresh USING (id)                              | ''
            SINCE VERSION 3 SELECT id FROM pay WHERE id NOT IN (FROM party)             | party
            SINCE VERSION 0 FROM party                                                  | ''
            FROM since(TABLE(party), 99)                                                | ''
            SELECT id FROM party WHERE _version > 3                                     | ''
            """)
    void namesTheReplacedTables(String sql, String tables) {
        for (String procedure : List.of("explain", "explain_analyze")) {
            String report = session.sql("CALL %s(:sql)".formatted(procedure), Map.of("sql", sql))
                    .first()
                    .getString(0);
            var named = new ArrayList<String>();
            Json.read(report, JsonNode.class)
                    .path("notes")
                    .forEach(note -> named.add(note.asText().replaceAll("The table (\\w+) was replaced .*", "$1")));
            assertEquals(tables, String.join(" ", named), report);
        }
    }

    private static void load(String table, boolean appends) throws IOException {
        Path file = Files.writeString(home.resolve("ids.csv"), "id\n1\n2\n");
        session.sql(
                "CALL load(map(:table, array(:file)), :appends)",
                Map.of("table", table, "file", file.toString(), "appends", appends));
    }
}
