package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.result.ResultFormat;
import hypercube.spark.runtime.HypercubeSettings;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the tables in the documents equal to the code. {@code -Drewrite=true} writes them afresh. */
class DocumentsTest {
    @Test
    void theSessionsSettingsAreCurrent() throws IOException {
        String version = row(code(VersionCatalog.VERSION), "`latest`", "yes", "The load version that queries read.");
        String format = row(
                code(ResultFormat.SETTING), "`parquet`", "yes", "The files of a published result: `parquet` or `csv`.");
        Stream<String> engine = HypercubeSettings.all().stream()
                .map(setting -> row(
                        code(setting.name()),
                        code(setting.defaultValue()),
                        SessionSettingsGuard.isChangeable(setting.name()) ? "yes" : "no",
                        setting.doc()));
        assertTable(
                "reference/settings.md",
                "| Setting | Default | Analysts may change it | |",
                Stream.concat(Stream.of(version, format), engine));
    }

    @Test
    void theGatewaysSettingsAreCurrent() throws IOException {
        assertTable(
                "reference/settings.md",
                "| Setting | Default | |",
                Stream.of(GatewaySetting.values())
                        .map(setting -> row(code(setting.key()), code(setting.fallback()), setting.doc())));
    }

    @Test
    void theProceduresAreCurrent() throws IOException {
        assertTable(
                "reference/sql.md",
                "| Procedure | For | |",
                GatewayCatalog.PROCEDURES.values().stream()
                        .map(procedure -> row(
                                code(signature(procedure)),
                                procedure.role() == UserRole.OPERATOR ? "operators" : "all",
                                procedure.description())));
    }

    private static String signature(Procedure procedure) {
        return procedure.parameters().stream()
                .map(parameter -> parameter.defaultValue() == null ? parameter.name() : "[" + parameter.name() + "]")
                .collect(Collectors.joining(", ", procedure.name() + "(", ")"));
    }

    /** The rows are those after the header's rule, up to the next empty line. */
    private static void assertTable(String document, String header, Stream<String> rows) throws IOException {
        Path file = Path.of("../docs", document);
        String text = Files.readString(file);
        int start = text.indexOf('\n', text.indexOf(header + "\n") + header.length() + 1) + 1;
        int end = (text + "\n").indexOf("\n\n", start - 1) + 1;
        String current = text.substring(0, start) + rows.collect(Collectors.joining()) + text.substring(end);
        if (Boolean.getBoolean("rewrite")) {
            Files.writeString(file, current);
        }
        assertEquals(
                current,
                Files.readString(file),
                "See the top of docs/reference/settings.md for how to bring it up to date");
    }

    private static String row(String... cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }

    private static String code(String text) {
        return text.isEmpty() ? "" : "`" + text + "`";
    }
}
