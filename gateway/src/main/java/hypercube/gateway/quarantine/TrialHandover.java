package hypercube.gateway.quarantine;

import hypercube.gateway.leadership.Leadership;
import java.time.Duration;

/**
 * Gives the lead back to a gateway that has crashed. Its suspects may run nowhere else, and only the active gateway has
 * executors.
 *
 * <p>The active gateway hands over when none of its queries is running, and holds new ones back to get there. If a long
 * query outlasts that wait, the gateway serves as usual for as long, and then tries again.
 *
 * @param drain how long queries may be held back
 */
public record TrialHandover(Quarantine quarantine, Leadership leadership, Duration drain) {
    public void start() {
        if (quarantine.hasSuspects()) {
            leadership.claim(drain);
        }
        var thread = new Thread(this::answerClaims, "trial-handover");
        thread.setDaemon(true);
        thread.start();
    }

    private void answerClaims() {
        try {
            while (true) {
                leadership.awaitClaim();
                if (quarantine.hasSuspects() || !handOverWhenIdle()) {
                    Thread.sleep(drain.toMillis());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean handOverWhenIdle() throws InterruptedException {
        if (!quarantine.takeAllPermits(drain)) {
            return false;
        }
        try {
            return leadership.handOver();
        } finally {
            quarantine.returnAllPermits();
        }
    }
}
