package hypercube.core.vector.expression;

import hypercube.core.vector.VectorExpression;
import java.time.LocalDate;
import java.time.temporal.TemporalField;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Functions of dates, which are days from 1970 in the proleptic Gregorian calendar. */
public final class DateKernels {
    private static final int REMEMBERED_DAYS = 4096;

    private DateKernels() {}

    public static VectorExpression field(VectorExpression date, TemporalField field) {
        return oncePerDay(date, day -> day.getLong(field));
    }

    /** The first day of the week, month, quarter or year in which this field counts days. */
    public static VectorExpression firstDay(VectorExpression date, TemporalField dayOfPeriod) {
        return oncePerDay(date, day -> day.with(dayOfPeriod, 1).toEpochDay());
    }

    public static VectorExpression lastDayOfMonth(VectorExpression date) {
        return oncePerDay(date, day -> day.withDayOfMonth(day.lengthOfMonth()).toEpochDay());
    }

    /** A day that the month lacks becomes its last. */
    public static VectorExpression addMonths(VectorExpression date, VectorExpression months) {
        return ordinary(Loops.mapped(
                date,
                months,
                (day, count) -> LocalDate.ofEpochDay(day).plusMonths(count).toEpochDay()));
    }

    /** Declines the dates that {@link TimestampKernels} would. */
    static VectorExpression ordinary(VectorExpression date) {
        long farthest = TimestampKernels.FARTHEST / ZoneClock.DAY;
        return IntegerKernels.within(date, -farthest, farthest);
    }

    /** A slot holds a day above its result. The slots start with a day that is not ordinary. */
    private static VectorExpression oncePerDay(VectorExpression date, ToLongFunction<LocalDate> function) {
        long[] slots = new long[REMEMBERED_DAYS];
        Arrays.fill(slots, Long.MIN_VALUE);
        return Loops.unary(ordinary(date), (days, results) -> {
            for (int row = 0; row < results.length; row++) {
                long day = days[row];
                int slot = (int) day & REMEMBERED_DAYS - 1;
                if (slots[slot] >> Integer.SIZE != day) {
                    slots[slot] = day << Integer.SIZE | function.applyAsLong(LocalDate.ofEpochDay(day)) & 0xFFFFFFFFL;
                }
                results[row] = (int) slots[slot];
            }
        });
    }
}
