package hypercube.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Maven keeps the modules in order. This does the same for the packages inside them. */
@Tag("slow")
class ImportsTest {
    /** The packages of spark/ and core/, from the top down. Shims are our files in Spark's own packages. */
    private static final List<String> ORDER =
            List.of(("spark spark.sweep spark.fixes spark.limits spark.since spark.graph"
                            + " spark.rings spark.functions spark.foreign spark.query spark.planner spark.exec spark.layout spark.ledger spark.logical"
                            + " spark.runtime shims core.schedule core.plan core.reduce core.vector core.layout core.shuffle"
                            + " core.join core.route core.stats core.report core.exchange core.tile core.query core.files core.error")
                    .split(" "));

    private static JavaClasses ours;

    @BeforeAll
    static void read() {
        ArchConfiguration.get().setResolveMissingDependenciesFromClassPath(false);
        ours = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("hypercube.store", "hypercube.gateway", "hypercube.cluster", "hypercube.cli");
    }

    @Test
    void noPackagesFormACircle() {
        slices().matching("hypercube.(*).(*)..").should().beFreeOfCycles().check(ours);
    }

    @Test
    void theEngineImportsUpwardsOnlyWhereItIsListed() throws IOException {
        Set<String> found = new TreeSet<>();
        for (JavaClass origin : engine()) {
            for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
                String target = layerOf(dependency.getTargetClass().getBaseComponentType());
                if (target != null && rankOf(target) < rankOf(layerOf(origin))) {
                    String file = origin.getSourceCodeLocation().getSourceFileName();
                    found.add(layerOf(origin) + " -> " + target + ": " + file);
                }
            }
        }
        List<String> listed = Files.readAllLines(Path.of("src/test/resources/upward-imports.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .toList();

        assertEquals(List.of(), without(found, listed), "These files import from a package above their own");
        assertEquals(List.of(), without(listed, found), "These lines are no longer needed");
    }

    /** Spark's comparisons take different computations for one. A class may still give Spark its own canonical form. */
    @Test
    void onlyPlanEquivalenceAsksSparkWhetherComputationsAreTheSame() {
        var callers = Stream.concat(engine().stream(), ours.stream())
                .filter(type -> !type.getName().startsWith("hypercube.spark.logical.PlanEquivalence"))
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(ImportsTest::comparesCanonically)
                .filter(call -> !call.getOrigin().getName().matches("doCanonicalize|canonicalized.*"))
                .map(call -> call.getSourceCodeLocation() + " " + call.getName());

        assertEquals(List.of(), callers.sorted().toList(), "Ask PlanEquivalence, or call it on an Attribute");
    }

    private static boolean comparesCanonically(JavaAccess<?> call) {
        return call.getTargetOwner()
                        .getName()
                        .matches("org\\.apache\\.spark\\..*\\.(ExpressionSet\\$|EquivalentExpressions)")
                || call.getName()
                                .matches(
                                        "semanticEquals|semanticHash|sameResult|sameSemantics|canonicalized|distinctKeys")
                        && !call.getTargetOwner().getSimpleName().matches("Attribute|AttributeReference");
    }

    private static List<JavaClass> engine() {
        return new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .withImportOption(location -> location.contains("/hypercube/"))
                        .importPackages("hypercube.spark", "hypercube.core", "org.apache.spark")
                        .stream()
                        .filter(type -> layerOf(type) != null)
                        .toList();
    }

    /** Null for a class that is not the engine's. */
    private static String layerOf(JavaClass type) {
        String name = type.getPackageName();
        if (name.matches("org\\.apache\\.spark\\..*hypercube")) {
            return "shims";
        }
        Matcher layer =
                Pattern.compile("hypercube\\.((?:spark|core)(?:\\.\\w+)?).*").matcher(name);
        return layer.matches() ? layer.group(1) : null;
    }

    private static int rankOf(String layer) {
        assertTrue(ORDER.contains(layer), layer + " has no place in the order of the packages");
        return ORDER.indexOf(layer);
    }

    private static List<String> without(Collection<String> all, Collection<String> others) {
        return all.stream().filter(line -> !others.contains(line)).toList();
    }

    /** A mapper with Jackson's default limits cannot read all that another has written. */
    @Test
    void everyJsonMapperHasTheSameLimits() {
        Set<String> makers = new TreeSet<>();
        for (JavaClass origin : Iterables.concat(ours, engine())) {
            for (var call : origin.getCodeUnitAccessesFromSelf()) {
                if (call.getTargetOwner().getSimpleName().matches("ObjectMapper|JsonMapper|JsonFactory(Builder)?")
                        && call.getName().matches("<init>|builder")) {
                    makers.add(origin.getSimpleName());
                }
            }
        }
        assertEquals(Set.of("JsonMappers", "IcebergMetadata"), makers);
    }

    @Test
    void oneOfTheGatewaysPackagesKnowsSparksInsides() {
        noClasses()
                .that()
                .resideInAPackage("hypercube.gateway..")
                .and()
                .resideOutsideOfPackage("hypercube.gateway.internals")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "org.apache.spark.deploy..",
                        "org.apache.spark.executor..",
                        "org.apache.spark.network..",
                        "org.apache.spark.scheduler..",
                        "org.apache.spark.storage..",
                        "org.apache.spark.ui..",
                        "org.apache.spark.sql.connect..")
                .check(ours);
    }
}
