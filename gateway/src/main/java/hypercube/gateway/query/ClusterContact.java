package hypercube.gateway.query;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Whether a gateway still reaches the parts of the cluster that it cannot work without.
 *
 * <p>Silence is counted in looks, so time for which the gateway was frozen or starved does not count. After one patience
 * the gateway is unready, which only steers new clients. It is cut off after three, which no failover takes.
 */
public final class ClusterContact {
    /** How many looks make one patience. */
    static final int LOOKS = 12;

    private static final int LOOKS_UNTIL_CUT_OFF = 3 * LOOKS;

    private final Map<String, Integer> silentLooks = new TreeMap<>();
    private final Map<Runnable, Integer> requests = new ConcurrentHashMap<>();
    private int looksUntilSteady;

    /** Notes an answer. A part is watched from its first. */
    synchronized void heard(String part) {
        silentLooks.put(part, 0);
    }

    void look() {
        synchronized (this) {
            silentLooks.replaceAll((part, looks) -> Math.min(looks + 1, LOOKS_UNTIL_CUT_OFF));
            looksUntilSteady = whyNotReady().isPresent() ? LOOKS : Math.max(0, looksUntilSteady - 1);
        }
        boolean isCutOff = whyCutOff().isPresent();
        for (Runnable giveUp : requests.keySet()) {
            Integer waited = requests.computeIfPresent(giveUp, (same, looks) -> isCutOff ? looks + 1 : 0);
            if (waited != null && waited > LOOKS) {
                requests.remove(giveUp);
                giveUp.run();
            }
        }
    }

    /**
     * Gives the request up if it goes on for one patience while the gateway is cut off. Until then a query that has been
     * stopped can give its own, more exact answer.
     */
    public void watchRequest(Runnable giveUp) {
        requests.put(giveUp, 0);
    }

    public void forgetRequest(Runnable giveUp) {
        requests.remove(giveUp);
    }

    public Optional<String> whyNotReady() {
        return silentFor(LOOKS).map(part -> "it cannot reach " + part);
    }

    /** Whether the gateway has been ready for a whole patience. After an outage of all, the others are ready by then too. */
    synchronized boolean isSteady() {
        return looksUntilSteady == 0 && !silentLooks.isEmpty();
    }

    /** Throws what makes a client go to another gateway. */
    public void failIfCutOff() {
        Optional<CodedFailure> why = whyCutOff();
        if (why.isPresent()) {
            throw why.get().exception();
        }
    }

    Optional<CodedFailure> whyCutOff() {
        return silentFor(LOOKS_UNTIL_CUT_OFF)
                .map(part -> new CodedFailure(
                        ErrorCode.GATEWAY_UNAVAILABLE,
                        "The gateway cannot reach %s. Try another gateway, or later.".formatted(part)));
    }

    private synchronized Optional<String> silentFor(int looks) {
        return silentLooks.keySet().stream()
                .filter(part -> silentLooks.get(part) >= looks)
                .findFirst();
    }
}
