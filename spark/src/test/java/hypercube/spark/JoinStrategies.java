package hypercube.spark;

import static java.util.stream.Collectors.joining;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.spark.exec.cell.GridBlock;
import hypercube.spark.exec.cell.SingleCellBlock;
import hypercube.spark.layout.reduction.SurvivorScan;
import hypercube.spark.logical.BroadcastJoins;
import hypercube.spark.logical.CubeJoin;
import hypercube.spark.logical.JoinMethod;
import hypercube.spark.logical.Materialized;
import hypercube.spark.logical.SharedSubplan;
import hypercube.spark.logical.TableSnapshot;
import hypercube.spark.query.QueryStats;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** Counts the ways in which a query that has run read its tables and joined them, its stages and subqueries included. */
final class JoinStrategies {
    private final QueryStats watch;
    private final Map<String, Integer> counts = new TreeMap<>();
    private final Set<SharedSubplan> stages = new HashSet<>();

    private JoinStrategies(QueryStats watch) {
        this.watch = watch;
    }

    /** @param watch must still be open, since it then forgets the plans */
    static JoinStrategies of(LogicalPlan optimised, QueryStats watch) {
        var strategies = new JoinStrategies(watch);
        strategies.visit(optimised);
        for (var block : watch.report().estimate().blocks()) {
            if (block.notes().stream().anyMatch(note -> note.contains("probes the others"))) {
                strategies.count("block: probes");
            }
        }
        return strategies;
    }

    /** A line for each way, with how often it was taken. */
    @Override
    public String toString() {
        return counts.entrySet().stream()
                .map(way -> "  %s x %d\n".formatted(way.getKey(), way.getValue()))
                .collect(joining());
    }

    private void visit(LogicalPlan written) {
        var decided = watch.reductionOf(written);
        var plan = decided.isDefined() ? decided.get() : written;
        if (plan instanceof CubeJoin cube) {
            count("block: " + routeOf(cube) + " of " + cube.block().query().size() + " atoms");
            asJava(cube.block().sources()).forEach(source -> visit(source.plan()));
        } else if (plan instanceof BroadcastJoins) {
            count("block: broadcasts");
        } else if (plan instanceof Join join) {
            var method = JoinMethod.of(join);
            count("join: " + (method.isEmpty() ? "Spark's" : method.get().isCopied() ? "copied" : "by key"));
        } else if (plan instanceof SurvivorScan scan) {
            count(scan.isOneTask() ? "scan: gathered" : "scan: in place");
        } else if (plan instanceof Materialized reader && stages.add(reader.shared())) {
            count("stage");
            visit(reader.shared().optimised());
        } else if (TableSnapshot.of(plan).isDefined()) {
            count("scan: files");
        }
        asJava(plan.subqueries()).forEach(this::visit);
        asJava(plan.children()).forEach(this::visit);
    }

    private static String routeOf(CubeJoin cube) {
        if (cube.block() instanceof SingleCellBlock) return "single cell";
        return cube.block() instanceof GridBlock ? "grid over survivors" : "grid";
    }

    private void count(String way) {
        counts.merge(way, 1, Integer::sum);
    }
}
