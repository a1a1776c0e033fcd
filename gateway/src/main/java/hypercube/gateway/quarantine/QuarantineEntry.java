package hypercube.gateway.quarantine;

import java.time.Duration;

/**
 * What one gateway's crash says about one query.
 *
 * @param gateway its name and address, for a person
 * @param cause what the gateway did, such as "ran out of memory"
 * @param ageSeconds by the clock of that gateway's machine
 * @param crashes how many a statement has run into since it last succeeded; 0 for a query
 */
public record QuarantineEntry(Verdict verdict, String gateway, String cause, long ageSeconds, int crashes) {
    public enum Verdict {
        SUSPECT,
        CULPRIT
    }

    QuarantineEntry olderBy(Duration time) {
        return new QuarantineEntry(verdict, gateway, cause, ageSeconds + time.toSeconds(), crashes);
    }
}
