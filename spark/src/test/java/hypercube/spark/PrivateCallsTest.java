package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The extension calls Spark's private parts from one package. Scala's compiler refuses such a call from any package of our
 * own, so it is enough to close the ways around the compiler.
 */
class PrivateCallsTest {
    private static final Path MAIN = Path.of("src/main");
    private static final Path INTERNALS = MAIN.resolve("scala/org/apache/spark/sql/hypercube");

    @Test
    void allOtherCodeIsInOurOwnPackages() throws IOException {
        var isOurs = holds("(?m)^package hypercube\\.");
        assertNone(MAIN, file -> !file.getParent().equals(INTERNALS) && !isOurs.test(file));
    }

    /** Java's compiler ignores what is private to a Scala package, so Java code may name only Spark's entry points. */
    @Test
    void javaCodeKnowsNoMoreOfSparkThanAProgramDoes() throws IOException {
        assertNone(
                MAIN.resolve("java"),
                holds("org\\.apache\\.spark\\.(?!SparkContext;|sql\\.(SparkSession|Dataset|Row);)"));
    }

    @Test
    void noOtherCodeUsesReflection() throws IOException {
        var reflects = holds("setAccessible|getDeclared|lang3\\.reflect|privateLookupIn");
        assertNone(MAIN, file -> !file.getParent().equals(INTERNALS) && reflects.test(file));
    }

    @Test
    void thePackageKnowsNothingOfTheEngine() throws IOException {
        assertNone(INTERNALS, holds("(?<![.\"\\w])hypercube\\.(spark|core)"));
    }

    @Test
    void eachOfItsFilesSaysWhyThePublicWayWillNotDo() throws IOException {
        assertNone(INTERNALS, holds("Private in Spark: ").negate());
    }

    private static void assertNone(Path folder, Predicate<Path> offends) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            var sources = files.filter(file -> file.toString().matches(".*\\.(scala|java)"))
                    .toList();
            assertFalse(sources.isEmpty(), "No source was found in " + folder);
            assertEquals(List.of(), sources.stream().filter(offends).toList());
        }
    }

    private static Predicate<Path> holds(String pattern) {
        return file -> {
            try {
                return Pattern.compile(pattern).matcher(Files.readString(file)).find();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }
}
