package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;

/** Reads how far a journal has got from the names and sizes of its files, whether or not it is running. */
record JournalDirectory(Path folder) {
    private static final Pattern FINISHED = Pattern.compile("edits_(\\d+)-(\\d+)");
    private static final Pattern OPEN = Pattern.compile("edits_inprogress_(\\d+)");
    private static final byte UNWRITTEN = (byte) 0xFF;

    static JournalDirectory of(NodeContext context) {
        return new JournalDirectory(context.folders().of(DaemonRole.JOURNAL).resolve(HdfsSettings.SERVICE));
    }

    Optional<ReplicaPosition> replica() throws IOException {
        var version = current().resolve("VERSION");
        if (!Files.exists(version) || Files.size(version) == 0) {
            return Optional.empty();
        }
        var startsByNext = new HashMap<Long, Long>();
        long segment = 0;
        try (var files = Files.newDirectoryStream(current())) {
            for (var file : files) {
                var finished = FINISHED.matcher(file.getFileName().toString());
                var open = OPEN.matcher(file.getFileName().toString());
                if (finished.matches()) {
                    long next = Long.parseLong(finished.group(2)) + 1;
                    startsByNext.put(next, Long.parseLong(finished.group(1)));
                    segment = Math.max(segment, next);
                } else if (open.matches()) {
                    segment = Math.max(segment, Long.parseLong(open.group(1)));
                }
            }
        }
        long unbrokenSince = segment;
        while (startsByNext.containsKey(unbrokenSince)) {
            unbrokenSince = startsByNext.remove(unbrokenSince);
        }
        return Optional.of(new ReplicaPosition(
                NumberFile.read(current().resolve("last-writer-epoch")),
                segment,
                writtenBytes(current().resolve("edits_inprogress_%019d".formatted(segment))),
                unbrokenSince,
                Files.readString(version)));
    }

    /** Makes this an empty journal of the cluster that {@code identity} names. */
    void adopt(String identity) throws IOException {
        FileUtils.deleteDirectory(folder.toFile());
        Files.createDirectories(current().resolve("paxos"));
        Files.writeString(current().resolve("VERSION"), identity);
        FileSync.tree(folder.getParent());
    }

    private Path current() {
        return folder.resolve("current");
    }

    /** An open segment is allocated ahead, and all journals write the same bytes to it. */
    private static long writtenBytes(Path segment) throws IOException {
        if (!Files.exists(segment)) {
            return 0;
        }
        try (var file = new RandomAccessFile(segment.toFile(), "r")) {
            var block = new byte[1 << 16];
            for (long end = file.length(); end > 0; end -= block.length) {
                int length = (int) Math.min(block.length, end);
                file.seek(end - length);
                file.readFully(block, 0, length);
                for (int i = length; i > 0; i--) {
                    if (block[i - 1] != UNWRITTEN) {
                        return end - length + i;
                    }
                }
            }
            return 0;
        }
    }
}
