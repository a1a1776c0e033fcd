package hypercube.store.catalog;

import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.execution.datasources.DataSourceStrategy$;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.unsafe.types.UTF8String;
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
        if (condition.exists(ZonelessFilters::hasMalformedText)) {
            return Optional.empty();
        }
        return OptionConverters.toJava(SQLConf.withExistingConf(
                JAVA_TIME, () -> DataSourceStrategy$.MODULE$.translateFilter(condition, true)));
    }

    /** A filter holds a Java string, which would have other characters in place of the bytes that are not UTF-8. */
    private static boolean hasMalformedText(Expression part) {
        return part instanceof Literal literal && isMalformedText(literal.value())
                || part instanceof InSet list && list.hset().exists(ZonelessFilters::isMalformedText);
    }

    private static boolean isMalformedText(Object value) {
        return value instanceof UTF8String text && !text.isValid();
    }
}
