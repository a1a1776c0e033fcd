package hypercube.gateway.result;

import hypercube.gateway.GatewayFiles;
import hypercube.gateway.internals.SparkInternals;
import hypercube.store.NightArchives;
import hypercube.store.ResultReport;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/** Holds the files of a named night's result against its report, by the same {@link DiskChecksums} as a table's. */
final class ResultVerifier {
    private static final int FILES_AT_ONCE = 16;

    /** One for each store, since it remembers which files it has verified. */
    private static final Map<Path, DiskChecksums> CHECKSUMS = new ConcurrentHashMap<>();

    private ResultVerifier() {}

    /** The result's files in their order. Fails with CORRUPT_STORE if one has damage that its reader would not notice. */
    static List<FileStatus> soundFilesOf(Path folder, ResultReport report) throws IOException {
        Map<String, FileStatus> found = Stream.of(GatewayFiles.list(folder))
                .collect(Collectors.toMap(file -> file.getPath().getName(), file -> file));
        var files = new ArrayList<FileStatus>();
        for (DiskChecksums.Recorded part : report.parts()) {
            if (!found.containsKey(part.name()) || found.get(part.name()).getLen() != part.bytes()) {
                throw ResultReport.damaged(folder.toString(), part.name() + " is lost, or has another length");
            }
            files.add(found.get(part.name()));
        }
        if (report.parts().stream().allMatch(part -> part.checksum().isKnown())) {
            requireChecksums(folder, report);
        } else {
            requireRows(folder, files, report.rows());
        }
        return List.copyOf(files);
    }

    private static void requireChecksums(Path folder, ResultReport report) throws IOException {
        Path root = outermostFolderOfNights(folder);
        DiskChecksums checksums = CHECKSUMS.computeIfAbsent(
                root, own -> DiskChecksums.of(StoreDisk.at(own.toString(), SparkInternals.hadoopSettings())));
        String place = folder.toUri().getPath().substring(root.toUri().getPath().length() + 1);
        List<DiskChecksums.Recorded> parts = report.parts().stream()
                .map(part -> new DiskChecksums.Recorded(place + "/" + part.name(), part.bytes(), part.checksum()))
                .toList();
        Set<String> verified = checksums.verifiedAmong(parts);
        var others = parts.stream().filter(part -> !verified.contains(part.name()));
        ParallelIo.forEach(others.toList(), FILES_AT_ONCE, part -> {
            if (checksums.verify(part.name(), part.bytes(), part.checksum()) == DiskChecksums.Verdict.DAMAGED) {
                throw ResultReport.damaged(
                        folder.toString(), StringUtils.substringAfterLast(part.name(), '/') + " fails its checksum");
            }
        });
    }

    /** A query's name may have a folder of the same name in it. */
    private static Path outermostFolderOfNights(Path result) {
        Path found = result.getParent();
        for (Path folder = found; folder != null; folder = folder.getParent()) {
            found = folder.getName().equals(NightArchives.FOLDER) ? folder : found;
        }
        return found;
    }

    /** For a result of an earlier build. Parquet's own checksums cover its pages, but not its footers. */
    private static void requireRows(Path folder, List<FileStatus> files, long expected) throws IOException {
        List<Long> counts = ParallelIo.map(files, FILES_AT_ONCE, file -> {
            try (var parquet =
                    ParquetFileReader.open(HadoopInputFile.fromStatus(file, SparkInternals.hadoopSettings()))) {
                return parquet.getRecordCount();
            } catch (ChecksumException damage) {
                throw ResultReport.damaged(folder.toString(), file.getPath().getName() + " fails its checksum");
            }
        });
        long rows = counts.stream().mapToLong(Long::longValue).sum();
        if (rows != expected) {
            throw ResultReport.damaged(
                    folder.toString(), "its files count %,d rows, and its report %,d".formatted(rows, expected));
        }
    }
}
