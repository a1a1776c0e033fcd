package hypercube.store.input;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/**
 * A piece of a CSV file, with the file's dialect and header: all that an executor needs to read it.
 *
 * @param startsPlain whether the file's first rows spell all their numbers and dates in the plain way
 */
record CsvTask(
        CsvFile.Piece piece,
        boolean endsFile,
        CsvDialect dialect,
        CsvHeader header,
        boolean startsPlain,
        List<String[]> folderColumns)
        implements Serializable {
    static List<CsvTask> of(CsvFile file, Configuration hadoop, Consumer<String> notes) {
        try {
            CsvSample sample = CsvSample.of(file, file.head(hadoop));
            if (sample.lines().isEmpty()) {
                // A bad quote empties a sample too, and reading the file says where it is.
                Iterators.size(
                        CsvReader.open(file.pieces(sample.dialect(), hadoop).get(0), sample.dialect(), hadoop));
                throw file.malformed(1, "the file is empty; it needs a header");
            }
            CsvHeader header = CsvHeader.of(sample, notes);
            CsvDialect dialect = header.width() > 1 ? sample.dialect() : oneColumnDialect(sample, notes);
            // Some writers keep a folder's column in the files too. The file's own values are then loaded.
            List<String> own = header.names().stream().map(InputSchema::key).toList();
            List<String[]> added = file.partition().stream()
                    .filter(column -> !own.contains(InputSchema.key(column[0])))
                    .toList();
            boolean plain = isPlain(sample);
            List<CsvFile.Piece> pieces = file.pieces(dialect, hadoop);
            return pieces.stream()
                    .map(piece ->
                            new CsvTask(piece, piece == pieces.get(pieces.size() - 1), dialect, header, plain, added))
                    .toList();
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file.path(), failure);
        }
    }

    CsvFile file() {
        return piece.file();
    }

    /** The file's columns, with the types that they have in the table, or else as strings. */
    InputSchema columns(Optional<InputSchema> table) {
        StructType schema = new StructType();
        for (String name : names()) {
            schema = schema.add(name, table.map(columns -> columns.typeOf(name)).orElse(DataTypes.StringType));
        }
        return new InputSchema(file().path(), schema);
    }

    /** The rows, each with its fields in the order of {@code columns}. */
    Iterator<CsvLine> lines(String[] columns, Configuration hadoop, Consumer<String> notes) {
        List<String> keys = names().stream().map(InputSchema::key).toList();
        int[] order = Arrays.stream(columns)
                .map(InputSchema::key)
                .mapToInt(keys::indexOf)
                .toArray();
        List<String> nulls = file().options().nulls();
        CsvFile.Piece upToHere = new CsvFile.Piece(file(), 0, piece.end(), 1);
        return Iterators.transform(
                new CsvFooterFilter(
                        file(),
                        records(piece, hadoop),
                        endsFile,
                        () -> Streams.stream(records(upToHere, hadoop)),
                        notes),
                line -> arranged(line, order, nulls));
    }

    /** The records below the header. A blank line is one only under one column. */
    private Iterator<CsvLine> records(CsvFile.Piece part, Configuration hadoop) {
        return Iterators.filter(
                CsvReader.open(part, dialect, hadoop),
                line -> line.number() > header.lastLine()
                        && (header.width() == 1 || line.width() > 1 || !line.isBlank()));
    }

    private List<String> names() {
        List<String> names = new ArrayList<>(header.names());
        folderColumns().forEach(column -> names.add(column[0]));
        return names;
    }

    private CsvLine arranged(CsvLine line, int[] order, List<String> nulls) {
        requireHeadersWidth(line);
        if (header.isRepeatedBy(line) && file().options().header().isEmpty()) {
            throw file().malformed(
                            line.number(),
                            "it repeats the header. Load files that were joined one by one, or give --header %d to load it as a row"
                                    .formatted(header.lastLine()));
        }
        int named = header.names().size();
        String[] fields = new String[order.length];
        for (int at = 0; at < fields.length; at++) {
            String field =
                    order[at] < named ? line.fields()[order[at]] : folderColumns.get(order[at] - named)[1];
            fields[at] = field != null && !nulls.isEmpty() && nulls.contains(field.strip()) ? null : field;
        }
        return new CsvLine(line.number(), fields);
    }

    private void requireHeadersWidth(CsvLine line) {
        if (line.width() != header.width()) {
            throw file().malformed(
                            line.number(),
                            ("the header has %d fields, and this has %d, when split at %s. It starts with '%s'. Quote a field that holds the delimiter,"
                                            + " or describe the file with --delimiter, --header or --footer")
                                    .formatted(
                                            header.width(),
                                            line.width(),
                                            dialect.shown(),
                                            StringUtils.abbreviate(line.stripped(0), 30)));
        }
        for (int at = header.names().size(); at < line.width(); at++) {
            if (!line.stripped(at).isEmpty()) {
                throw file().malformed(
                                line.number(),
                                "field %d has a value, but its column has no name. Name all columns with --columns"
                                        .formatted(at + 1));
            }
        }
    }

    private static CsvDialect oneColumnDialect(CsvSample sample, Consumer<String> notes) {
        CsvFile file = sample.file();
        char expected = file.options().delimiter().orElse(file.usualDelimiter());
        if (sample.dialect().delimiter() != expected) {
            notes.accept("%s: the header has one name, so %s was taken for part of the values."
                    .formatted(file.name(), sample.dialect().shown()));
        }
        return new CsvDialect(expected, false);
    }

    private static boolean isPlain(CsvSample sample) {
        List<CsvNotation> notations = CsvNotation.allowedBy(sample.file().options());
        return sample.lines().stream()
                .flatMap(line -> line.filled().stream())
                .filter(text -> CsvValue.kindOf(text) == CsvValue.Kind.OTHER)
                .allMatch(text -> CsvNotation.readings(notations, text).stream().allMatch(text::equals));
    }
}
