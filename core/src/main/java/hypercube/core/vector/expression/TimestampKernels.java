package hypercube.core.vector.expression;

import hypercube.core.vector.VectorExpression;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/**
 * Functions of instants and local times, both in microseconds from 1970. A local time is treated as an instant in UTC.
 * Values that are over 70,000 years away decline the batch, so nothing here can overflow.
 */
public final class TimestampKernels {
    static final long FARTHEST = 1L << 61;

    private TimestampKernels() {}

    public static VectorExpression toLocal(VectorExpression instant, ZoneId zone) {
        return isUtc(zone) ? ordinary(instant) : Loops.mapped(ordinary(instant), new ZoneClock(zone)::toLocal);
    }

    public static VectorExpression toInstant(VectorExpression local, ZoneId zone) {
        return isUtc(zone) ? ordinary(local) : Loops.mapped(ordinary(local), new ZoneClock(zone)::toInstant);
    }

    public static VectorExpression toDate(VectorExpression instant, ZoneId zone) {
        return Loops.unary(toLocal(instant, zone), (times, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = Math.floorDiv(times[row], ZoneClock.DAY);
            }
        });
    }

    public static VectorExpression startOfDay(VectorExpression date, ZoneId zone) {
        return isUtc(zone)
                ? IntegerKernels.multiply(DateKernels.ordinary(date), Constant.of(ZoneClock.DAY))
                : Loops.mapped(DateKernels.ordinary(date), new ZoneClock(zone)::startOfDay);
    }

    /** The hour, minute or second that the clocks show, which starts again from 0 after so many. */
    public static VectorExpression clockField(VectorExpression instant, ZoneId zone, ChronoUnit unit, int count) {
        int seconds = (int) unit.getDuration().toSeconds();
        return Loops.mapped(
                toLocal(instant, zone),
                local -> (int) (Math.floorMod(local, ZoneClock.DAY) / ZoneClock.SECOND) / seconds % count);
    }

    /** Rounds the local time down to a unit of a day at most. */
    public static VectorExpression truncate(VectorExpression instant, ZoneId zone, ChronoUnit unit) {
        long micros = micros(unit);
        if (isUtc(zone)) {
            return Loops.mapped(ordinary(instant), time -> time - Math.floorMod(time, micros));
        }
        var clock = new ZoneClock(zone);
        return Loops.mapped(ordinary(instant), time -> {
            long local = clock.toLocal(time);
            return clock.toInstant(local - Math.floorMod(local, micros), time);
        });
    }

    /** The interval's whole days are added to the local time, and then its rest to the instant. */
    public static VectorExpression addInterval(VectorExpression instant, VectorExpression interval, ZoneId zone) {
        if (zone.getRules().isFixedOffset()) {
            return ordinary(IntegerKernels.add(instant, interval));
        }
        var clock = new ZoneClock(zone);
        return Loops.mapped(ordinary(instant), ordinary(interval), (time, micros) -> {
            long rest = micros % ZoneClock.DAY;
            return (rest == micros ? time : clock.toInstant(clock.toLocal(time) + micros - rest, time)) + rest;
        });
    }

    /** How many whole units lie between the local times. */
    public static VectorExpression between(VectorExpression start, VectorExpression end, ZoneId zone, ChronoUnit unit) {
        if (unit.compareTo(ChronoUnit.WEEKS) > 0) {
            return Loops.mapped(
                    toLocal(start, zone),
                    toLocal(end, zone),
                    (from, to) -> unit.between(ZoneClock.dateTime(from), ZoneClock.dateTime(to)));
        }
        VectorExpression difference = IntegerKernels.subtract(toLocal(end, zone), toLocal(start, zone));
        return unit == ChronoUnit.MICROS ? difference : IntegerKernels.divide(difference, Constant.of(micros(unit)));
    }

    private static VectorExpression ordinary(VectorExpression micros) {
        return IntegerKernels.within(micros, -FARTHEST, FARTHEST);
    }

    private static long micros(ChronoUnit unit) {
        return unit.getDuration().toNanos() / 1000;
    }

    private static boolean isUtc(ZoneId zone) {
        return zone.normalized().equals(ZoneOffset.UTC);
    }
}
