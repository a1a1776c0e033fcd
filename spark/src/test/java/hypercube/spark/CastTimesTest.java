package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A comparison with a constant goes by the value that a time is cast to, also where the clocks change. */
@Tag("slow")
class CastTimesTest {
    /** Every half hour of three days, as an instant, as a local time and as a date. */
    private static final String TIMES = """
            SELECT timestamp_seconds(unix_date(DATE '%1$s') * 86400L + id * 1800) AS instant,
                   timestampadd(MINUTE, id * 30, TIMESTAMP_NTZ '%1$s') AS clock, DATE '%1$s' + int(id / 48) AS day
            FROM range(144)""";

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            2;  Europe/Berlin;    2026-10-25; CAST(instant AS TIMESTAMP_NTZ) = TIMESTAMP_NTZ '2026-10-25 02:30'
            2;  Europe/Berlin;    2026-10-25; to_timestamp_ntz(instant) < TIMESTAMP_NTZ '2026-10-25 02:15'
            4;  Europe/Berlin;    2026-10-25; CAST(instant AS TIMESTAMP_NTZ) BETWEEN '2026-10-25 02:00' AND '2026-10-25 02:45'
            2;  Europe/Berlin;    2026-03-29; clock = TIMESTAMP '2026-03-29 03:30'
            6;  America/St_Johns; 2010-11-07; CAST(instant AS DATE) = DATE '2010-11-06'
            2;  Europe/Berlin;    2026-10-25; to_timestamp_ntz(instant) = TIMESTAMP_NTZ '2026-10-25 02:30'
            2;  Europe/Berlin;    2026-03-29; to_timestamp(clock) = TIMESTAMP '2026-03-29 03:30'
            2;  Europe/Berlin;    2026-03-29; to_timestamp_ltz(clock) = TIMESTAMP '2026-03-29 03:30'
            2;  Europe/Berlin;    2026-03-29; try_to_timestamp(clock) = TIMESTAMP '2026-03-29 03:30'
            6;  America/St_Johns; 2010-11-07; to_date(instant) = DATE '2010-11-06'
            6;  America/St_Johns; 2010-11-07; try_to_date(instant) = DATE '2010-11-06'
            6;  America/St_Johns; 2010-11-07; to_date(instant, 'yyyy-MM-dd') = DATE '2010-11-06'
            96; Pacific/Apia;     2011-12-29; to_timestamp(day) = TIMESTAMP '2011-12-31 00:00'
            96; Pacific/Apia;     2011-12-29; day = TIMESTAMP '2011-12-31 00:00'
            """)
    void aFilterFindsEveryRow(int rows, String zone, String firstDay, String condition) {
        var ours = LocalSpark.session();
        for (var session : List.of(ours, LocalSpark.mendedSession(ours))) {
            session.conf().set("spark.sql.session.timeZone", zone);
            var computed = session.sql(TIMES.formatted(firstDay));
            assertEquals(rows, computed.where(condition).count());
            assertEquals(rows, Snapshots.hold(computed, 1).where(condition).count(), "in a plan with no other cast");
        }
    }
}
