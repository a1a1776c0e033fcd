package hypercube.cluster.daemon;

import hypercube.cluster.report.CrashLoop;
import hypercube.cluster.spec.DaemonRole;
import java.time.Duration;
import java.util.Optional;

/** Counts the deaths of one role's processes, and forgets them once a process has served for long enough. */
public final class CrashLoopDetector {
    private final DaemonRole role;
    private final int fewestDeaths;
    private final Duration stable;
    private Duration served = Duration.ZERO;
    private int deaths;
    private String cause = "";

    public CrashLoopDetector(DaemonRole role, int fewestDeaths, Duration stable) {
        this.role = role;
        this.fewestDeaths = fewestDeaths;
        this.stable = stable;
    }

    public synchronized void died(String cause) {
        this.cause = cause;
        deaths++;
        served = Duration.ZERO;
    }

    public synchronized void served(Duration more) {
        served = served.plus(more);
        if (served.compareTo(stable) >= 0) {
            deaths = 0;
        }
    }

    public synchronized Optional<CrashLoop> crashLoop() {
        return deaths < fewestDeaths ? Optional.empty() : Optional.of(new CrashLoop(role, deaths, cause));
    }
}
