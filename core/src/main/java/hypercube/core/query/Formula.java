package hypercube.core.query;

import java.io.Serializable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** How a measure is computed from the words of one row, in doubles. */
public sealed interface Formula extends Serializable {

    /** The least and the greatest of some values. If one of them is NaN, so is the magnitude. */
    record Extent(double least, double greatest) implements Serializable {
        public double magnitude() {
            return Math.max(Math.abs(least), Math.abs(greatest));
        }

        /** Of these values and the other's. */
        public Extent and(Extent other) {
            return new Extent(Math.min(least, other.least), Math.max(greatest, other.greatest));
        }
    }

    /** The columns that it reads. */
    Stream<Read> reads();

    /** Its extent, given those of the columns. */
    Extent extent(Function<Read, Extent> columns);

    /** @param floating whether the column's words are the bits of doubles, and not integers */
    record Read(int column, boolean floating) implements Formula {
        @Override
        public Stream<Read> reads() {
            return Stream.of(this);
        }

        @Override
        public Extent extent(Function<Read, Extent> columns) {
            return columns.apply(this);
        }
    }

    /**
     * A hash of some columns, which is never null. Two rows that agree in those, or are both null there, have the same.
     * A bound between two digests stands for their equality, and comes with its reverse.
     *
     * @param copy the only copy of its table in which a reduction tests it
     */
    record Digest(List<Integer> wordColumns, List<Integer> stringColumns, int copy) implements Formula {
        /** So many fit a double exactly. */
        public static final int BITS = 52;

        @Override
        public Stream<Read> reads() {
            return Stream.concat(wordColumns.stream(), stringColumns.stream()).map(column -> new Read(column, false));
        }

        @Override
        public Extent extent(Function<Read, Extent> columns) {
            return new Extent(0, 1L << BITS);
        }
    }

    record Multiple(double coefficient, Formula term) implements Serializable {}

    /** It is null if any of its terms is. */
    record Sum(List<Multiple> multiples, double constant) implements Formula {
        @Override
        public Stream<Read> reads() {
            return multiples.stream().flatMap(multiple -> multiple.term.reads());
        }

        @Override
        public Extent extent(Function<Read, Extent> columns) {
            double least = constant;
            double greatest = constant;
            for (Multiple multiple : multiples) {
                Extent term = multiple.term.extent(columns);
                least += Math.min(multiple.coefficient * term.least, multiple.coefficient * term.greatest);
                greatest += Math.max(multiple.coefficient * term.least, multiple.coefficient * term.greatest);
            }
            return new Extent(least, greatest);
        }
    }

    enum Pick {
        FIRST,
        LEAST,
        GREATEST
    }

    /** One of those options that are not null, as SQL's coalesce, least and greatest pick it. */
    record Choice(Pick pick, List<Formula> options) implements Formula {
        @Override
        public Stream<Read> reads() {
            return options.stream().flatMap(Formula::reads);
        }

        @Override
        public Extent extent(Function<Read, Extent> columns) {
            return options.stream()
                    .map(option -> option.extent(columns))
                    .reduce(Extent::and)
                    .orElseThrow();
        }
    }
}
