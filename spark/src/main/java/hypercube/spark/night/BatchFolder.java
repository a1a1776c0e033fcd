package hypercube.spark.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Where a batch's results and its log are kept. A result's folder appears whole or not at all, and is never replaced.
 * Any thread may call. Once another coordinator has claimed the folder, every change fails with GATEWAY_UNAVAILABLE.
 */
public interface BatchFolder {
    String LOG = "night.json";
    String PAGE = "night.html";
    String REPORT = "_report.json";

    /** Becomes the folder's one owner. No earlier owner can change anything after this has returned. */
    void claim() throws IOException;

    /** The texts of those of the small files that exist, by their paths within the folder. */
    Map<String, String> read(List<String> files) throws IOException;

    /** Replaces a small file, atomically and durably. */
    void replace(String file, String text) throws IOException;

    /**
     * Publishes the rows of one result again under another name.
     *
     * @param report the copy's, to which this may add
     */
    void publishCopy(String original, String copy, ObjectNode report) throws IOException;
}
