package hypercube.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.FileUtil;

/** A store that the build of some commit wrote. The README beside the archives says how. */
record SavedStore(Path root) {
    static final String TRANSFERS = "SELECT src, dst, amount, unix_seconds(ts) FROM transfers";
    static final List<String> DAYS =
            List.of("[1,2,10.50,1767225600]", "[2,3,20.50,1767312000]", "[3,1,30.50,1767398400]");

    /** Two bytes of a footer, which repeat each other, tell microseconds from milliseconds. */
    static final UnaryOperator<String> OTHER_UNIT = file ->
            file.replace("\u008c\u0011\u001c\u002c", "\u008c\u0011\u001c\u001c").replace("ts%\u0014", "ts%\u0012");

    static SavedStore unpack(String commit, Path root) throws IOException {
        try (var archive = SavedStore.class.getResourceAsStream("/stores/" + commit + ".zip")) {
            FileUtil.unZip(archive, root.toFile());
        }
        return new SavedStore(root);
    }

    /** Returns the sound bytes. */
    static byte[] damage(Path file, UnaryOperator<String> change) throws IOException {
        String before = Files.readString(file, ISO_8859_1);
        assertNotEquals(before, change.apply(before), "the damage struck");
        Files.writeString(file, change.apply(before), ISO_8859_1);
        return before.getBytes(ISO_8859_1);
    }

    static void assertWhole(Fixture it) {
        assertEquals(List.of(2L, 3L, 4L), it.numbers());
        for (long version : it.numbers()) {
            it.spark().conf().set(VersionCatalog.VERSION, version);
            assertEquals(DAYS.subList(0, version < 4 ? 2 : 3), it.rows(TRANSFERS));
            assertEquals(
                    version < 3 ? List.of("[1,Ada]", "[2,null]") : List.of("[1,Ada]", "[2,Ben]", "[3,Cl\u00e9o]"),
                    it.rows("FROM accounts"));
        }
        it.spark().conf().unset(VersionCatalog.VERSION);
        assertEquals(DAYS.subList(1, 2), it.rows(TRANSFERS + " WHERE src = 2"));
        assertEquals(
                List.of(1L, 2L, 4L),
                List.of("day-1", "day-2", "day-3").stream()
                        .map(key -> it.store().withKey(key).orElseThrow().number())
                        .toList());
    }

    Fixture open() {
        return Fixture.at(root.toString(), root.getParent());
    }

    /** Nothing of a store is remembered at its new place. */
    SavedStore movedWithoutDotFiles() throws IOException {
        for (Path file : files(".crc")) {
            Files.delete(file);
        }
        return new SavedStore(Files.move(root, Path.of(root + "-moved")));
    }

    List<Path> files(String suffix) throws IOException {
        try (var files = Files.walk(root.resolve("data"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    /** The data file that every version of the transfers has. Its own version has expired, with its metadata. */
    Path firstDay() throws IOException {
        String manifest = Files.readString(root.resolve("versions/1"));
        for (Path file : files(".parquet")) {
            if (manifest.contains(file.getParent().getFileName().toString())
                    && Files.readString(file, ISO_8859_1).contains("amount")) {
                return file;
            }
        }
        throw new AssertionError("The first day's file is missing");
    }
}
