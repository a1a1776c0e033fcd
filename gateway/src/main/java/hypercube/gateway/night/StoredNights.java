package hypercube.gateway.night;

import com.google.common.hash.Hashing;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * The submissions of the nights that another gateway could take over, one file each, where no analyst can change them. A file
 * only says what to run: whether there is anything left to do is for the night's own log to say.
 */
record StoredNights(Path root) {
    /** Returns once the submission is durable. */
    void add(NightSubmission night) throws IOException {
        GatewayFiles.replace(fileOf(night), Json.write(night));
    }

    void remove(NightSubmission night) throws IOException {
        GatewayFiles.delete(fileOf(night), false);
    }

    /** @param skipped the places whose nights need not be read */
    List<NightSubmission> allExcept(Collection<String> skipped) throws IOException {
        Set<String> known = skipped.stream().map(StoredNights::hash).collect(Collectors.toSet());
        var nights = new ArrayList<NightSubmission>();
        for (FileStatus file : GatewayFiles.exists(root) ? GatewayFiles.list(root) : new FileStatus[0]) {
            String name = file.getPath().getName();
            if (name.endsWith(".json") && !known.contains(name.split("-")[0])) {
                try {
                    byte[] bytes = GatewayFiles.read(file.getPath(), 0, Integer.MAX_VALUE);
                    nights.add(Json.read(new String(bytes, StandardCharsets.UTF_8), NightSubmission.class));
                } catch (FileNotFoundException endedMeanwhile) {
                    // There is nothing to take over.
                } catch (UncheckedIOException damaged) {
                    LoggerFactory.getLogger(StoredNights.class)
                            .warn("{} is damaged: {}", file.getPath(), damaged.toString());
                }
            }
        }
        return nights;
    }

    private Path fileOf(NightSubmission night) {
        return new Path(root, hash(night.place()) + "-" + hash(night.options().id()) + ".json");
    }

    private static String hash(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
