package hypercube.gateway.equivalence;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.commons.collections4.ListUtils;
import org.apache.commons.lang3.StringUtils;

/** Judges each case, and counts what the cases reached. A case may be refused as bad SQL, but may fail in no other way. */
final class Findings {
    final List<String> faults = new ArrayList<>();
    private final Map<String, Integer> counts = new TreeMap<>();

    void answer(List<String> expected, List<String> actual, Supplier<String> description) {
        count("answered");
        if (!expected.isEmpty()) {
            count("with rows");
        }
        if (!expected.equals(actual)) {
            fault("Wrong answer, lacking %s and adding %s. %s"
                    .formatted(
                            StringUtils.abbreviate("" + ListUtils.subtract(expected, actual), 200),
                            StringUtils.abbreviate("" + ListUtils.subtract(actual, expected), 200),
                            description.get()));
        }
    }

    void refusal(CodedFailure failure, String description) {
        if (failure.code() == ErrorCode.BAD_SQL) {
            count("refused");
            count("refused: " + StringUtils.left(failure.message().replaceAll("\\w*\\d\\w*|\\s+", " "), 90));
        } else {
            fault(failure + ". " + description);
        }
    }

    void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }

    int countOf(String what) {
        return counts.getOrDefault(what, 0);
    }

    private void fault(String text) {
        faults.add(text);
        System.out.println("FAULT " + text);
    }

    @Override
    public String toString() {
        return counts.toString();
    }
}
