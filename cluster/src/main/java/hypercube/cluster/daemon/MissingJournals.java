package hypercube.cluster.daemon;

import java.util.List;
import java.util.Set;

/**
 * Keeps a journal from starting without a leader while a coordinator that is away may have the only record of a load.
 *
 * <p>An acknowledged change was on a majority of the disks. So those that are here have it if all are here, or if a
 * majority is {@linkplain JournalContinuity known to have forgotten nothing}. Otherwise no length of waiting proves
 * anything, and only the operator may go on.
 */
final class MissingJournals {
    private final List<String> coordinators;
    private List<String> awaited = List.of();
    private List<String> givenUp = List.of();
    private boolean mayNeedConsent = true;

    MissingJournals(List<String> coordinators) {
        this.coordinators = coordinators;
    }

    /**
     * Returns the coordinators without which the journal starts only because the operator has given them up.
     *
     * @param present the coordinators that have shown their disks, this one included
     * @param continuous those that are known to have forgotten nothing
     * @param empty those whose disks are empty
     * @param heardByOthers those that another of the present coordinators reaches
     * @param hasImage whether a NameNode that is here has an image, without which the journals are of no use
     */
    synchronized List<String> requireNoneNeeded(
            Set<String> present, Set<String> continuous, Set<String> empty, Set<String> heardByOthers, boolean hasImage)
            throws NotReadyException {
        List<String> missing =
                coordinators.stream().filter(name -> !present.contains(name)).toList();
        List<String> cutOff = missing.stream().filter(heardByOthers::contains).toList();
        givenUp = givenUp.stream()
                .filter(name -> missing.contains(name) && !cutOff.contains(name))
                .toList();
        boolean haveEverything = present.stream().filter(continuous::contains).count() > coordinators.size() / 2;
        boolean mayStart = haveEverything || givenUp.containsAll(missing);
        boolean isMajority =
                present.stream().filter(name -> !empty.contains(name)).count() > coordinators.size() / 2;
        awaited = !haveEverything && isMajority && cutOff.isEmpty() ? missing : List.of();
        mayNeedConsent = !haveEverything;
        if (!awaited.isEmpty() && !hasImage) {
            awaited = List.of();
            givenUp = List.of();
            throw new NotReadyException("it cannot start without the missing coordinators " + missing
                    + ", since no NameNode that is here has an intact image of the file tree");
        }
        NotReadyException.unless(
                isMajority || missing.isEmpty(), "it cannot start without the missing coordinators " + missing);
        NotReadyException.unless(
                mayStart || cutOff.isEmpty(),
                "it cannot reach the coordinators " + cutOff + ", although others can. Mend the link");
        NotReadyException.unless(
                mayStart,
                "the missing coordinators " + missing + " may have the only record of the last loads. Start them,"
                        + " or if their disks are lost for good, run `hypercube cluster accept-loss`");
        return haveEverything ? List.of() : missing;
    }

    /** Gives up the coordinators that are awaited at this moment, and returns them. If none is, an earlier consent stands. */
    synchronized List<String> acceptLoss() {
        if (!awaited.isEmpty()) {
            givenUp = awaited;
        }
        return awaited;
    }

    /** Whether the journal has no consent and may yet need one to start, as before it has found the others. */
    synchronized boolean lacksConsent() {
        return mayNeedConsent && givenUp.isEmpty();
    }

    /** The operator gave these up while the journal ran, and the consent serves for the restart that follows. */
    synchronized void inheritConsent(List<String> machines) {
        givenUp = machines;
    }

    /** The journal starts. The operator's consent does not extend to a later start. */
    synchronized void endWait() {
        mayNeedConsent = false;
        awaited = List.of();
        givenUp = List.of();
    }
}
