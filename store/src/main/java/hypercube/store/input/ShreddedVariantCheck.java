package hypercube.store.input;

import hypercube.store.table.VariantBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.Converter;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.io.api.RecordMaterializer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * Checks the encoded parts of a Parquet file's shredded variants. Spark rebuilds a variant from them unchecked, and what
 * it builds is well formed whatever they were. The typed parts need no check, and are not read.
 */
final class ShreddedVariantCheck extends RecordMaterializer<Boolean> {
    private static final String METADATA = "metadata";
    private static final String VALUE = "value";

    private final GroupConverter root;
    private boolean isSound = true;

    // Of the variant that is being read.
    private final List<byte[]> values = new ArrayList<>();
    private Binary metadata;

    private ShreddedVariantCheck(MessageType encoded) {
        root = new PartReader(encoded, false);
    }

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
                var rows = columns.getRecordReader(rowGroup, new ShreddedVariantCheck(encoded));
                for (long row = 0; row < rowGroup.getRowCount(); row++) {
                    if (!rows.read()) {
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

    @Override
    public GroupConverter getRootConverter() {
        return root;
    }

    @Override
    public Boolean getCurrentRecord() {
        return isSound;
    }

    /** Collects a group's encoded parts, and checks them at the end of their variant. */
    private final class PartReader extends GroupConverter {
        private final boolean isVariant;
        private final Converter[] fields;

        PartReader(GroupType group, boolean isInVariant) {
            isVariant = !isInVariant && hasBytes(group, METADATA);
            fields = group.getFields().stream()
                    .map(field -> field.isPrimitive()
                            ? readerOfBytes(isVariant && isBytes(field, METADATA))
                            : new PartReader(field.asGroupType(), isInVariant || isVariant))
                    .toArray(Converter[]::new);
        }

        @Override
        public Converter getConverter(int field) {
            return fields[field];
        }

        @Override
        public void start() {
            if (isVariant) {
                metadata = Binary.EMPTY;
                values.clear();
            }
        }

        @Override
        public void end() {
            if (isVariant && !values.isEmpty()) {
                isSound &= VariantBytes.areWellFormed(metadata.getBytes(), values);
            }
        }
    }

    private Converter readerOfBytes(boolean isMetadata) {
        return new PrimitiveConverter() {
            @Override
            public void addBinary(Binary bytes) {
                if (isMetadata) {
                    metadata = bytes;
                } else {
                    values.add(bytes.getBytes());
                }
            }
        };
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
