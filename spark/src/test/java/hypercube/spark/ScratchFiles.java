package hypercube.spark;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The tiles, shuffles, spooled cells and stored inputs below one of Spark's local folders. */
final class ScratchFiles {
    private ScratchFiles() {}

    static List<File> in(Path folder) {
        return below(folder.toFile())
                .filter(file -> file.getName().matches("(shuffle|temp|rdd)_.*"))
                .toList();
    }

    static void assertNoneIn(Path folder) throws Exception {
        assertGone(() -> in(folder));
    }

    /** Outside {@link Hypercube#scope}, Spark's own shuffles stay with their Dataset. Only they have checksum files. */
    static void assertOnlySparksShufflesIn(Path folder) throws Exception {
        assertGone(() -> {
            var files = in(folder);
            var sparks = files.stream()
                    .map(File::getName)
                    .filter(name -> name.contains(".checksum"))
                    .map(ScratchFiles::stem)
                    .toList();
            return files.stream()
                    .filter(file -> !sparks.contains(stem(file.getName())))
                    .toList();
        });
    }

    private static String stem(String name) {
        return name.replaceFirst("\\..*", "");
    }

    private static void assertGone(Supplier<List<File>> files) throws Exception {
        try {
            Eventually.holds("the scratch files are gone", () -> files.get().isEmpty());
        } catch (AssertionError left) {
            throw new AssertionError("Scratch files are left: " + files.get(), left);
        }
    }

    /** {@code Files.walk} fails on a file that is deleted under it. */
    private static Stream<File> below(File file) {
        File[] inside = file.listFiles();
        return inside == null ? Stream.of(file) : Stream.of(inside).flatMap(ScratchFiles::below);
    }
}
