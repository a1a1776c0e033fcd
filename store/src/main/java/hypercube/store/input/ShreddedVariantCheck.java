package hypercube.store.input;

import hypercube.store.table.VariantBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * Checks the encoded parts of a Parquet file's shredded variants. Spark rebuilds a variant from them unchecked, and what
 * it builds is well formed whatever they were. The typed parts need no check, and are not read.
 */
final class ShreddedVariantCheck {
    private static final String METADATA = "metadata";
    private static final String VALUE = "value";

    private ShreddedVariantCheck() {}

    /** Reads the rest of the reader's row groups. */
    static boolean passes(ParquetFileReader reader) throws IOException {
        MessageType stored = reader.getFileMetaData().getSchema();
        var encoded = new MessageType(stored.getName(), encodedFieldsOf(stored, false));
        if (encoded.getFieldCount() == 0) {
            return true;
        }
        reader.setRequestedSchema(encoded);
        var columns = new ColumnIOFactory(reader.getFileMetaData().getCreatedBy()).getColumnIO(encoded, stored);
        while (true) {
            try (PageReadStore rowGroup = reader.readNextRowGroup()) {
                if (rowGroup == null) {
                    return true;
                }
                var rows = columns.getRecordReader(rowGroup, new GroupRecordConverter(encoded));
                for (long row = 0; row < rowGroup.getRowCount(); row++) {
                    if (!isSound(rows.read())) {
                        return false;
                    }
                }
            }
        }
    }

    private static List<Type> encodedFieldsOf(GroupType group, boolean isInVariant) {
        return group.getFields().stream()
                .flatMap(field -> encodedPartOf(field, isInVariant).stream())
                .toList();
    }

    private static Optional<Type> encodedPartOf(Type field, boolean isInVariant) {
        if (field.isPrimitive()) {
            return Optional.of(field).filter(leaf -> isInVariant && (isBytes(leaf, METADATA) || isBytes(leaf, VALUE)));
        }
        GroupType group = field.asGroupType();
        boolean isShredded = hasBytes(group, METADATA) && group.containsField("typed_value");
        List<Type> encoded = encodedFieldsOf(group, isInVariant || isShredded);
        return encoded.isEmpty() ? Optional.empty() : Optional.of(group.withNewFields(encoded));
    }

    private static boolean isSound(Group group) {
        return hasBytes(group.getType(), METADATA)
                ? bytesOf(group, METADATA).allMatch(metadata -> VariantBytes.areWellFormed(metadata, valuesIn(group)))
                : groupsIn(group).allMatch(ShreddedVariantCheck::isSound);
    }

    private static List<byte[]> valuesIn(Group group) {
        List<byte[]> values = new ArrayList<>(bytesOf(group, VALUE).toList());
        groupsIn(group).forEach(part -> values.addAll(valuesIn(part)));
        return values;
    }

    private static Stream<byte[]> bytesOf(Group group, String name) {
        int count = hasBytes(group.getType(), name) ? group.getFieldRepetitionCount(name) : 0;
        return IntStream.range(0, count)
                .mapToObj(at -> group.getBinary(name, at).getBytes());
    }

    private static Stream<Group> groupsIn(Group group) {
        return IntStream.range(0, group.getType().getFieldCount())
                .filter(field -> !group.getType().getType(field).isPrimitive())
                .boxed()
                .flatMap(field -> IntStream.range(0, group.getFieldRepetitionCount(field))
                        .mapToObj(at -> group.getGroup(field, at)));
    }

    private static boolean hasBytes(GroupType group, String name) {
        return group.containsField(name) && isBytes(group.getType(name), name);
    }

    private static boolean isBytes(Type field, String name) {
        return field.getName().equals(name)
                && field.isPrimitive()
                && field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
    }
}
