package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
    /** In place of Java, {@code echo} prints the command. */
    @Test
    void anInstallationRunsItsNewestBuildAlthoughAnOlderHasSinceGotItsClassArchive(@TempDir Path folder)
            throws Exception {
        var launcher = Files.copy(Terminal.ROOT.resolve("hypercube"), folder.resolve("hypercube"));
        Files.createSymbolicLink(Files.createDirectories(folder.resolve("bin")).resolve("java"), Path.of("/bin/echo"));
        var builds = List.of(folder.resolve("target/dist/build-old"), folder.resolve("target/dist/build-new"));
        for (var build : builds) {
            var made = FileTime.fromMillis(1000L * builds.indexOf(build));
            Files.setLastModifiedTime(Files.createDirectories(build.resolve("lib")), made);
            Files.setLastModifiedTime(build, made);
        }
        Files.createFile(builds.get(0).resolve("spark-classes.jsa"));

        var command = new Terminal(folder)
                .startProgram(List.of("env", "JAVA_HOME=" + folder, "bash", launcher.toString()))
                .end()
                .out();
        assertTrue(command.contains("/build-new/lib/*"), command);
    }

    /** Here {@code du} gives the size that the environment names. */
    @ParameterizedTest
    @CsvSource({
        "night q --home h, 600000, true",
        "night q --home=h, 999999999999, true",
        "night q --home h, 500000, false",
        "night q --home other, 600000, false",
        "night q --home h --explain, 600000, false",
        "night q --home h --connect=sc://a, 600000, false",
        "query q --home h, 600000, false"
    })
    void onlyAnEmbeddedNightOverALargeStoreTakesItsHeapAtOnce(
            String words, long kibibytes, boolean takes, @TempDir Path folder) throws Exception {
        var launcher = Files.copy(Terminal.ROOT.resolve("hypercube"), folder.resolve("hypercube"));
        Files.createSymbolicLink(Files.createDirectories(folder.resolve("bin")).resolve("java"), Path.of("/bin/echo"));
        Files.createDirectories(folder.resolve("target/dist/build-only/lib"));
        String script = "du() { [[ ${*: -1} == h/store/data ]] && echo %d; }; export -f du; bash \"$0\" %s"
                .formatted(kibibytes, words);

        var command = new Terminal(folder)
                .startProgram(List.of("env", "JAVA_HOME=" + folder, "bash", "-c", script, launcher.toString()))
                .end()
                .out();
        assertTrue(command.contains("hypercube.cli.Main " + words), command);
        assertEquals(takes, command.matches("(?s).*InitialRAMPercentage=(\\d\\d?|100) -XX:.AlwaysPreTouch.*"), command);
    }
}
