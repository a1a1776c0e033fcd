package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.LogSegment;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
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
        // The open ones are listed first, so that a segment which is finished meanwhile is not missed.
        for (long first : openSegments()) {
            segment = Math.max(segment, first);
        }
        for (var finished : finishedSegments()) {
            startsByNext.put(finished.last() + 1, finished.first());
            segment = Math.max(segment, finished.last() + 1);
        }
        long unbrokenSince = segment;
        while (startsByNext.containsKey(unbrokenSince)) {
            unbrokenSince = startsByNext.remove(unbrokenSince);
        }
        return Optional.of(new ReplicaPosition(
                NumberFile.read(current().resolve("last-writer-epoch")),
                segment,
                writtenBytes(openFile(segment)),
                unbrokenSince,
                Files.readString(version)));
    }

    List<LogSegment> finishedSegments() throws IOException {
        return named(FINISHED).stream()
                .map(name -> new LogSegment(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    /** The first transaction of each segment that has been begun here and not finished. */
    List<Long> openSegments() throws IOException {
        return named(OPEN).stream().map(name -> Long.parseLong(name.group(1))).toList();
    }

    Path file(LogSegment segment) {
        return current().resolve(String.format(Locale.ROOT, "edits_%019d-%019d", segment.first(), segment.last()));
    }

    Path openFile(long first) {
        return current().resolve(String.format(Locale.ROOT, "edits_inprogress_%019d", first));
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

    private List<Matcher> named(Pattern pattern) throws IOException {
        if (!Files.isDirectory(current())) {
            return List.of();
        }
        try (var files = Files.list(current())) {
            return files.map(file -> pattern.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .toList();
        }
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
