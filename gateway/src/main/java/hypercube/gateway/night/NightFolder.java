package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A night's --out, which holds its log and its results. Names are paths within it. */
interface NightFolder {
    String REPORT = "_report.json";

    /** Makes this night the folder's only writer. Nothing is written before it. */
    void claim() throws IOException;

    Optional<String> read(String file) throws IOException;

    /** Those of the names that are published results. */
    Set<String> resultsAmong(Set<String> names) throws IOException;

    /** Replaces a small file, atomically and durably. */
    void write(String file, String text) throws IOException;

    void writeIfAbsent(String file, String text) throws IOException;

    /**
     * Runs a query, and makes its folder appear whole or not at all. Fails with OUTPUT_EXISTS if the folder is there already.
     *
     * @return the result's report
     */
    ObjectNode publish(String name, Function<Optional<BatchEngine.Target>, BatchEngine.Answer> run);

    /** Publishes the rows of a result again in the same way, under another name and with this report. */
    void publishCopy(String original, String copy, ObjectNode report, BatchEngine engine);

    default Optional<ObjectNode> report(String name) throws IOException {
        return read(name + "/" + REPORT).map(text -> Json.read(text, ObjectNode.class));
    }

    /** The night that was begun here, if any was. */
    default Optional<BatchSummary> log() throws IOException {
        Optional<String> text = read(BatchSummary.FILE);
        try {
            return text.map(json -> Json.read(json, BatchSummary.class));
        } catch (UncheckedIOException malformed) {
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "%s/%s is damaged. Choose another --out.".formatted(this, BatchSummary.FILE));
        }
    }

    default void save(BatchSummary summary) throws IOException {
        write(BatchSummary.FILE, Json.write(summary));
    }
}
