package hypercube.gateway.night;

/** The CPU time that the executors have used, and the most cores that they have had. */
public record CpuUse(double seconds, int cores) {
    static final CpuUse NONE = new CpuUse(0, 0);

    CpuUse plus(CpuUse other) {
        return new CpuUse(seconds + other.seconds, Math.max(cores, other.cores));
    }
}
