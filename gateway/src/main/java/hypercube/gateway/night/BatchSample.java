package hypercube.gateway.night;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Chooses the queries of a long batch from which its layout is designed, so that it can be built while the others are checked.
 *
 * <p>Half are drawn at random, and show what is common. The others bring in the names and equalities that those lack, since
 * one table or column that the layout misses makes the engine build it again.
 */
final class BatchSample {
    private static final int LEAST_QUERIES = 128;
    private static final int PART_OF_THE_BATCH = 10;
    private static final Pattern COMMENT_TEXT_OR_QUALIFIER = Pattern.compile("--[^\\n]*+|'[^']*+'|\\b\\w++\\.");
    private static final Pattern NAME = Pattern.compile("\\b\\p{L}\\w*+", Pattern.UNICODE_CHARACTER_CLASS);
    private static final Pattern EQUALITY = Pattern.compile("\\b\\p{L}\\w*+\\s*+=\\s*+\\p{L}\\w*+");

    private BatchSample() {}

    /**
     * The same texts always give the same sample. A short batch is its own, since checking it takes hardly longer.
     *
     * @param texts by the query's name
     */
    static Set<String> of(Map<String, String> texts) {
        int size = Math.max(LEAST_QUERIES, texts.size() / PART_OF_THE_BATCH);
        if (texts.size() <= 2 * size) {
            return texts.keySet();
        }
        var names = new ArrayList<>(new TreeSet<>(texts.keySet()));
        Collections.shuffle(names, new Random(0));
        var usersByTerm = new TreeMap<String, List<String>>();
        Map<String, Set<String>> termsByName =
                names.parallelStream().collect(Collectors.toMap(name -> name, name -> termsOf(texts.get(name))));
        for (String name : names) {
            termsByName
                    .get(name)
                    .forEach(term -> usersByTerm
                            .computeIfAbsent(term, first -> new ArrayList<>())
                            .add(name));
        }
        var sample = new HashSet<>(names.subList(0, size / 2));
        var commonestFirst = new ArrayList<>(usersByTerm.values());
        commonestFirst.sort(Comparator.comparingInt(users -> -users.size()));
        for (List<String> users : commonestFirst) {
            if (sample.size() < size && users.stream().noneMatch(sample::contains)) {
                sample.add(Collections.max(
                        users,
                        Comparator.comparingInt(name -> termsByName.get(name).size())));
            }
        }
        return sample;
    }

    private static Set<String> termsOf(String sql) {
        String bare = COMMENT_TEXT_OR_QUALIFIER.matcher(sql).replaceAll("").toLowerCase(Locale.ROOT);
        var terms = new HashSet<String>();
        NAME.matcher(bare).results().forEach(name -> terms.add(name.group()));
        EQUALITY.matcher(bare).results().forEach(equality -> terms.add(equality.group()));
        return terms;
    }
}
