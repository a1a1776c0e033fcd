package hypercube.runtime;

import hypercube.gateway.sql.GuestDriver;
import hypercube.spark.SupportedSpark;
import hypercube.spark.fixes.StagedWrites;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.BoxedUnit;

/**
 * All of hypercube for a site's own Spark: the joins, the fixes, the night and the reports. Name it last in
 * {@code spark.sql.extensions}, so that it sees a statement before the parsers of table formats do.
 */
public final class RuntimeExtension implements SparkSessionExtensionsProvider {
    private static final String INTERCEPTORS = "spark.connect.grpc.interceptor.classes";

    /** By name, since a site's Spark may lack the classes of Connect. */
    private static final String DATE_CHECK = "hypercube.gateway.sql.SkippedDaysInterceptor";

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        SupportedSpark.require();
        Optional.ofNullable(SparkEnv.get()).ifPresent(spark -> {
            StagedWrites.makeDefaultIn(spark.conf());
            addDateCheckTo(spark.conf());
        });
        GuestDriver.install(extensions);
        return BoxedUnit.UNIT;
    }

    /** A Connect server reads this setting as it starts. */
    private static void addDateCheckTo(SparkConf conf) {
        String present = conf.get(INTERCEPTORS, "");
        if (!present.contains(DATE_CHECK)) {
            conf.set(INTERCEPTORS, present.isBlank() ? DATE_CHECK : present + "," + DATE_CHECK);
        }
    }
}
