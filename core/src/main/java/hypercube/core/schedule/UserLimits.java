package hypercube.core.schedule;

/**
 * What one user may ask of the scheduler at once.
 *
 * @param mostWaiting how many interactive queries may wait. Further ones are refused; those of a batch never are
 */
public record UserLimits(String name, int mostRunning, int mostWaiting) {
    public static UserLimits none(String name) {
        return new UserLimits(name, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
}
