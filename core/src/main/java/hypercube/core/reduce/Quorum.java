package hypercube.core.reduce;

import hypercube.core.query.Formula;
import java.io.Serializable;
import java.util.List;

/**
 * Says that a row is needed only in company: as one of so many rows that have its key and lie close together in time.
 * {@code HAVING count(*) >= 5} says so of an iceberg query's groups.
 *
 * @param members the atoms whose rows count together, which are the branches of a UNION ALL
 * @param clock what close means
 * @param keepsWholeKeys whether all the rows of a key are needed once some of them have the quorum
 */
public record Quorum(List<Member> members, long rows, Clock clock, boolean keepsWholeKeys) implements Serializable {

    /**
     * @param timeColumn of exact words, or -1 in every member if all of a key's rows are close. NULLs are close
     * @param furtherKeys what the rows must share beside their copy's key, or null in every member
     */
    public record Member(AtomCopy rows, int timeColumn, Formula.Digest furtherKeys) implements Serializable {
        public Member(AtomCopy rows, int timeColumn) {
            this(rows, timeColumn, null);
        }
    }

    /**
     * Rows are close if their ticks are at most {@code span} apart.
     *
     * @param unit the words in a tick, such as a day's microseconds
     * @param offset is added to a word before it is cut into ticks, as a time zone's is
     */
    public record Clock(long unit, long offset, long span) implements Serializable {
        public static final Clock SAME_WORD = new Clock(1, 0, 0);

        long tick(long word) {
            long ticks = Math.floorDiv(word, unit);
            return offset == 0 ? ticks : ticks + Math.floorDiv(word - ticks * unit + offset, unit);
        }
    }
}
