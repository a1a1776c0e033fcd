package hypercube.cli.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * A night's files as they were read.
 *
 * @param texts by name
 * @param unreadable by name, why the others have none
 */
record BatchTexts(Map<String, String> texts, Map<String, CodedFailure> unreadable) {
    /** They travel in one request, which may have 128 MiB. */
    private static final int MOST_MEBIBYTES = 96;

    /** If they are too long together, the longest fail, so that no analyst's files can stop the others'. */
    static BatchTexts of(List<BatchQuery> batch) {
        return of(batch, MOST_MEBIBYTES);
    }

    static BatchTexts of(List<BatchQuery> batch, int mostMebibytes) {
        var read = new BatchTexts(new TreeMap<>(), new TreeMap<>());
        var bytesByName =
                new PriorityQueue<Map.Entry<String, Integer>>(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        long bytes = 0;
        for (BatchQuery query : batch) {
            try {
                String text = query.read().sql();
                int length = Json.write(Map.of(query.name(), text)).getBytes(StandardCharsets.UTF_8).length;
                read.texts.put(query.name(), text);
                bytesByName.add(Map.entry(query.name(), length));
                bytes += length;
            } catch (CodedException refusal) {
                read.unreadable.put(query.name(), CodedFailure.of(refusal));
            }
            while (bytes > (long) mostMebibytes << 20) {
                var longest = bytesByName.remove();
                bytes -= longest.getValue();
                read.texts.remove(longest.getKey());
                read.unreadable.put(
                        longest.getKey(),
                        new CodedFailure(
                                ErrorCode.BAD_SQL,
                                "A night's queries may have %d MiB together, and this is among the longest. Put it in another night."
                                        .formatted(mostMebibytes)));
            }
        }
        return read;
    }
}
