package hypercube.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Maven keeps the modules in order. This does the same for the packages inside them. */
@Tag("slow")
class ImportsTest {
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
