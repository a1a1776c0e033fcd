package hypercube.store.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.column.values.factory.DefaultV2ValuesWriterFactory;
import org.apache.parquet.column.values.factory.ValuesWriterFactory;
import org.apache.parquet.column.values.fallback.FallbackValuesWriter;
import org.apache.parquet.column.values.plain.FixedLenByteArrayPlainValuesWriter;
import org.apache.parquet.column.values.plain.PlainValuesWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Writes the same bytes as Parquet's own dictionary writers, in a time that no choice of values can make quadratic.
 * Parquet's probe linearly under a fixed hash. This one uses Java's {@link HashMap}, which keeps colliding keys in a
 * balanced tree as long as they are comparable.
 */
final class CollisionProofDictionary extends DictionaryValuesWriter {
    /** Makes Parquet's usual writers, with this dictionary wherever they would have their own. */
    static final class Factory implements ValuesWriterFactory {
        private ParquetProperties properties;
        private ValuesWriterFactory usual;

        @Override
        public void initialize(ParquetProperties properties) {
            this.properties = properties;
            usual = properties.getWriterVersion() == ParquetProperties.WriterVersion.PARQUET_1_0
                    ? new DefaultV1ValuesWriterFactory()
                    : new DefaultV2ValuesWriterFactory();
            usual.initialize(properties);
        }

        @Override
        public ValuesWriter newValuesWriter(ColumnDescriptor column) {
            ValuesWriter writer = usual.newValuesWriter(column);
            if (writer instanceof FallbackValuesWriter<?, ?> both) {
                var dictionary = new CollisionProofDictionary(
                        column.getPrimitiveType().getPrimitiveTypeName(), properties, both.initialWriter.getEncoding());
                return FallbackValuesWriter.of(dictionary, both.fallBackWriter);
            }
            return writer;
        }
    }

    /** HashMap builds its trees only for a class that is itself declared comparable, and Binary's subclasses are not. */
    private record Bytes(Binary value) implements Comparable<Bytes> {
        @Override
        public int compareTo(Bytes other) {
            return Binary.lexicographicCompare(value, other.value);
        }
    }

    private final PrimitiveTypeName type;
    private final Map<Object, Integer> ids = new HashMap<>();
    private final List<Object> values = new ArrayList<>();

    private CollisionProofDictionary(PrimitiveTypeName type, ParquetProperties properties, Encoding dataEncoding) {
        super(
                properties.getDictionaryPageSizeThreshold(),
                dataEncoding,
                dataEncoding == Encoding.RLE_DICTIONARY ? Encoding.PLAIN : dataEncoding,
                properties.getAllocator());
        this.type = type;
    }

    @Override
    public void writeInteger(int value) {
        encode(value, Integer.BYTES);
    }

    @Override
    public void writeLong(long value) {
        encode(value, Long.BYTES);
    }

    @Override
    public void writeFloat(float value) {
        encode(value, Float.BYTES);
    }

    @Override
    public void writeDouble(double value) {
        encode(value, Double.BYTES);
    }

    @Override
    public void writeBytes(Binary value) {
        encode(new Bytes(value), value.length() + (hasFixedLength() ? 0 : Integer.BYTES));
    }

    @Override
    public DictionaryPage toDictPageAndClose() {
        if (lastUsedDictionarySize == 0) {
            return null;
        }
        ValuesWriter page = hasFixedLength()
                ? new FixedLenByteArrayPlainValuesWriter(
                        ((Bytes) values.get(0)).value.length(),
                        lastUsedDictionaryByteSize,
                        maxDictionaryByteSize,
                        allocator)
                : new PlainValuesWriter(lastUsedDictionaryByteSize, maxDictionaryByteSize, allocator);
        values.subList(0, lastUsedDictionarySize).forEach(value -> write(value, page));
        return dictPage(page);
    }

    @Override
    protected void fallBackDictionaryEncodedData(ValuesWriter writer) {
        for (var encoded = encodedValues.iterator(); encoded.hasNext(); ) {
            write(values.get(encoded.next()), writer);
        }
    }

    @Override
    protected void clearDictionaryContent() {
        ids.clear();
        values.clear();
    }

    @Override
    protected int getDictionarySize() {
        return values.size();
    }

    private void encode(Object value, int bytes) {
        Integer id = ids.get(value);
        if (id == null) {
            // The caller may reuse the array behind a Binary.
            Object kept = value instanceof Bytes borrowed ? new Bytes(borrowed.value.copy()) : value;
            id = values.size();
            ids.put(kept, id);
            values.add(kept);
            dictionaryByteSize += bytes;
        }
        encodedValues.add(id);
    }

    private void write(Object value, ValuesWriter writer) {
        switch (type) {
            case INT32 -> writer.writeInteger((Integer) value);
            case INT64 -> writer.writeLong((Long) value);
            case FLOAT -> writer.writeFloat((Float) value);
            case DOUBLE -> writer.writeDouble((Double) value);
            default -> writer.writeBytes(((Bytes) value).value);
        }
    }

    private boolean hasFixedLength() {
        return type == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY || type == PrimitiveTypeName.INT96;
    }
}
