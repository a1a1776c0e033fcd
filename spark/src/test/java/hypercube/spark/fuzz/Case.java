package hypercube.spark.fuzz;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that decides an answer: the tables, the settings and the query. */
record Case(Database database, Map<String, String> settings, Statement query) {
    static final String ZONE = "spark.sql.session.timeZone";
    static final String SHARE = "spark.hypercube.share";
    static final String ANSI = "spark.sql.ansi.enabled";

    /** Buffers grow with the tables, or large ones would be joined a row at a time. */
    private static final long SCALE = Math.min(4096, Math.max(1, Database.LARGEST_TABLE / 400));

    /** Low thresholds make a few hundred rows split, spill and fill buffers as billions would. */
    static Map<String, String> drawSettings(Dice dice) {
        var settings = new TreeMap<String, String>();
        int workers = dice.chance(0.75) ? dice.between(2, 40) : dice.magnitude(1, 2000);
        if (dice.chance(0.9)) settings.put("spark.hypercube.workers", "" + workers);
        if (dice.chance(0.7)) settings.put("spark.hypercube.eager", "true");
        if (dice.chance(0.5))
            settings.put(
                    "spark.hypercube.cellMemory", "" + SCALE * dice.magnitude(200, dice.pick(20_000, 1_000_000_000)));
        if (dice.chance(0.6)) settings.put("spark.hypercube.blockRows", "" + dice.magnitude((int) SCALE, 4096));
        if (dice.chance(0.7)) settings.put("spark.hypercube.slices", "" + dice.magnitude(1, workers > 40 ? 2 : 16));
        for (String means : new String[] {"skew", "prune", "fold", "bands"}) {
            if (dice.chance(0.15)) settings.put("spark.hypercube." + means, "false");
        }
        if (dice.chance(0.4)) settings.put(SHARE, "true");
        if (dice.chance(0.15)) settings.put(ZONE, dice.pick("Europe/London", "Pacific/Kiritimati"));
        if (dice.chance(0.15)) settings.put(ANSI, "false");
        if (dice.chance(0.5)) settings.put("spark.sql.adaptive.enabled", "false");
        if (dice.chance(0.3)) settings.put("spark.sql.shuffle.partitions", "" + dice.pick(1, 3, 5));
        if (dice.chance(0.3)) settings.put("spark.sql.autoBroadcastJoinThreshold", "-1");
        // Compiling takes longer than running does on so few rows.
        if (dice.chance(0.85)) {
            settings.put("spark.sql.codegen.wholeStage", "false");
            settings.put("spark.sql.codegen.factoryMode", "NO_CODEGEN");
        }
        return settings;
    }

    /** Reduction is forced on. Half of the batches have covering queries, and most allow the single cell. */
    static Map<String, String> drawBatchSettings(Dice dice) {
        var settings = drawSettings(dice);
        settings.put("spark.hypercube.eager", "true");
        int shards = dice.pick(1, 2, 3, 3, 4, 7, 16);
        settings.put("spark.hypercube.shards", "" + shards);
        // Some layouts are partly in files.
        if (shards == 2 || shards == 7) settings.put("spark.hypercube.layoutMemory", "2000");
        settings.put(SHARE, "" + dice.chance(0.5));
        settings.computeIfPresent("spark.hypercube.workers", (name, any) -> "" + dice.between(2, 12));
        if (dice.chance(0.8)) {
            Stream.of("workers", "slices", "cellMemory").forEach(name -> settings.remove("spark.hypercube." + name));
            // Ordinary joins then run where all but the fewest rows lie.
            if (shards == 4 || shards == 16) settings.put("spark.hypercube.stayRows", "" + SCALE * 3);
        }
        return settings;
    }

    /** More of these take the grid, or find their survivors too many for one task. Some leave every choice to the engine. */
    static Map<String, String> drawLayeredSettings(Dice dice) {
        var settings = drawBatchSettings(dice);
        if (dice.chance(0.15)) settings.put("spark.hypercube.workers", "" + dice.between(2, 12));
        if (dice.chance(0.2)) settings.put("spark.hypercube.cellMemory", "" + SCALE * dice.magnitude(2_000, 50_000));
        if (dice.chance(0.25)) {
            // Only a block that is too large for one task, and that asks for no grid, leaves an input where it is.
            settings.put("spark.hypercube.stayRows", "" + SCALE * dice.magnitude(1, 30));
            settings.put("spark.hypercube.cellMemory", "" + SCALE * dice.magnitude(1_000, 5_000));
            Stream.of("spark.hypercube.workers", "spark.sql.autoBroadcastJoinThreshold")
                    .forEach(settings::remove);
            if (dice.chance(0.2)) settings.put("spark.hypercube.reduce", "false");
        }
        if (dice.chance(0.2)) settings.remove("spark.hypercube.eager");
        if (dice.chance(0.3)) settings.put(ZONE, "Europe/London");
        // Validation takes a third of these long plans' time.
        settings.put("spark.sql.planChangeValidation", "" + dice.chance(0.2));
        return settings;
    }

    Case withQuery(Statement query) {
        return new Case(database, settings, query);
    }

    /** Statements that anyone can paste into Spark. */
    String script() {
        var script = new StringBuilder();
        for (Table table : database.tables()) {
            if (!query.reads(table)) continue;
            script.append("-- held as %s in %d partitions\n".formatted(table.storage(), table.partitions()));
            script.append("CREATE OR REPLACE TEMP VIEW %s AS %s;\n".formatted(table.name(), table.sql()));
        }
        return script + statements();
    }

    /** The same without the tables. */
    String statements() {
        var script = new StringBuilder();
        settings.forEach((name, value) -> script.append("SET %s = %s;\n".formatted(name, value)));
        query.views().forEach((name, sql) -> script.append("CREATE TEMP VIEW %s AS %s;\n".formatted(name, sql)));
        if (query instanceof NestedQuery nested) script.append("-- run by %s\n".formatted(nested.action()));
        return script.append(query.sql()).append(";\n").toString();
    }
}
