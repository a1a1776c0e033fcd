package hypercube.core.layout;

import hypercube.core.query.Formula;
import hypercube.core.query.Formula.Extent;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How far each of a table's columns lies beyond its order column in the same row: that a payment arrives between no time
 * and an hour after it was sent. No query says so, and yet it connects the bounds on one column with those on the other.
 *
 * @param orderColumn -1 if the table has none
 * @param lags by column, the extent of its word less that of the order column, in doubles
 */
public record OrderLags(int orderColumn, List<Extent> lags) implements Serializable {
    /** Of a table without an order column, or of no shards. */
    public static final OrderLags NONE = new OrderLags(-1, List.of());

    static final Extent UNKNOWN = new Extent(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    static OrderLags of(ColumnarRows rows, int orderColumn) {
        return orderColumn < 0
                ? NONE
                : new OrderLags(
                        orderColumn,
                        Stream.of(rows.columns())
                                .map(column -> lag(column, rows.columns()[orderColumn], rows.size()))
                                .toList());
    }

    /** Of these rows and the other's, which are of the same table. */
    OrderLags and(OrderLags other) {
        if (orderColumn < 0 || other.orderColumn < 0) {
            return orderColumn < 0 ? other : this;
        }
        var both = IntStream.range(0, lags.size())
                .mapToObj(column -> lags.get(column).and(other.lags.get(column)));
        return new OrderLags(orderColumn, both.toList());
    }

    /** If it is finite, then the order column is not null in any row in which the formula is not. */
    public Extent of(Formula formula) {
        if (formula instanceof Formula.Choice choice) {
            return choice.options().stream().map(this::of).reduce(Extent::and).orElseThrow();
        } else if (formula instanceof Formula.Sum sum && sum.multiples().size() == 1) {
            Formula.Multiple only = sum.multiples().get(0);
            Extent lag = only.coefficient() == 1 ? of(only.term()) : UNKNOWN;
            return new Extent(lag.least() + sum.constant(), lag.greatest() + sum.constant());
        }
        return formula instanceof Formula.Read read
                        && !read.floating()
                        && orderColumn >= 0
                        && read.column() < lags.size()
                ? lags.get(read.column())
                : UNKNOWN;
    }

    static Extent lag(WordColumn column, WordColumn order, int rows) {
        if (column.heap() != null) {
            return UNKNOWN;
        }
        long[] words = column.words();
        long[] orderWords = order.words();
        boolean[] nulls = column.nulls();
        boolean[] orderNulls = order.nulls();
        double least = Double.POSITIVE_INFINITY;
        double greatest = Double.NEGATIVE_INFINITY;
        for (int row = 0; row < rows; row++) {
            if (nulls == null || !nulls[row]) {
                if (orderNulls != null && orderNulls[row]) {
                    return UNKNOWN;
                }
                double lag = (double) words[row] - (double) orderWords[row];
                least = lag < least ? lag : least;
                greatest = lag > greatest ? lag : greatest;
            }
        }
        return new Extent(least, greatest);
    }
}
