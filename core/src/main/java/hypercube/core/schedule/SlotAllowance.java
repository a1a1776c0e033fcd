package hypercube.core.schedule;

/**
 * How much of the cluster a running round may keep.
 *
 * @param isAlone whether no other query or round wants the cluster
 * @param mostTasks a round with more gives their slots back as soon as it can, and one that is limited at all uses no
 *     other cores than its tasks'
 */
public record SlotAllowance(boolean isAlone, int mostTasks) {
    public static final SlotAllowance ALONE = new SlotAllowance(true, Integer.MAX_VALUE);
    static final SlotAllowance BESIDE_OTHERS = new SlotAllowance(false, Integer.MAX_VALUE);

    public boolean isLimited() {
        return mostTasks < Integer.MAX_VALUE;
    }
}
