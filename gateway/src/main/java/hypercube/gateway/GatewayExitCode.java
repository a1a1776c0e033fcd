package hypercube.gateway;

import java.util.Optional;

/** How a gateway's process ends, as its supervisor sees it. */
public final class GatewayExitCode {
    /** It could not start, its driver has stopped, or another gateway has taken over. */
    public static final int STOPPED = 1;

    public static final int STALLED = 70;

    /** The JVM's own exit code under {@code -XX:+ExitOnOutOfMemoryError}. */
    private static final int OUT_OF_MEMORY = 3;

    /** The JVM aborts after a fatal error. */
    private static final int SIGABRT = 128 + 6;

    private static final int SIGHUP = 128 + 1, SIGINT = 128 + 2, SIGKILL = 128 + 9, SIGTERM = 128 + 15;

    private GatewayExitCode() {}

    /** By an operator, a supervisor or the kernel, which nothing tells apart. */
    public static boolean isKill(int code) {
        return code == SIGKILL;
    }

    /** Describes the crash that this exit code stands for. Empty if the gateway was ended from outside. */
    public static Optional<String> crash(int code) {
        return switch (code) {
            case STOPPED, SIGHUP, SIGINT, SIGKILL, SIGTERM -> Optional.empty();
            case OUT_OF_MEMORY -> Optional.of("ran out of memory");
            case SIGABRT -> Optional.of("met a fatal error of the JVM");
            case STALLED -> Optional.of("stalled");
            default -> Optional.of("exited with code " + code);
        };
    }
}
