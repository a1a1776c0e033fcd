package hypercube.store;

import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadTransaction;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies the results that were published in a local store into another store. Each appears whole, and none is replaced. */
final class ResultsImporter {
    private static final String RESULTS = "results";

    private ResultsImporter() {}

    static void copy(Path source, VersionPublisher store) throws IOException {
        copy(source, RESULTS, store);
        copy(source, NightArchives.FOLDER, store);
    }

    private static void copy(Path source, String top, VersionPublisher store) throws IOException {
        if (!Files.isDirectory(source.resolve(top))) {
            return;
        }
        List<Path> files;
        try (Stream<Path> all = Files.walk(source.resolve(top), FileVisitOption.FOLLOW_LINKS)) {
            files = all.filter(Files::isRegularFile)
                    .filter(file -> !file.getFileName().toString().matches("\\..*\\.crc"))
                    .map(source::relativize)
                    .toList();
        }
        StoreDisk target = store.disk();
        try (LoadTransaction transaction = store.begin()) {
            String draft = transaction.makeDraftFolder() + "/";
            for (Path file : files) {
                String folder = draft + placeOf(file, target).getParent();
                target.makeFolder(folder);
                try (OutputStream out = target.create(draft + placeOf(file, target))) {
                    Files.copy(source.resolve(file), out);
                }
                target.sync(folder);
            }
            for (Path file : files) {
                moveIn(target, draft, placeOf(file, target));
            }
        }
    }

    private static Path placeOf(Path file, StoreDisk target) {
        return Path.of(target.storable(file.toString()));
    }

    /** Moves the outermost of a file's folders that the store lacks, or else the file. */
    private static void moveIn(StoreDisk target, String draft, Path file) throws IOException {
        String parent = ".";
        for (int depth = 1; depth <= file.getNameCount(); depth++) {
            String name = file.subpath(0, depth).toString();
            if (!target.exists(name)
                    && (depth < file.getNameCount()
                            ? target.renameFolder(draft + name, name)
                            : target.renameIfAbsent(draft + name, name))) {
                target.sync(parent);
            }
            parent = name;
        }
    }
}
