package hypercube.spark.night;

/** The CPU time that executors' processes have used, and the most cores that they had at one time. */
public record CpuUse(double seconds, int cores) {}
