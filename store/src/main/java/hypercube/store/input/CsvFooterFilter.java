package hypercube.store.input;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import hypercube.core.error.CodedException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * Passes on the rows of a piece of a CSV file, without what a spreadsheet puts below them: empty rows, and a total that is
 * the sum of the rows above. If the user gives the footer's length, just that many rows are left out instead.
 */
final class CsvFooterFilter extends AbstractIterator<CsvLine> {
    private static final Pattern LABEL = Pattern.compile("(?i)(?:(?:grand |sub-?)?totals?|summe|sum|gesamt):?");
    private static final int MOST_EMPTY_ROWS = 1 << 20;

    private final CsvFile file;
    private final PeekingIterator<CsvLine> lines;
    private final boolean endsFile;
    private final Supplier<Stream<CsvLine>> wholeFile;
    private final Consumer<String> notes;
    private final Optional<Integer> footerRows;
    private final List<CsvNumberNotation> notations;
    private final Matcher label = LABEL.matcher("");
    private final Deque<CsvLine> held = new ArrayDeque<>();

    /** @param wholeFile reads all rows of the file again, to check a total */
    CsvFooterFilter(
            CsvFile file,
            Iterator<CsvLine> lines,
            boolean endsFile,
            Supplier<Stream<CsvLine>> wholeFile,
            Consumer<String> notes) {
        this.file = file;
        this.lines = Iterators.peekingIterator(lines);
        this.endsFile = endsFile;
        this.wholeFile = wholeFile;
        this.notes = notes;
        this.footerRows = file.options().footerRows();
        this.notations = CsvNumberNotation.allowedBy(file.options()).toList();
    }

    @Override
    protected CsvLine computeNext() {
        return footerRows.isPresent() ? nextAbove(endsFile ? footerRows.get() : 0) : nextAboveTotal();
    }

    private CsvLine nextAbove(int footer) {
        while (held.size() <= footer && lines.hasNext()) {
            held.add(lines.next());
        }
        return held.size() > footer ? held.remove() : leaveOut("the footer");
    }

    private CsvLine nextAboveTotal() {
        if (!held.isEmpty()) {
            return held.remove();
        } else if (!lines.hasNext()) {
            return endOfData();
        }
        CsvLine line = lines.next();
        if (line.width() == 1 || !mayBeFooter(line)) {
            if (endsFile
                    && !lines.hasNext()
                    && beginsWithLabel(line)
                    && sums(line).equals(Set.of(true))) {
                throw doubtful(line, "Leave it out with --footer 1");
            }
            return line;
        }
        holdWithEmptyRowsBelow(line);
        if (isEmpty(line) && lines.hasNext() && mayBeFooter(lines.peek())) {
            line = lines.next();
            holdWithEmptyRowsBelow(line);
        }
        boolean last = endsFile && !lines.hasNext();
        if (isEmpty(line) ? last : isTotal(line, last)) {
            return leaveOut(isEmpty(line) ? "the empty rows" : "the total");
        } else if (held.stream().anyMatch(CsvFooterFilter::isEmpty)) {
            notes.accept(file.name() + ": rows of empty fields between the others were loaded as rows of NULLs.");
        }
        return held.remove();
    }

    private void holdWithEmptyRowsBelow(CsvLine line) {
        held.add(line);
        String[] empty = new String[line.width()];
        while (held.size() < MOST_EMPTY_ROWS && lines.hasNext() && isEmpty(lines.peek())) {
            held.add(new CsvLine(lines.next().number(), empty));
        }
    }

    private CsvLine leaveOut(String what) {
        if (!held.isEmpty()) {
            notes.accept("%s: left out %s, from line %d on. --footer 0 keeps every row."
                    .formatted(file.name(), what, held.element().number()));
        }
        return endOfData();
    }

    private static boolean isEmpty(CsvLine line) {
        return Stream.of(line.fields()).allMatch(Objects::isNull);
    }

    /** Whether it holds nothing but numbers, after a total's label or an empty field. */
    private boolean mayBeFooter(CsvLine line) {
        String first = line.stripped(0);
        return (first.isEmpty() || label.reset(first).matches())
                && line.filled().stream()
                        .skip(isLabelled(line) ? 1 : 0)
                        .allMatch(text -> notations.stream().anyMatch(notation -> notation.plain(text) != null));
    }

    private boolean isLabelled(CsvLine line) {
        return !line.isBlank() && label.reset(line.filled().get(0)).matches();
    }

    /** A total has both a label and the right sum. A full row with only the label is data: there is a firm called Total. */
    private boolean isTotal(CsvLine line, boolean last) {
        Set<Boolean> sums = last ? sums(line) : Set.of();
        boolean addsUp = sums.contains(true);
        boolean full = line.filled().size() == line.width();
        if (addsUp && isLabelled(line) && !(full && sums.contains(false))) {
            return true;
        } else if (addsUp || (isLabelled(line) && !full)) {
            throw doubtful(line, last ? "Leave it out with --footer " + held.size() : "Remove it");
        }
        return false;
    }

    private CodedException doubtful(CsvLine line, String advice) {
        return file.malformed(
                line.number(),
                "this may be a total rather than a row. %s, or give --footer 0 to load it".formatted(advice));
    }

    private boolean beginsWithLabel(CsvLine line) {
        return !line.isBlank()
                && label.reset(line.filled().get(0)).lookingAt()
                && !StringUtils.isAlpha(StringUtils.mid(line.filled().get(0), label.end(), 1));
    }

    /** For each of the line's numbers, whether it is the sum of its column. */
    private Set<Boolean> sums(CsvLine line) {
        return IntStream.range(0, line.width())
                .filter(column -> notations.stream()
                        .anyMatch(notation -> number(line, column, notation)
                                .filter(number -> number.signum() != 0)
                                .isPresent()))
                .mapToObj(column -> notations.stream().anyMatch(notation -> addsUp(line, column, notation)))
                .collect(Collectors.toSet());
    }

    /** Without a label, a number that merely repeats one above it is no sign of a total. */
    private boolean addsUp(CsvLine total, int column, CsvNumberNotation notation) {
        Optional<BigDecimal> claimed = number(total, column, notation);
        if (claimed.isEmpty() || claimed.get().signum() == 0) {
            return false;
        }
        boolean labelled = isLabelled(total);
        BigDecimal sum = wholeFile
                .get()
                .filter(line -> line.number() < total.number())
                .flatMap(line -> number(line, column, notation).stream())
                .filter(number -> labelled || number.compareTo(claimed.get()) != 0)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return sum.setScale(claimed.get().scale(), RoundingMode.HALF_UP).equals(claimed.get());
    }

    private static Optional<BigDecimal> number(CsvLine line, int column, CsvNumberNotation notation) {
        return Optional.ofNullable(notation.plain(line.stripped(column)))
                .filter(NumberUtils::isParsable)
                .map(BigDecimal::new);
    }
}
