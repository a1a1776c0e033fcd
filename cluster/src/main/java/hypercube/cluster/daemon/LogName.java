package hypercube.cluster.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.report.JournalNews.Loss;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/**
 * The name by which NameNodes and journals ask a journal for the log, which HDFS calls the journal's id.
 *
 * <p>Each accepted loss changes it. A coordinator that was given up may still run, with other changes under the same
 * numbers and epochs. Its daemons know only the earlier name, and a journal answers to any name but its own that it is
 * not formatted. So they can neither read nor write the others' log, and their own is not read.
 */
record LogName(List<Loss> losses) {
    /** Those of the losses that give the log a later name than this. */
    List<Loss> outdatedBy(List<Loss> known) {
        return known.stream()
                .filter(loss -> loss.renamesLog() && !losses.contains(loss))
                .toList();
    }

    ProcessBuilder tell(ProcessBuilder daemon) {
        daemon.environment().put(HdfsSettings.LOG_SUFFIX_VARIABLE, suffix());
        return daemon;
    }

    /** A journal looks for a folder with the log's name. The files stay where they are, and it finds a link to them. */
    void linkTo(JournalDirectory disk) throws IOException {
        Path link = disk.folder().resolveSibling(suffix()).resolve(HdfsSettings.SERVICE + suffix());
        if (!suffix().isEmpty() && !Files.isSymbolicLink(link)) {
            // A tool that copies a disk may have followed the link.
            FileUtils.deleteDirectory(link.toFile());
            Files.createSymbolicLink(
                    link, Files.createDirectories(link.getParent()).relativize(disk.folder()));
        }
    }

    private String suffix() {
        String ids = losses.stream()
                .filter(Loss::renamesLog)
                .map(Loss::id)
                .distinct()
                .sorted()
                .collect(Collectors.joining(" "));
        return ids.isEmpty() ? "" : "_after-loss-" + UUID.nameUUIDFromBytes(ids.getBytes(UTF_8));
    }
}
