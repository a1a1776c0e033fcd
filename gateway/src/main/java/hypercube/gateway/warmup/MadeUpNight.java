package hypercube.gateway.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.result.ResultFiles;
import hypercube.spark.Hypercube;
import hypercube.spark.query.ExpectedQuery;
import hypercube.store.LoadSpec;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableConsumer;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.classic.SparkSession;

/**
 * A few queries with the common parts of SQL, over small made-up tables in a store of their own. No user sees them: they are
 * neither scheduled, listed nor audited, and their layout takes no other's place.
 *
 * @param any a session of the gateway's
 * @param folder has all that it writes
 * @param executors each gets a file and a shard
 */
record MadeUpNight(SparkSession any, Path folder, int executors) {
    private static final List<String> TABLES = List.of("events", "things");
    private static final long ROWS_OF_AN_EXECUTOR = 60_000;
    private static final int THREADS = 3;

    /** @param rows of all results */
    record Outcome(long rows, double layoutSeconds) {}

    /** Plans the queries over views. It reads no file and runs no job, so a standby can do it. */
    void plan(int round, BooleanSupplier goesOn) throws IOException {
        SparkSession session = sessionWithViews();
        for (String table : TABLES) {
            unlisted(() -> session.sql("CREATE TEMP VIEW %1$s AS SELECT * FROM made_%1$s".formatted(table)));
        }
        forEach(queries(round), goesOn, sql -> session.sql(sql).queryExecution().sparkPlan());
        forEach(
                TABLES,
                goesOn,
                table -> session.table(table).queryExecution().debug().codegenToSeq());
    }

    /** Writes the tables' files, and loads them as a user would. */
    void load() throws IOException {
        SparkSession session = sessionWithViews();
        var sources = TABLES.stream()
                .map(table -> new LoadSpec.Source(table, new Path(folder, table).toString()))
                .toList();
        forEach(
                sources,
                () -> true,
                source -> session.table("made_" + source.table()).write().parquet(source.path()));
        var load = new LoadSpec(LoadSpec.Mode.APPEND, Optional.empty(), sources);
        unlisted(() -> VersionCatalog.of(session).store().load(session, load));
    }

    /** Checks the queries, lays the loaded tables out and runs the queries. */
    Outcome run(int round, BooleanSupplier goesOn) throws Exception {
        SparkSession session = session();
        var expected = new ConcurrentLinkedQueue<ExpectedQuery>();
        var rows = new LongAdder();
        AutoCloseable apart = Hypercube.layOutApart(session);
        try (apart) {
            forEach(queries(round), goesOn, sql -> expected.add(Hypercube.expect(session.sql(sql), false)));
            forEach(List.copyOf(expected), goesOn, query -> {
                AutoCloseable scope = Hypercube.scope(session);
                AutoCloseable stats = Hypercube.watch(session, estimate -> {});
                try (scope;
                        stats) {
                    rows.add(ResultFiles.of(query.toRun(), new Path(folder, "results"), 0)
                            .rows());
                }
            });
            return new Outcome(rows.sum(), Hypercube.layoutWaitSeconds(session));
        } finally {
            Hypercube.release(session);
        }
    }

    /** Each round has other constants, or Spark would find its generated code in a cache. */
    private static List<String> queries(int round) throws IOException {
        return List.of(script("queries.sql")
                .replace("${round}", Integer.toString(round % 10))
                .split(";\n"));
    }

    private SparkSession sessionWithViews() throws IOException {
        SparkSession session = session();
        String views = script("tables.sql")
                .replace("${rows}", Long.toString(ROWS_OF_AN_EXECUTOR * executors))
                .replace("${files}", Integer.toString(executors));
        for (String view : views.split(";\n")) {
            unlisted(() -> session.sql(view));
        }
        return session;
    }

    private SparkSession session() {
        SparkSession session = any.newSession();
        VersionCatalog.settings(new Path(folder, "store").toString(), VersionCatalog.class)
                .forEach(session.conf()::set);
        session.conf().set(ServerContext.CALLER, "admin");
        return session;
    }

    private <T> void forEach(List<T> items, BooleanSupplier goesOn, FailableConsumer<T, Exception> work) {
        BackgroundThreads.forEach(items, THREADS, item -> {
            if (goesOn.getAsBoolean()) {
                unlisted(() -> Failable.accept(work, item));
            }
        });
    }

    /** With the operator's rights, also in the sessions that a load opens, and without counting as a query. */
    private void unlisted(Runnable work) {
        var spark = any.sparkContext();
        spark.setLocalProperty(ServerContext.CALLER, "admin");
        try {
            QueryLifecycle.onlyPlanning(spark, work);
        } finally {
            spark.setLocalProperty(ServerContext.CALLER, null);
        }
    }

    private static String script(String name) throws IOException {
        return IOUtils.toString(MadeUpNight.class.getResource(name), UTF_8);
    }
}
