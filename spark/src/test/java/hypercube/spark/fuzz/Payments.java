package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Type.decimal;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Draws the tables that layered queries read: three of payments, one of parties and one of rates. Many payments continue
 * an earlier one, so that paths exist although most rows are in none.
 *
 * <p>Times and amounts lie on ladders. Every third rung is a round value, and its neighbours are the next values that the
 * type can hold, so that rows fall on a bound's edge and just to either side of it.
 */
final class Payments {
    /** An account is a key, or that key with a bank. {@code code} names the tag, and is no number for some tags. */
    static final List<String> COLUMNS =
            List.of("id", "src", "src_bank", "dst", "dst_bank", "sent", "arrived", "amount", "net", "tag", "code");

    static final int RUNGS_PER_STEP = 3;
    static final int STEPS = 30;

    private static final DateTimeFormatter MICROS = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");

    /** The second is midnight in London, whose clocks go back four days later. */
    private static final List<Measure> TIMES = List.of(
            time(Type.TIMESTAMP_NTZ, "TIMESTAMP_NTZ", LocalDateTime.of(1969, 12, 29, 0, 0)),
            time(Type.TIMESTAMP, "TIMESTAMP", LocalDateTime.of(2026, 10, 20, 23, 0)),
            time(Type.TIMESTAMP_NTZ, "TIMESTAMP_NTZ", LocalDateTime.of(2026, 2, 25, 0, 0)),
            new Measure(
                    List.of(Type.DATE),
                    rung -> LocalDate.of(2026, 2, 20).plusDays(step(rung)).toString(),
                    rungs -> String.valueOf(step(rungs)),
                    "DATE '$'",
                    List.of()));

    /** Sums of these doubles are exact in any order. */
    private static final List<Measure> AMOUNTS = List.of(
            amount("1", Type.INT, Type.BIGINT),
            amount("0.01", decimal(10, 2)),
            amount("0.01", decimal(10, 2), decimal(14, 2), decimal(20, 2)),
            amount("0.25", Type.DOUBLE));

    private static final List<Keys> BANKS = List.of(
            new Keys(List.of(Type.STRING), List.of(), bank -> "BK" + bank, List.of()),
            new Keys(List.of(Type.exact("SMALLINT"), Type.INT), List.of(), String::valueOf, List.of()));

    private final Dice dice;
    private final Database kinds;
    private final int accounts;
    private final double heavySenders;
    private final double heavyReceivers;

    private record Payment(int id, int from, int to, int sent, int arrived, int amount, int net) {}

    private Payments(Dice dice, int rows) {
        this.dice = dice;
        this.kinds = new Database(
                Keys.drawAccounts(dice), dice.pick(BANKS), dice.pick(TIMES), dice.pick(AMOUNTS), List.of(), 0);
        this.accounts = rows / dice.between(1, 4);
        this.heavySenders = dice.pick(0.0, 0.0, 0.03, 0.2);
        this.heavyReceivers = dice.pick(0.0, 0.05, 0.25);
    }

    /** Only {@code archive} is no snapshot, and so cannot be laid out. */
    static Database draw(Dice dice, boolean hasOneRateForATag) {
        int rows = dice.magnitude(Database.LARGEST_TABLE / 4, Database.LARGEST_TABLE);
        var drawing = new Payments(dice, rows);
        var earlier = new ArrayList<Payment>();
        return drawing.kinds.withTables(List.of(
                drawing.payments("payments", rows, earlier),
                drawing.payments("payouts", rows / dice.between(1, 4), earlier),
                drawing.payments("archive", rows / 10, earlier)
                        .withStorage(dice.pick(Storage.VALUES, Storage.PARQUET), 1),
                drawing.parties(),
                hasOneRateForATag ? withUniqueTags(drawing.rates()) : drawing.rates()));
    }

    /** No two parties have the same key, or else the same key and bank. */
    static Database drawWithUniqueParties(Dice dice) {
        var database = draw(dice, true);
        int keyColumns = dice.pick(1, 1, 2);
        var seen = new HashSet<List<String>>();
        return database.withTables(database.tables().stream()
                .map(table -> !table.name().equals("parties")
                        ? table
                        : table.withRows(table.rows().stream()
                                .filter(row -> seen.add(row.subList(0, keyColumns)))
                                .toList()))
                .toList());
    }

    private Table payments(String name, int size, List<Payment> earlier) {
        var key = dice.pick(kinds.keys().types());
        var bank = dice.pick(kinds.minorKeys().types());
        var time = kinds.x().types().get(0);
        var types = List.of(
                Type.BIGINT,
                key,
                bank,
                dice.chance(0.7) ? key : dice.pick(kinds.keys().types()),
                bank,
                time,
                time,
                dice.pick(kinds.y().types()),
                dice.pick(kinds.y().types()),
                Type.INT,
                Type.STRING);
        var columns = IntStream.range(0, size).mapToObj(row -> next(earlier)).toList();
        return table(name, COLUMNS, types, size, row -> {
            var payment = columns.get(row);
            int tag = dice.between(0, 9);
            return Arrays.asList(
                    String.valueOf(payment.id),
                    key(payment.from),
                    bank(payment.from),
                    key(payment.to),
                    bank(payment.to),
                    kinds.x().value().apply(payment.sent),
                    kinds.x().value().apply(payment.arrived),
                    kinds.y().value().apply(payment.amount),
                    kinds.y().value().apply(payment.net),
                    String.valueOf(tag),
                    Keys.DIGIT_NAMES.value(tag));
        });
    }

