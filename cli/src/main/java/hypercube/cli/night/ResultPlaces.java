package hypercube.cli.night;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ResultDestination;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a night's results out of one another, since whoever reads a result's folder would get the rows of both. */
final class ResultPlaces {
    private final NavigableSet<String> names = new TreeSet<>();
    private final ResultDestination out;
    private final FailoverSession gateways;
    private final Map<String, Boolean> isResultByFolder = new ConcurrentHashMap<>();

    ResultPlaces(List<BatchQuery> batch, ResultDestination out, FailoverSession gateways) {
        batch.forEach(query -> names.add(query.name()));
        this.out = out;
        this.gateways = gateways;
    }

    /** Fails if the result that is to be made would hold another query's, or would lie in one that is published. */
    void requireOwnFolder(String name) {
        String inside = names.higher(name + "/");
        if (inside != null && inside.startsWith(name + "/")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Its result's folder would also hold that of %s.sql. Rename one of them.".formatted(inside));
        }
        for (int end = name.indexOf('/'); end >= 0; end = name.indexOf('/', end + 1)) {
            String above = name.substring(0, end);
            if (isResultByFolder.computeIfAbsent(above, this::isResult)) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "Its result would lie inside that of %s.sql. Rename the query's folder.".formatted(above));
            }
        }
    }

    private boolean isResult(String folder) {
        return out.resolve(folder).read(gateways, ResultDestination.REPORT).isPresent();
    }
}
