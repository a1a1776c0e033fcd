package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NumericType;

/** The columns that {@code column=value} folders give to the files below them. */
final class FolderColumns {
    private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");
    private static final Pattern WHOLE = Pattern.compile("-?(0|[1-9][0-9]*)");
    private static final Pattern NUMBER =
            Pattern.compile(WHOLE + "(\\.[0-9]+([eE][-+]?[0-9]+)?|[eE][-+][0-9]+)?|NaN|-?Infinity");
    private static final Pattern MOMENT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d( \\d\\d:\\d\\d:\\d\\d(\\.\\d)?)?");
    private static final Pattern PADDED_DIGIT = Pattern.compile("0[0-9]");

    private FolderColumns() {}

    /** The name and the value of each, outermost first. A value may be null. */
    static List<String[]> of(FileListing listing, FileStatus file) {
        List<String[]> columns = new ArrayList<>();
        String[] names = listing.nameOf(file).split("/");
        for (int at = 0; at < names.length - 1; at++) {
            String[] parts = names[at].split("=", 2);
            if (parts.length == 2 && !parts[0].isEmpty()) {
                boolean isNull = parts[1].equals(ExternalCatalogUtils.DEFAULT_PARTITION_NAME());
                columns.add(new String[] {unescape(parts[0]), isNull ? null : unescape(parts[1])});
            }
        }
        return columns;
    }

    /** The texts other than NULL of each column, by its {@link InputSchema#key}, each with a file that has it. */
    static Map<String, Map<String, Path>> textsIn(List<FileListing> listings) {
        Map<String, Map<String, Path>> values = new HashMap<>();
        for (FileListing listing : listings) {
            for (FileStatus file : listing.files()) {
                for (String[] column : of(listing, file)) {
                    Map<String, Path> seen =
                            values.computeIfAbsent(InputSchema.key(column[0]), name -> new HashMap<>());
                    if (column[1] != null) {
                        seen.putIfAbsent(column[1], file.getPath());
                    }
                }
            }
        }
        return values;
    }

    /**
     * The type of a column of Parquet files. It is the one that Spark would choose, unless that would alter a value or make
     * two of them equal: then it is a decimal if all have the same places, or else a string.
     */
    static DataType parquetType(Set<String> texts) {
        return candidates(texts).stream()
                .filter(type -> keepsAll(type, texts))
                .findFirst()
                .orElse(DataTypes.StringType);
    }

    /**
     * The type of a column of CSV files. It is the one that fields with these texts would get, unless that would alter a
     * value or make two of them equal: then it is a string. Empty if they are dates in some other spelling than the plain one.
     */
    static Optional<DataType> csvType(Set<String> texts, CsvOptions options) {
        Set<String> filled = Sets.filter(texts, text -> !text.isEmpty());
        DataType type = typeOfFields(filled);
        List<CsvNotation> dates = List.copyOf(CsvDateNotation.allowedBy(options).toList());
        if (!(type instanceof NumericType)
                && !filled.isEmpty()
                && filled.stream()
                        .noneMatch(text -> CsvNotation.readings(dates, text).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(keepsAll(type, filled) ? type : DataTypes.StringType);
    }

    /** Refuses to append a folder that might be merged with another one. */
    static void requireKeptAsWritten(String name, DataType type, String text, Object file) {
        if (isRespelledBy(type, text)) {
            throw new CodedException(
                    ErrorCode.SCHEMA_MISMATCH,
                    ("The column %s is %s, which cannot hold '%s' as it is written in the path of %s. Give %s if it is"
                                    + " a number, or load the whole table again to keep it as text.")
                            .formatted(name, type.sql(), text, file, CsvCell.typeOption(name, type.sql())));
        }
    }

    private static DataType typeOfFields(Set<String> texts) {
        CsvTypeInference plain = new CsvTypeInference();
        texts.forEach(plain::add);
        return plain.type();
    }

    private static boolean keepsAll(DataType type, Set<String> texts) {
        return holdsApart(type, texts) && texts.stream().noneMatch(text -> isRespelledBy(type, text));
    }

    /** Whether the type writes this number with other places, so that another folder's name may give the same value. */
    private static boolean isRespelledBy(DataType type, String text) {
        int places = CsvValue.plainPlaces(text);
        if (places < 0 || !(type instanceof NumericType)) {
            return false;
        } else if (type instanceof DecimalType decimal) {
            return places != decimal.scale();
        }
        return type instanceof IntegralType ? places > 0 : places > 1 && text.endsWith("0");
    }

    static CodedException misfit(String name, DataType type, String value, Object file) {
        return new CodedException(
                ErrorCode.SCHEMA_MISMATCH,
                "The column %s is %s, which cannot hold exactly the value '%s' in the path of %s."
                        .formatted(name, type.sql(), value, file));
    }

    /** In a column of numbers, {@code month=01} is 1. Longer padding, as in {@code 0042}, marks an identifier and stays. */
    static String unpadded(String value, DataType type) {
        return type instanceof NumericType
                        && value != null
                        && PADDED_DIGIT.matcher(value).matches()
                ? value.substring(1)
                : value;
    }

    private static List<DataType> candidates(Set<String> texts) {
        if (texts.isEmpty()) {
            return List.of(DataTypes.NullType);
        } else if (texts.stream().allMatch(WHOLE.asMatchPredicate())) {
            int digits = texts.stream()
                    .mapToInt(text -> text.replace("-", "").length())
                    .max()
                    .orElseThrow();
            DataType decimal = DataTypes.createDecimalType(Math.min(digits, DecimalType.MAX_PRECISION()), 0);
            return List.of(DataTypes.IntegerType, DataTypes.LongType, decimal);
        } else if (texts.stream().allMatch(NUMBER.asMatchPredicate())) {
            return holdsApart(DataTypes.DoubleType, texts)
                    ? List.of(DataTypes.DoubleType, typeOfFields(texts))
                    : List.of();
        }
        return texts.stream().allMatch(MOMENT.asMatchPredicate())
                ? List.of(DataTypes.DateType, DataTypes.TimestampType)
                : List.of();
    }

    private static boolean holdsApart(DataType type, Set<String> texts) {
        Set<Object> values = new HashSet<>();
        texts.forEach(text -> values.add(CsvValue.parse(text, type)));
        return !values.contains(CsvValue.MISFIT) && values.size() == texts.size();
    }

    /** Spark escapes only ASCII, but pyarrow and DuckDB escape each byte of UTF-8. Other percent signs are plain text. */
    private static String unescape(String text) {
        return ESCAPES.matcher(text).replaceAll(escapes -> {
            byte[] bytes = HexFormat.of().parseHex(escapes.group().replace("%", ""));
            try {
                return Matcher.quoteReplacement(
                        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
            } catch (CharacterCodingException notText) {
                return escapes.group();
            }
        });
    }
}
