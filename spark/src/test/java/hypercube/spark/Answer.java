package hypercube.spark;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Struct;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import scala.jdk.javaapi.CollectionConverters;

/** A result as lines of text, spelled the same whether Spark or DuckDB gave it. */
public record Answer(List<String> rows) {
    public static Answer of(Dataset<Row> query) {
        return of(query.collectAsList());
    }

    public static Answer of(List<Row> rows) {
        return new Answer(rows.stream().map(row -> line(values(row))).toList());
    }

    static Answer of(ResultSet results) throws SQLException {
        var rows = new ArrayList<String>();
        var values = new Object[results.getMetaData().getColumnCount()];
        while (results.next()) {
            for (int column = 0; column < values.length; column++) {
                values[column] = results.getObject(column + 1);
            }
            rows.add(line(Arrays.stream(values)));
        }
        return new Answer(rows);
    }

    /** Equal for equal multisets. */
    public Answer sorted() {
        return new Answer(rows.stream().sorted().toList());
    }

    /** The rows that this multiset has more often than the other. */
    public List<String> minus(Answer other) {
        var unmatched = new HashMap<String, Integer>();
        other.rows.forEach(row -> unmatched.merge(row, 1, Integer::sum));
        return rows.stream()
                .filter(row -> unmatched.merge(row, -1, Integer::sum) < 0)
                .toList();
    }

    /** How this answer departs from the expected one, briefly. */
    public String against(Answer expected) {
        return "%d rows where %d were expected; missing %s; extra %s"
                .formatted(rows.size(), expected.rows.size(), few(expected.minus(this)), few(minus(expected)));
    }

    private static List<String> few(List<String> rows) {
        return rows.stream().limit(5).toList();
    }

    private static Stream<Object> values(Row row) {
        return IntStream.range(0, row.size()).mapToObj(row::get);
    }

    private static String line(Stream<?> values) {
        return values.map(Answer::text).collect(joining(" | "));
    }

    private static String nested(Stream<?> values) {
        return values.map(Answer::text).collect(joining(", ", "[", "]"));
    }

    private static String text(Object value) {
        if (value == null) return "NULL";
        if (value instanceof BigDecimal number)
            return number.stripTrailingZeros().toPlainString();
        if (value instanceof byte[] bytes) return "0x" + HexFormat.of().formatHex(bytes);
        if (value instanceof Instant time) return text(LocalDateTime.ofInstant(time, ZoneOffset.UTC));
        if (value instanceof OffsetDateTime time) return text(time.toInstant());
        if (value instanceof Timestamp time) return text(time.toLocalDateTime());
        if (value instanceof Row struct) return nested(values(struct));
        if (value instanceof scala.collection.Seq<?> array) return nested(CollectionConverters.asJava(array).stream());
        try {
            if (value instanceof Blob blob) return text(blob.getBinaryStream().readAllBytes());
            if (value instanceof Struct struct) return nested(Arrays.stream(struct.getAttributes()));
            if (value instanceof Array array) return nested(Arrays.stream((Object[]) array.getArray()));
        } catch (SQLException | java.io.IOException e) {
            throw new IllegalStateException(e);
        }
        return value.toString();
    }
}
