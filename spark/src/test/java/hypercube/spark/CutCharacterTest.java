package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.runtime.codegen.ExactSubstring;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CutCharacterTest {
    @Test
    void aPartOfAStringHasOnlyItsBytes() {
        assertEquals(
                List.of("1 | 2 | 2"),
                over("octet_length(substring(s, 2, 1)), octet_length(left(s, 5)), octet_length(lpad(s, 2, 'x'))"));
        assertEquals(
                List.of("F0 | 61F0 | 61F078 | 78F0 | 61F078"),
                over("hex(right(s, 1)), hex(rpad(s, 2)), hex(rpad(s, 3, 'x')), hex(overlay(s, 'x', 1)),"
                        + " hex(overlay(s, 'x', 3))"));
    }

    @Test
    void aCutCharacterIsReadAsTheReplacementCharacter() {
        assertEquals(List.of("65533 | 0"), over("ascii(right(s, 1)), levenshtein('a' || string(X'EFBFBD'), s)"));
    }

    @Test
    void aPartIsSparksPartOfTheCompletedStringWithoutTheAddedBytes() {
        for (String hex : List.of("c3", "61e2", "61e282", "c3a961f0", "f09f98", "e2f06161", "61c3a9", "")) {
            byte[] bytes = HexFormat.of().parseHex(hex);
            // Spark reads on into these zeros.
            var cut = UTF8String.fromBytes(Arrays.copyOf(bytes, bytes.length + 3), 0, bytes.length);
            for (int position = -6; position <= 6; position++) {
                for (int count : new int[] {Integer.MIN_VALUE, -1, 0, 1, 2, 3, 4, 9, Integer.MAX_VALUE}) {
                    assertEquals(
                            hex(cut.substringSQL(position, count)).replaceAll("(00)+$", ""),
                            hex(ExactSubstring.of(cut, position, count)),
                            hex + " at " + position + " for " + count);
                }
            }
        }
    }

    private static String hex(UTF8String text) {
        return HexFormat.of().formatHex(text.getBytes());
    }

    private static List<String> over(String columns) {
        var query = "SELECT " + columns + " FROM (SELECT string(unhex(concat('6', id, 'F0'))) AS s FROM range(1, 2))";
        return Answer.of(LocalSpark.session().sql(query)).rows();
    }
}
