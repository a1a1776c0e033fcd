package hypercube.core.vector.expression;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;

/**
 * Converts between instants and a zone's local times, both in microseconds from 1970. It remembers the offsets of the
 * days that it has seen, and asks {@code java.time} about each value only near a change of the clocks.
 */
final class ZoneClock {
    static final long SECOND = 1_000_000;
    static final long DAY = 86_400 * SECOND;

    private static final int REMEMBERED_DAYS = 1024;
    private static final long NEAR_A_CHANGE = Long.MIN_VALUE;

    /** More than any offset, and than any jump of the clocks. */
    private static final long MARGIN = 2 * DAY;

    private final ZoneId zone;
    private final ZoneRules rules;
    private final long[] days = new long[REMEMBERED_DAYS];
    private final long[] offsets = new long[REMEMBERED_DAYS];

    ZoneClock(ZoneId zone) {
        this.zone = zone;
        this.rules = zone.getRules();
        Arrays.fill(days, Long.MAX_VALUE);
    }

    long toLocal(long instant) {
        long offset = offsetAround(instant);
        return instant + (offset == NEAR_A_CHANGE ? offsetAt(instant).getTotalSeconds() * SECOND : offset);
    }

    /** A time that the clocks skip is moved on by their jump, and one that they show twice is the earlier. */
    long toInstant(long local) {
        long offset = offsetAround(local);
        return offset == NEAR_A_CHANGE ? micros(dateTime(local).atZone(zone)) : local - offset;
    }

    /** Likewise, but a time that is shown twice keeps the offset of the instant that it was computed from, if it can. */
    long toInstant(long local, long origin) {
        long offset = offsetAround(local);
        return offset == NEAR_A_CHANGE
                ? micros(ZonedDateTime.ofLocal(dateTime(local), zone, offsetAt(origin)))
                : local - offset;
    }

    long startOfDay(long day) {
        long offset = offsetAround(day * DAY);
        return offset == NEAR_A_CHANGE ? micros(LocalDate.ofEpochDay(day).atStartOfDay(zone)) : day * DAY - offset;
    }

    static LocalDateTime dateTime(long local) {
        int nanos = (int) Math.floorMod(local, SECOND) * 1000;
        return LocalDateTime.ofEpochSecond(Math.floorDiv(local, SECOND), nanos, ZoneOffset.UTC);
    }

    private long offsetAround(long time) {
        long day = Math.floorDiv(time, DAY);
        int slot = (int) day & REMEMBERED_DAYS - 1;
        if (days[slot] != day) {
            days[slot] = day;
            offsets[slot] = offsetThroughout(day * DAY - MARGIN, (day + 1) * DAY + MARGIN);
        }
        return offsets[slot];
    }

    private long offsetThroughout(long from, long to) {
        ZoneOffsetTransition change = rules.nextTransition(second(from));
        boolean isSteady = change == null || change.getInstant().isAfter(second(to));
        return isSteady ? offsetAt(from).getTotalSeconds() * SECOND : NEAR_A_CHANGE;
    }

    private ZoneOffset offsetAt(long instant) {
        return rules.getOffset(second(instant));
    }

    private static Instant second(long instant) {
        return Instant.ofEpochSecond(Math.floorDiv(instant, SECOND));
    }

    private static long micros(ZonedDateTime time) {
        return time.toEpochSecond() * SECOND + time.getNano() / 1000;
    }
}
