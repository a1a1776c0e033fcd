package hypercube.store.catalog;

import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.datasources.DataSourceStrategy$;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import scala.jdk.javaapi.OptionConverters;

/**
 * Translates conditions into a reader's filters, with dates and timestamps in the classes of {@code java.time}. Spark
 * would use those of {@code java.sql}, which depend on each machine's time zone, and lack the days that this zone or the
 * calendar of 1582 skipped.
 */
final class ZonelessFilters {
    private static final SQLConf JAVA_TIME = new SQLConf();

    static {
        JAVA_TIME.setConfString(SQLConf.DATETIME_JAVA8API_ENABLED().key(), "true");
    }

    private ZonelessFilters() {}

    /** Empty if the condition is more than a filter can say. */
    static Optional<Filter> of(Expression condition) {
        return OptionConverters.toJava(SQLConf.withExistingConf(
                JAVA_TIME, () -> DataSourceStrategy$.MODULE$.translateFilter(condition, true)));
    }
}
