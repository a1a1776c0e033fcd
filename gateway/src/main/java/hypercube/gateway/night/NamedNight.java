package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.KeptResult;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * A night whose folder the store keeps. A name may be used again once its night has expired, but a folder never is.
 *
 * @param owner the analyst who began it, or {@link NamedNights#OPERATORS}
 * @param begunEpochMillis orders the nights, and stays the same when one is resumed
 */
public record NamedNight(String owner, String name, long begunEpochMillis, Path folder) {
    public static final Comparator<NamedNight> LATEST_FIRST = Comparator.comparingLong(NamedNight::begunEpochMillis)
            .thenComparing(night -> night.folder().toString())
            .reversed();

    /** The one analyst who may read a query's result. In an operator's night that is its author, who may be no user. */
    public String readerOf(String query) {
        return owner.equals(NamedNights.OPERATORS) ? PendingQuery.analystOf(query) : owner;
    }

    /** Empty unless the query's result has been published. */
    public Optional<KeptResult> resultOf(String query) throws IOException {
        return hasResultOf(query)
                ? Optional.of(KeptResult.at(new Path(folder + "/" + query), query, name, readerOf(query)))
                : Optional.empty();
    }

    /** Empty unless the result has been published. A damaged report counts as a plain result's, and fails its readers. */
    Optional<ResultOrigin> originOf(String query) throws IOException {
        try {
            return reportOf(query).map(report -> ResultOrigin.of(name, report));
        } catch (UncheckedIOException malformed) {
            return Optional.of(ResultOrigin.unknownIn(this));
        }
    }

    public Optional<ObjectNode> reportOf(String query) throws IOException {
        return hasResultOf(query) ? files().report(query) : Optional.empty();
    }

    /** Those of its log, and those that have a result from before the night was resumed without them. */
    Set<String> queries(Optional<BatchSummary> log) throws IOException {
        var names = new HashSet<>(namesIn(log));
        names.addAll(unloggedResults(log, any -> true));
        return names;
    }

    /** @param isWanted is asked about the files and folders at the top of the night */
    public List<String> unloggedResults(Optional<BatchSummary> log, Predicate<String> isWanted) throws IOException {
        Set<String> logged = namesIn(log);
        var found = new ArrayList<String>();
        var open = new ArrayDeque<>(foldersIn("").stream().filter(isWanted).toList());
        while (!open.isEmpty()) {
            String place = open.remove();
            if (logged.contains(place) || !ResultPlaces.canHoldResult(place)) {
                continue;
            } else if (hasResultOf(place)) {
                found.add(place);
            } else {
                open.addAll(foldersIn(place + "/"));
            }
        }
        return found;
    }

    private List<String> foldersIn(String prefix) throws IOException {
        try {
            return Stream.of(GatewayFiles.list(new Path(folder + "/" + prefix)))
                    .filter(FileStatus::isDirectory)
                    .map(entry -> prefix + entry.getPath().getName())
                    .toList();
        } catch (FileNotFoundException deletedMeanwhile) {
            return List.of();
        }
    }

    private static Set<String> namesIn(Optional<BatchSummary> log) {
        return log.stream()
                .flatMap(last -> last.queries().stream())
                .map(BatchQueryRecord::name)
                .collect(Collectors.toSet());
    }

    /** Any text may be given. HDFS fails a question about a name that it cannot hold, or that leads through a file. */
    boolean hasResultOf(String query) throws IOException {
        try {
            return ResultPlaces.canHoldResult(query)
                    && GatewayFiles.exists(new Path(folder + "/" + query + "/" + NightFolder.REPORT));
        } catch (IllegalArgumentException noValidName) {
            return false;
        } catch (AccessControlException refused) {
            if (refused.getMessage().contains("(is not a directory)")) {
                return false;
            }
            throw refused;
        }
    }

    /** Empty if the night never got as far as choosing its version. */
    public Optional<BatchSummary> log() throws IOException {
        return files().log();
    }

    private NightFolder files() {
        return new ClusterNightFolder(place(), place(), false);
    }

    /** Like {@link #log}, but also empty if the log is damaged, for work that one such night must not stop. */
    public Optional<BatchSummary> logUnlessDamaged() throws IOException {
        try {
            return log();
        } catch (CodedException failure) {
            requireDamagedLog(failure);
            return Optional.empty();
        }
    }

    /** Throws any other failure of {@link #log} again. */
    static void requireDamagedLog(CodedException failure) {
        if (failure.code() != ErrorCode.CORRUPT_FILE) {
            throw failure;
        }
    }

    /** As in its {@link NightSubmission}. */
    public String place() {
        return folder.toString();
    }
}
