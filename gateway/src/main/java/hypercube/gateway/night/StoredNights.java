package hypercube.gateway.night;

import com.google.common.hash.Hashing;
import hypercube.gateway.FencedFiles;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The submissions of the nights that another gateway could take over, one file each, where no analyst can change them. A file
 * only says what to run: whether there is anything left to do is for the night's own log to say.
 */
record StoredNights(Path root) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredNights.class);

    /** Returns once the submission is durable. */
    void add(NightSubmission night) throws IOException {
        GatewayFiles.replace(fileOf(night), Json.write(night));
    }

    void remove(NightSubmission night) throws IOException {
        FencedFiles.delete(fileOf(night));
    }

    /**
     * One file that cannot be read must not keep the other nights from being taken over, so it is left out.
     *
     * @param skipped the places whose nights need not be read
     */
    List<NightSubmission> allExcept(Collection<String> skipped) throws IOException {
        Set<String> known = skipped.stream().map(StoredNights::hash).collect(Collectors.toSet());
        var nights = new ArrayList<NightSubmission>();
        for (Path file : files(place -> !known.contains(place))) {
            try {
                read(file).ifPresent(nights::add);
            } catch (IOException unreadable) {
                LOG.warn("{} cannot be read: {}", file, unreadable.toString());
            }
        }
        return nights;
    }

    /** Those of one place. It throws if one cannot be read, since that night may yet be taken over. */
    List<NightSubmission> allIn(String place) throws IOException {
        var nights = new ArrayList<NightSubmission>();
        for (Path file : files(hash(place)::equals)) {
            read(file).ifPresent(nights::add);
        }
        return nights;
    }

    private List<Path> files(Predicate<String> hashOfPlace) throws IOException {
        return Stream.of(GatewayFiles.exists(root) ? GatewayFiles.list(root) : new FileStatus[0])
                .map(FileStatus::getPath)
                .filter(file -> file.getName().endsWith(".json")
                        && hashOfPlace.test(file.getName().split("-")[0]))
                .toList();
    }

    private static Optional<NightSubmission> read(Path file) throws IOException {
        try {
            byte[] bytes = GatewayFiles.read(file, 0, Integer.MAX_VALUE);
            return Optional.of(Json.read(new String(bytes, StandardCharsets.UTF_8), NightSubmission.class));
        } catch (FileNotFoundException endedMeanwhile) {
            // There is nothing to take over.
        } catch (UncheckedIOException damaged) {
            LOG.warn("{} is damaged: {}", file, damaged.toString());
        }
        return Optional.empty();
    }

    private Path fileOf(NightSubmission night) {
        return new Path(root, hash(night.place()) + "-" + hash(night.options().id()) + ".json");
    }

    private static String hash(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