    /** A new payment, another version of an earlier one, or the next hop after one, which may close a ring. */
    private Payment next(List<Payment> earlier) {
        int from = account(heavySenders), to = account(heavyReceivers);
        int sent = near(0, STEPS), amount = near(0, STEPS), id = earlier.size();
        if (!earlier.isEmpty() && dice.chance(0.45)) {
            int at = dice.chance(0.7) ? id - 1 : dice.between(0, id - 1);
            var before = earlier.get(at);
            if (dice.chance(0.1)) id = before.id;
            from = before.to;
            if (dice.chance(0.4)) to = earlier.get(Math.max(0, at - dice.between(0, 2))).from;
            sent = RUNGS_PER_STEP * step(before.arrived) + near(0, 4);
            amount = RUNGS_PER_STEP * step(before.net) + near(-2, 0);
        }
        var payment =
                new Payment(id, from, to, sent, RUNGS_PER_STEP * step(sent) + near(0, 1), amount, amount + near(-1, 0));
        earlier.add(payment);
        return payment;
    }

    private Table parties() {
        var keys = kinds.keys().types();
        var types = List.of(dice.pick(keys), dice.pick(kinds.minorKeys().types()), dice.pick(keys), Type.INT);
        return table("parties", List.of("account", "bank", "owner", "tag"), types, accounts, row -> {
            int account = dice.chance(0.85) ? row : account(0.1);
            return Arrays.asList(key(account), bank(account), key(account(0)), String.valueOf(dice.between(0, 9)));
        });
    }

    private Table rates() {
        var time = kinds.x().types().get(0);
        var types = List.of(Type.INT, time, time, Type.INT);
        return table("rates", List.of("tag", "opens", "closes", "factor"), types, dice.between(12, 30), row -> {
            int opens = near(-10, STEPS - 10);
            return Arrays.asList(
                    String.valueOf(dice.chance(0.8) ? row % 10 : dice.between(0, 11)),
                    kinds.x().value().apply(opens),
                    kinds.x().value().apply(opens + near(5, STEPS)),
                    String.valueOf(dice.pick(1, 1, 1, 2, 3)));
        });
    }

    /** A few tags then have no rate at all. */
    private static Table withUniqueTags(Table rates) {
        var seen = new HashSet<String>();
        return rates.withRows(rates.rows().stream()
                .filter(row -> seen.add(row.get(0)))
                .skip(1)
                .toList());
    }

    /** Adds NULLs and exact copies, and mixes the rows so that every append has a part of each path. */
    private Table table(String name, List<String> columns, List<Type> types, int size, IntFunction<List<String>> draw) {
        double nulls = dice.pick(0.0, 0.02, 0.02, 0.08);
        double duplicates = dice.pick(0.0, 0.05, 0.2);
        var rows = new ArrayList<List<String>>();
        for (int at = 0; at < size; at++) {
            var row = draw.apply(at);
            row.replaceAll(text -> dice.chance(nulls) ? null : text);
            rows.add(row);
            if (dice.chance(duplicates)) rows.add(row);
        }
        return new Table(name, columns, types, dice.shuffled(rows), Storage.SNAPSHOT, dice.between(1, 3));
    }

    private int account(double heavy) {
        return dice.chance(heavy) ? 2 : dice.between(0, accounts - 1);
    }

    /** Two accounts have each key, and differ in their banks. */
    private String key(int account) {
        return kinds.keys().value(account / 2);
    }

    private String bank(int account) {
        return kinds.minorKeys().value(account % 3);
    }

    /** So many rungs as make one of these steps, or one rung more or less. */
    private int near(int fewestSteps, int mostSteps) {
        return RUNGS_PER_STEP * dice.between(fewestSteps, mostSteps) + dice.pick(-1, 0, 0, 0, 1);
    }

    private static int step(int rung) {
        return Math.floorDiv(rung + 1, RUNGS_PER_STEP);
    }

    private static int nudge(int rung) {
        return rung - RUNGS_PER_STEP * step(rung);
    }

    /** The engines agree across a change of the clocks only on whole days, and on hours that make less than a day. */
    private static Measure time(Type type, String typeName, LocalDateTime origin) {
        return new Measure(
                List.of(type),
                rung -> MICROS.format(origin.plusHours(6L * step(rung)).plusNanos(1000L * nudge(rung))),
                rungs -> step(rungs) < 4
                        ? "INTERVAL %d HOUR".formatted(6 * step(rungs))
                        : "INTERVAL %d DAY".formatted(step(rungs) / 4),
                "CAST('$' AS " + typeName + ")",
                List.of());
    }

    private static Measure amount(String unit, Type... types) {
        IntFunction<String> value = rung -> new BigDecimal(unit)
                .multiply(new BigDecimal(nudge(rung)))
                .add(new BigDecimal(4 * step(rung)))
                .toPlainString();
        return new Measure(List.of(types), value, rungs -> String.valueOf(4 * step(rungs)), "($)", List.of());
    }
}
