package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.KeptResult;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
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
        return new ClusterNightFolder(place(), place(), false).log();
    }

    /** Like {@link #log}, but also empty if the log is damaged, for work that one such night must not stop. */
    public Optional<BatchSummary> logUnlessDamaged() throws IOException {
        try {
            return log();
        } catch (CodedException failure) {
            if (failure.code() != ErrorCode.CORRUPT_FILE) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** As in its {@link NightSubmission}. */
    public String place() {
        return folder.toString();
    }
}
