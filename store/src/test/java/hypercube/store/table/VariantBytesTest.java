package hypercube.store.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.spark.types.variant.Variant;
import org.apache.spark.types.variant.VariantBuilder;
import org.apache.spark.unsafe.types.VariantVal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VariantBytesTest {
    @ParameterizedTest
    @CsvSource({
        "no metadata, 0c07, ''",
        "no value, '', 010000",
        "a huge count, 1ffeffff3f00000000000000000000000000000000, 010000",
        "shared bytes, 03020000020c07, 010000",
        "an item beyond its array, 030100010c07, 010000",
        "a huge string, 40ffffff7f6162, 010000",
        "a cut string, fd6162, 010000",
        "an unknown type, fc, 010000",
        "a huge scale, 20ff05000000, 010000",
        "an unknown key, 02010900020c01, 0101000161",
        "a cut key, 02010000020c01, 0101000961",
        "one key twice, 020200010001020000, 01020001026161"
    })
    void malformedBytesAreFound(String fault, String value, String metadata) {
        HexFormat hex = HexFormat.of();
        assertFalse(VariantBytes.areWellFormed(new VariantVal(hex.parseHex(value), hex.parseHex(metadata))), fault);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "[]",
                "{}",
                "\"\"",
                "{\"\": 1}",
                "{\"b\": [1.50, 1e9, {\"b\": true}], \"a\": 1, \"a\": \"x\"}"
            })
    void whatSparkBuildsIsWellFormed(String json) throws IOException {
        assertTrue(VariantBytes.areWellFormed(parsed(json)));
    }

    @Test
    void theKeysOfALargeObjectMustBeInOrder() throws IOException {
        VariantVal large = parsed(
                IntStream.range(0, 40).mapToObj("\"k%d\": 1"::formatted).collect(Collectors.joining(",", "{", "}")));
        assertTrue(VariantBytes.areWellFormed(large));
        ArrayUtils.swap(large.getValue(), 2, 30);
        assertFalse(VariantBytes.areWellFormed(large));
    }

    @Test
    void sparkCanReadTheDeepestValueThatPasses() throws IOException {
        VariantVal deepest = parsed("7");
        for (int level = 0; level < VariantBytes.MOST_LEVELS; level++) {
            deepest = inAnArray(deepest);
        }
        assertTrue(VariantBytes.areWellFormed(deepest));
        assertEquals(
                2 * VariantBytes.MOST_LEVELS + 1, deepest.toJson(ZoneOffset.UTC).length());
        assertFalse(VariantBytes.areWellFormed(inAnArray(deepest)));
    }

    private static VariantVal inAnArray(VariantVal item) {
        int bytes = item.getValue().length;
        byte[] header = {7, 1, 0, 0, (byte) bytes, (byte) (bytes >> 8)};
        return new VariantVal(ArrayUtils.addAll(header, item.getValue()), item.getMetadata());
    }

    private static VariantVal parsed(String json) throws IOException {
        Variant variant = VariantBuilder.parseJson(json, true);
        return new VariantVal(variant.getValue(), variant.getMetadata());
    }
}
