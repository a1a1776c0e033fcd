package hypercube.core.exchange;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * What some members have to say at the end of a step.
 *
 * @param parts by member, how many they have posted to it
 * @param counts the sum of their operation's own figures
 */
record StepTally(int[] parts, byte[] counts) {
    static StepTally sum(List<StepTally> tallies, Function<List<byte[]>, byte[]> sumOfCounts) {
        int[] parts = new int[tallies.get(0).parts.length];
        for (StepTally tally : tallies) {
            for (int member = 0; member < parts.length; member++) {
                parts[member] += tally.parts[member];
            }
        }
        return new StepTally(
                parts, sumOfCounts.apply(tallies.stream().map(StepTally::counts).toList()));
    }

    static StepTally decode(byte[] bytes, int members) {
        var in = new ByteReader(bytes);
        var tally = new StepTally(new int[members], in.bytes(in.smallNumber()));
        for (int member = 0; in.hasMore(); ) {
            member += in.smallNumber();
            tally.parts[member] = in.smallNumber();
        }
        return tally;
    }

    /** With the parts for the chosen members alone. */
    byte[] encode(IntPredicate isChosen) {
        var out = new ByteWriter().number(counts.length).append(counts);
        for (int member = 0, previous = 0; member < parts.length; member++) {
            if (parts[member] > 0 && isChosen.test(member)) {
                out.number(member - previous).number(parts[member]);
                previous = member;
            }
        }
        return out.toArray();
    }
}
