package hypercube.gateway.night;

import hypercube.spark.night.BatchError;
import java.util.List;
import java.util.Map;

/**
 * What a night asks of the client that keeps its folder.
 *
 * @param name the file to replace, or the result to publish
 * @param sources the files to read, or the one result to copy
 * @param text the file's new text, or the result's report
 * @param parquet a result's first file. The client fetches any others by the report's {@code id}
 */
public record FolderRequest(
        long number, Action action, String name, List<String> sources, String text, byte[] parquet) {
    public enum Action {
        CLAIM,
        READ,
        REPLACE,
        PUBLISH,
        COPY
    }

    /**
     * The client's answer, once what it has done is durable.
     *
     * @param texts of the files that were read, by name
     * @param error null if it succeeded
     */
    public record Reply(long number, Map<String, String> texts, BatchError error) {}
}
