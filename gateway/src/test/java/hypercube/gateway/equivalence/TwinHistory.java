package hypercube.gateway.equivalence;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.spark.Hypercube;
import hypercube.spark.runtime.scope.PlanningLimit;
import hypercube.store.catalog.VersionCatalog;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableRunnable;

/** One seed's changes, nights, cases and backup. Odd seeds have a standing layout, with appends that it has not merged. */
final class TwinHistory {
    private static final int ROUNDS = 3;
    private static final int QUERIES_PER_NIGHT = 4;
    private static final List<String> SWEPT = List.of("3, 0.025", "17, 0.060", "17, 0.005");

    /** Only a guard against hanging, in processor time. */
    private static final Duration LONGEST_PLANNING = Duration.ofMinutes(3);

    private record Case(Twin query, TwinGrammar grammar) {}

    private final long seed;
    private final SplittableRandom random;
    private final TwinStores stores;
    private final Findings findings;
    private final List<Twin> fixedRelations = new ArrayList<>();
    private int drawn;

    TwinHistory(long seed, TwinStores stores, Findings findings) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.stores = stores;
        this.findings = findings;
    }

    void live(int casesPerRound, Path folder) throws SQLException {
        for (String table : TwinStores.TABLES) {
            stores.change(insert(table, 60));
        }
        List<Case> nightly = draw(QUERIES_PER_NIGHT, grammar -> grammar.relation(Scope.SESSION.stored(), 2));
        night("first", nightly);
        append();
        night("second", nightly);
        if (seed % 2 == 1) {
            stores.night("design", Map.of("chain", """
                    SELECT * FROM pay a JOIN pay b ON b.k = a.n JOIN owe c ON c.k = b.n JOIN owe d ON d.k = c.n
                    WHERE a.x < 0.02"""));
            stores.run("CALL lay_out()");
        }
        List<Case> cases = List.of();
        long defined = 0;
        for (int round = 0; round < ROUNDS; round++) {
            long since = stores.latest();
            append();
            append();
            for (Case drawnCase : draw(casesPerRound / 8, grammar -> since(grammar, since))) {
                check(drawnCase, stores.latest());
            }
            cases = draw(casesPerRound, grammar -> random.nextInt(5) == 0 ? sweep(grammar) : query(grammar));
            defined = stores.latest();
            if (round == ROUNDS - 1) {
                stores.run("CALL backup('%s')".formatted(folder.resolve("backup")));
            }
            change(round);
            for (Case drawnCase : cases) {
                check(drawnCase, random.nextBoolean() ? defined : stores.latest());
            }
        }
        stores.replaceByRestoring(folder.resolve("backup"), folder.resolve("restored"));
        for (Case drawnCase : cases.subList(0, cases.size() / 4)) {
            drawnCase.grammar().features.add("restored backup");
            check(drawnCase, defined);
        }
    }

    private Twin query(TwinGrammar grammar) {
        return grammar.relation(Scope.SESSION, 1 + random.nextInt(3));
    }

    private Twin since(TwinGrammar grammar, long version) {
        grammar.features.add("SINCE");
        Twin query = grammar.relation(Scope.SESSION.growing(), 1 + random.nextInt(3));
        return new Twin(
                "SINCE VERSION %d %s".formatted(version, query.ours()),
                "(%s) EXCEPT ALL (%s)".formatted(query.plain(), stores.atVersion(query.plain(), version)));
    }

    private Twin sweep(TwinGrammar grammar) {
        grammar.features.add("SWEEP");
        Scope scope = Scope.SESSION.with(List.of(new Twin(":low", "$low")), new Twin(":rate", "$rate"));
        Twin query = grammar.relation(scope, 1 + random.nextInt(2));
        return new Twin(
                "SWEEP (VALUES (%s) AS p(low, rate)) %s".formatted(String.join("), (", SWEPT), query.ours()),
                SWEPT.stream()
                        .map(row -> "SELECT %s, * FROM (%s)"
                                .formatted(
                                        row,
                                        query.plain()
                                                .replace("$low", row.split(",")[0])
                                                .replace("$rate", row.split(",")[1])))
                        .collect(Collectors.joining(" UNION ALL ")));
    }

    /** Leaves out the cases whose views or functions are refused. */
    private List<Case> draw(int count, Function<TwinGrammar, Twin> form) {
        var cases = new ArrayList<Case>();
        for (int left = count; left > 0; left--) {
            var grammar = new TwinGrammar(random, "c" + ++drawn, List.copyOf(fixedRelations));
            var drawnCase = new Case(form.apply(grammar), grammar);
            if (succeeds(drawnCase, () -> grammar.definitions.forEach(stores::run))) {
                cases.add(drawnCase);
            }
        }
        return cases;
    }

    private void append() throws SQLException {
        String table = table();
        stores.change(insert(table, 1 + random.nextInt(2)));
        offerVersionOf(table);
    }

    private void change(int round) throws SQLException {
        append();
        String table = table();
        if (round == 0) {
            long before = stores.latest();
            stores.change("UPDATE %s SET n = k WHERE k = %d".formatted(table, random.nextInt(30)));
            offerVersionOf(table);
            stores.rollBackTo(before);
        } else if (round == ROUNDS - 1) {
            Scope row = Scope.SESSION.withRow(table);
            for (Case update : draw(
                    2,
                    grammar -> Twin.of(
                            "UPDATE %s SET n = %s WHERE %s",
                            table, grammar.whole(row, 2), grammar.condition(row, 2)))) {
                if (succeeds(update, () -> stores.updateOvertakenBy(insert(table, 2), table, update.query()))) {
                    update.grammar().features.add("overtaken UPDATE");
                    Twin rows = Twin.differing("FROM %s", "FROM %s_" + TwinStores.READ, table);
                    check(new Case(rows, update.grammar()), stores.latest());
                }
            }
        }
    }

    private void offerVersionOf(String table) {
        stores.followWithTheLayout();
        fixedRelations.add(Twin.differing(
                "SELECT k, n, x FROM %s VERSION AS OF %s", "SELECT k, n, x FROM %s_%s", table, stores.latest()));
    }

    /** DuckDB keeps each result as a table, which later cases compare with the stored one. */
    private void night(String name, List<Case> cases) throws SQLException {
        var queries = new TreeMap<String, Twin>();
        cases.forEach(drawnCase -> queries.put("q" + queries.size(), drawnCase.query()));
        var texts = new TreeMap<String, String>();
        queries.forEach((query, twin) -> texts.put(query, twin.ours()));
        Map<String, JsonNode> outcomes = stores.night(name, texts);
        for (String query : queries.keySet()) {
            JsonNode error = outcomes.get(query).path("error");
            if (error.has("code")) {
                findings.refusal(
                        new CodedFailure(
                                ErrorCode.valueOf(error.get("code").asText()),
                                error.get("message").asText()),
                        "Seed %d, in a night: %s".formatted(seed, texts.get(query)));
            } else if (isAnswered("CREATE TABLE %s_%s AS %s"
                    .formatted(name, query, stores.atVersion(queries.get(query).plain(), stores.latest())))) {
                offerResult(name, query);
            }
        }
    }

    private void offerResult(String night, String query) {
        fixedRelations.add(
                Twin.differing("SELECT * FROM results('%s', night => '%s')", "SELECT * FROM %2$s_%1$s", query, night));
        if (night.equals("second") && isAnswered("FROM first_" + query)) {
            fixedRelations.add(Twin.differing(
                    "SELECT k, n, x FROM result_changes('%s') WHERE change = 'new'",
                    "SELECT * FROM second_%s a ANTI JOIN first_%1$s b ON (a.k, a.n, a.x) IS NOT DISTINCT FROM (b.k, b.n, b.x)",
                    query));
        }
    }

    private boolean isAnswered(String plain) {
        try {
            stores.tell(plain);
            return true;
        } catch (SQLException unsupported) {
            findings.count("DuckDB has no answer");
            return false;
        }
    }

    private void check(Case drawnCase, long version) throws SQLException {
        String plain = stores.atVersion(drawnCase.query().plain(), version);
        if (!isAnswered("CREATE OR REPLACE TABLE expected AS " + plain)) {
            return;
        }
        List<String> expected = stores.ask("FROM expected");
        var session = stores.newSession();
        if (version != stores.latest()) {
            session.conf().set(VersionCatalog.VERSION, version);
            findings.count("pinned version");
        }
        succeeds(drawnCase, () -> {
            drawnCase
                    .grammar()
                    .dataFrames
                    .forEach((name, sql) ->
                            session.sql(sql).select("k", "n", "x").createOrReplaceTempView(name));
            try (var watch = Hypercube.watch(session, estimate -> {})) {
                var rows = TwinStores.texts(
                        SessionFactory.call(session, drawnCase.query().ours(), Map.of()));
                findings.answer(expected, rows, () -> describe(drawnCase) + "\nOn DuckDB: " + plain);
                drawnCase.grammar().features.forEach(findings::count);
                if (watch.report().toString().contains("appended rows are laid out")) {
                    findings.count("layout with appends");
                }
            }
        });
    }

    private boolean succeeds(Case drawnCase, FailableRunnable<SQLException> work) {
        try {
            return PlanningLimit.within(LONGEST_PLANNING, () -> {
                        work.run();
                        return true;
                    })
                    .orElseThrow(() -> new IllegalStateException("Planning does not end"));
        } catch (Exception | AssertionError failure) {
            findings.refusal(
                    CodedFailure.of(failure), describe(drawnCase) + "\n" + ExceptionUtils.getStackTrace(failure));
            return false;
        }
    }

    private String describe(Case drawnCase) {
        return "Seed %d:\n%s;\nDataFrames: %s\n%s"
                .formatted(
                        seed,
                        String.join(";\n", drawnCase.grammar().definitions),
                        drawnCase.grammar().dataFrames,
                        drawnCase.query().ours());
    }

    private String table() {
        return TwinStores.TABLES.get(random.nextInt(TwinStores.TABLES.size()));
    }

    private String insert(String table, int rows) {
        return Stream.generate(() -> "(%s, %s, %s)"
                        .formatted(
                                orNull(random.nextInt(30)),
                                orNull(random.nextInt(30)),
                                orNull(BigDecimal.valueOf(5L * random.nextInt(20), 3))))
                .limit(rows)
                .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
    }

    private Object orNull(Object value) {
        return random.nextInt(20) == 0 ? "NULL" : value;
    }
}
