package hypercube.gateway.result;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.lang3.EnumUtils;
import org.apache.spark.sql.SparkSession;

/** The kind of file that a result is written as. */
public enum ResultFormat {
    PARQUET,
    CSV;

    /** The session's setting that chooses one. */
    public static final String SETTING = "spark.hypercube.resultFormat";

    /** The field of a result's report that tells which it has. */
    public static final String FIELD = "format";

    public static ResultFormat of(String name) {
        return Optional.ofNullable(EnumUtils.getEnumIgnoreCase(ResultFormat.class, name))
                .orElseThrow(() -> new CodedException(
                        ErrorCode.BAD_OPTION, "%s must be parquet or csv, not '%s'.".formatted(SETTING, name)));
    }

    public static ResultFormat of(SparkSession session) {
        return of(session.conf().get(SETTING, PARQUET.extension()));
    }

    /** A report without the field is of Parquet files. */
    public static ResultFormat in(JsonNode report) {
        return of(report.path(FIELD).asText(PARQUET.extension()));
    }

    public String extension() {
        return name().toLowerCase(Locale.ROOT);
    }
}
