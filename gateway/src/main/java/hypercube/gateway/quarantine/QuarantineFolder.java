package hypercube.gateway.quarantine;

import hypercube.gateway.Json;
import hypercube.gateway.quarantine.QuarantineEntry.Verdict;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files on a gateway's machine that outlive its process. The gateway keeps a mark in {@code running} for each
 * request in flight, and after a crash its supervisor turns the marks into {@code entries}, named by fingerprint. After a
 * kill that may be the kernel's it first counts them, in {@code kills}.
 *
 * <p>Nothing is synced, since a loss of power accuses no query.
 */
public record QuarantineFolder(Path folder) {
    private static final String TRIAL = "trial";
    static final int CRASHES_TO_CONVICT_A_STATEMENT = 3;
    private static final int KILLS_TO_ACCUSE = 2;

    /** Returns the mark, which is to be deleted when the request has ended. */
    Path markRunning(String fingerprint, boolean trial) throws IOException {
        return mark(fingerprint + "." + (trial ? TRIAL : UUID.randomUUID()));
    }

    /** The mark carries the count, since the earlier crashes may have been on other machines. */
    Path markStatement(String fingerprint, int earlierCrashes) throws IOException {
        return mark(fingerprint + "." + UUID.randomUUID() + "." + earlierCrashes);
    }

    private Path mark(String name) throws IOException {
        return Files.write(Files.createDirectories(running()).resolve(name), new byte[0]);
    }

    public boolean isRunning(String fingerprint) {
        return filesIn(running()).stream().anyMatch(mark -> mark.getName().startsWith(fingerprint + "."));
    }

    /** Accuses whatever the gateway was running. A crash during a query's trial is that query's, and no statement's. */
    public void recordCrash(String gateway, String cause) throws IOException {
        accuse(filesIn(running()), gateway, cause);
    }

    /**
     * For a kill on a machine that has run out of memory. The kernel may have struck another process, so this accuses only
     * what has met such a kill here before, and has not been answered here since.
     */
    public void recordKill(String gateway) throws IOException {
        var marks = filesIn(running()).stream()
                .collect(Collectors.groupingBy(mark -> mark.getName().split("\\.")[0]));
        for (var request : marks.entrySet()) {
            Path tally = Files.createDirectories(kills()).resolve(request.getKey());
            Files.write(tally, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            if (Files.size(tally) >= KILLS_TO_ACCUSE) {
                accuse(request.getValue(), gateway, "was killed again for want of memory");
            }
        }
    }

    public void forgetKills(String fingerprint) {
        kills().resolve(fingerprint).toFile().delete();
    }

    private void accuse(List<File> marks, String gateway, String cause) throws IOException {
        boolean inTrial =
                filesIn(running()).stream().anyMatch(mark -> mark.getName().endsWith(TRIAL));
        for (File mark : marks) {
            String[] parts = mark.getName().split("\\.");
            int crashes = parts.length > 2 ? Integer.parseInt(parts[2]) + (inTrial ? 0 : 1) : 0;
            var verdict = parts[1].equals(TRIAL) || crashes >= CRASHES_TO_CONVICT_A_STATEMENT
                    ? Verdict.CULPRIT
                    : Verdict.SUSPECT;
            Files.writeString(
                    Files.createDirectories(entries()).resolve(parts[0]),
                    Json.write(new QuarantineEntry(verdict, gateway, cause, 0, crashes)));
        }
    }

    public void forgetRunning() {
        filesIn(running()).forEach(File::delete);
    }

    /** An entry that cannot be read counts as none. */
    public Optional<QuarantineEntry> find(String fingerprint) {
        if (!fingerprint.matches("\\p{XDigit}+")) {
            return Optional.empty();
        }
        Path file = entries().resolve(fingerprint);
        try {
            var entry = Json.read(Files.readString(file), QuarantineEntry.class);
            return Optional.of(entry.olderBy(ageOf(file.toFile())));
        } catch (IOException | UncheckedIOException absentOrTorn) {
            return Optional.empty();
        }
    }

    /** By fingerprint. */
    public Map<String, QuarantineEntry> all() {
        var all = new HashMap<String, QuarantineEntry>();
        filesIn(entries()).forEach(file -> find(file.getName()).ifPresent(entry -> all.put(file.getName(), entry)));
        return all;
    }

    /** Frees a suspect, but no culprit. */
    public void acquit(String fingerprint) {
        find(fingerprint)
                .filter(entry -> entry.verdict() == Verdict.SUSPECT)
                .ifPresent(entry -> entries().resolve(fingerprint).toFile().delete());
    }

    void removeOlderThan(Duration term) {
        Stream.concat(filesIn(entries()).stream(), filesIn(kills()).stream())
                .filter(entry -> ageOf(entry).compareTo(term) > 0)
                .forEach(File::delete);
    }

    /** A clock that was set back must not prolong a quarantine without bound. */
    private static Duration ageOf(File entry) {
        return Duration.between(Instant.ofEpochMilli(entry.lastModified()), Instant.now())
                .abs();
    }

    private static List<File> filesIn(Path folder) {
        File[] files = folder.toFile().listFiles();
        return files == null ? List.of() : List.of(files);
    }

    private Path running() {
        return folder.resolve("running");
    }

    private Path kills() {
        return folder.resolve("kills");
    }

    private Path entries() {
        return folder.resolve("entries");
    }
}
