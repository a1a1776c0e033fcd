package hypercube.spark.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws what a hop of a layered query reads: a table of payments under some {@linkplain Layer layers}. Every layer takes
 * and gives the columns of {@link Payments}, so they nest in any order.
 *
 * @param worthwhile whether a relation has some rows, and not too many
 * @param isComposite whether an account is known by its key and its bank together
 */
record HopGrammar(
        Dice dice, Database database, Predicate<Syntax> worthwhile, boolean isComposite, Cases.Grammar grammar) {
    private static final int TRIES = 6;

    /** Whether most layers are those whose values a layout may keep as facts. */
    boolean favoursFacts() {
        return grammar.favoursFacts();
    }

    Syntax table() {
        return Syntax.table(dice.chance(0.75) ? "payments" : "payouts");
    }

    Syntax layered(int layers) {
        var relation = table();
        for (int layer = 0; layer < layers; layer++) {
            var below = relation;
            relation = Stream.generate(() -> grammar == Cases.Grammar.PARTNERS && dice.chance(0.6)
                            ? Syntax.subquery("$", JoinLayers.partiesOfEnds(this, below))
                            : anyLayer().over(this, below))
                    .limit(TRIES)
                    .filter(worthwhile)
                    .findFirst()
                    .orElse(below);
        }
        return relation;
    }

    private Layer anyLayer() {
        return favoursFacts() && dice.chance(0.7)
                ? dice.pick(
                        Layer.INNER_LOOKUP,
                        Layer.LEFT_LOOKUP,
                        Layer.RANGE_LOOKUP,
                        Layer.COMPUTED_MEASURE,
                        Layer.JOIN_BY_KEY)
                : dice.pick(Layer.values());
    }

    /** A second input for a layer. */
    Syntax beside() {
        return layered(dice.chance(0.7) ? 0 : 1);
    }

    /** The columns of a payment from {@code t}, but for those that are given, as pairs of a name and an expression. */
    Syntax columns(Object... changes) {
        var changed = new HashMap<Object, Object>();
        for (int at = 0; at < changes.length; at += 2) changed.put(changes[at], changes[at + 1]);
        return columns(changed);
    }

    Syntax columns(Map<?, ?> changes) {
        var template = Payments.COLUMNS.stream()
                .map(column -> changes.containsKey(column) ? "$ AS " + column : "t." + column)
                .collect(joining(", "));
        return Syntax.of(
                template,
                Payments.COLUMNS.stream()
                        .filter(changes::containsKey)
                        .map(changes::get)
                        .toArray());
    }

    /** The name of either end of a payment. */
    String end() {
        return dice.pick("src", "dst");
    }

    /** The columns that name an account, such as {@code t.src}. */
    List<String> account(String key) {
        return isComposite
                ? List.of(key, key.endsWith("account") ? key.replace("account", "bank") : key + "_bank")
                : List.of(key);
    }

    String accountList(String key) {
        return String.join(", ", account(key));
    }

    /** That two accounts are the same. */
    String same(String one, String other) {
        String equals = dice.chance(0.03) ? " IS NOT DISTINCT FROM " : " = ";
        var keys = "(" + one + equals + other + ")";
        return isComposite
                ? keys + " AND " + account(one).get(1) + " = " + account(other).get(1)
                : keys;
    }

    /** A test of one payment. None reads {@code net}, which is where the expressions that may fail put their values. */
    String filter(String alias) {
        return oneOf(
                        () -> "@.tag " + comparison() + " " + dice.between(2, 7),
                        () -> "@.tag <> " + digit(),
                        () -> "@.code NOT IN ('" + digit() + "', 'n/a 8')",
                        () -> "@.sent " + comparison() + " " + time(),
                        () -> "CAST(@.sent AS DATE) " + comparison() + " CAST(" + time() + " AS DATE)",
                        () -> "date_trunc('day', @.sent) " + comparison() + " " + time(),
                        () -> "%1$s(@.sent) %2$s %1$s(%3$s)"
                                .formatted(dice.pick("year", "month", "day"), dice.pick("=", ">=", "<"), time()),
                        () -> "@.amount " + comparison() + " " + amount(),
                        () -> "coalesce(@.amount, 0) + @.tag " + comparison() + " " + amount(),
                        () -> "(@.arrived IS NULL OR @.tag > " + digit() + ")",
                        () -> "@.src <> @.dst")
                .replace("@", alias);
    }

    /** A test that few payments pass. */
    String selective(String alias) {
        return dice.pick("@.tag = " + digit(), "@.id % 7 = 1", "@.tag < 3", "@.dst = " + key(), "@.src = " + key())
                .replace("@", alias);
    }

    /** A key of the same type that is computed from the given one. */
    String computedKey(String key) {
        var own = database.keys().computed().stream()
                .filter(template -> !template.contains("AS STRING"))
                .toList();
        return dice.pick(
                        dice.pick(own),
                        "coalesce($, " + key() + ")",
                        "CASE WHEN t.tag < 7 THEN $ END",
                        "CASE WHEN t.tag < 7 THEN $ ELSE " + key() + " END",
                        "least(t.src, t.dst)")
                .replace("$", key);
    }

    String key() {
        var keys = database.keys();
        return dice.pick(keys.types()).spark().replace("$", "'" + keys.value(dice.between(0, 9)) + "'");
    }

    String bank() {
        var banks = database.minorKeys();
        return banks.types().get(0).spark().replace("$", "'" + banks.value(dice.between(0, 2)) + "'");
    }

    String time() {
        return literal(database.x());
    }

    String amount() {
        return literal(database.y());
    }

    String timeGap() {
        return database.x().difference().apply(Payments.RUNGS_PER_STEP * dice.pick(1, 2, 3, 4, 4, 8));
    }

    String amountGap() {
        return database.y().difference().apply(Payments.RUNGS_PER_STEP * dice.between(1, 4));
    }

    String comparison() {
        return dice.pick("<", "<=", ">", ">=");
    }

    int digit() {
        return dice.between(0, 9);
    }

    @SafeVarargs
    final <T> T oneOf(Supplier<T>... choices) {
        return dice.pick(choices).get();
    }

    private String literal(Measure measure) {
        int rung = Payments.RUNGS_PER_STEP * dice.between(5, Payments.STEPS - 5);
        return measure.literal().replace("$", measure.value().apply(rung));
    }
}
