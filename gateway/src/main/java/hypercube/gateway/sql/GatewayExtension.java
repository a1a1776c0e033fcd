package hypercube.gateway.sql;

import hypercube.spark.sweep.Sweep;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;

/** What every session gets, embedded or behind a gateway. */
public final class GatewayExtension implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectParser((session, parser) -> new GatewayParser((SparkSession) session, parser));
        extensions.injectHintResolutionRule(session -> new ProcedureNameRule());
        extensions.injectPlanNormalizationRule(session -> new LocalProcedureResultRule());
        extensions.injectPlanNormalizationRule(session -> new FileListingRule((SparkSession) session));
        extensions.injectResolutionRule(session -> new Sweep.Expand());
        VariantGuard.install(extensions);
        ResultFunctions.install(extensions, session -> {});
        SessionCatalogGuard.refuseAllButViews(extensions);
        return BoxedUnit.UNIT;
    }
}
