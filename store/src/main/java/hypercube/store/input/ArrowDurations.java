package hypercube.store.input;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Parquet has no type for a duration. pandas, Polars and pyarrow store a bare number, and note its unit in the footer. */
record ArrowDurations(List<Field> columns) {
    static ArrowDurations in(Map<String, String> footerNotes) {
        String note = footerNotes.get("ARROW:schema");
        if (note == null) {
            return new ArrowDurations(List.of());
        }
        try {
            ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(note));
            return new ArrowDurations(Schema.deserializeMessage(message).getFields());
        } catch (RuntimeException unreadable) {
            // A later Arrow may note a type that this one lacks. The file is sound without the note.
            return new ArrowDurations(List.of());
        }
    }

    /** The unit of the column, or of a duration inside it. */
    Optional<TimeUnit> unitIn(String name) {
        return columns.stream()
                .filter(column -> name.equals(column.getName()))
                .findFirst()
                .flatMap(ArrowDurations::unitIn);
    }

    private static Optional<TimeUnit> unitIn(Field field) {
        return field.getType() instanceof ArrowType.Duration duration
                ? Optional.of(duration.getUnit())
                : field.getChildren().stream()
                        .flatMap(child -> unitIn(child).stream())
                        .findFirst();
    }
}
