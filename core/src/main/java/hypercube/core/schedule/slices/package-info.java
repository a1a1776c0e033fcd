/**
 * Deals out the slices of one round's join among its tasks, so that each slice counts exactly once and at most 1.5
 * times the estimated rows are fetched. {@code JoinStageScheduler} is the way in.
 *
 * <p>A lost machine's work is reassigned in three steps.
 *
 * <ol>
 *   <li>{@code JoinStageScheduler.executorLost} puts the slices of its attempts back in the {@code FetchGroupQueue}, and
 *       cuts its cells up so that several executors can share them.
 *   <li>{@code SliceAssigner.assign} gives those slices to the attempts that ask next. If a finished output was lost,
 *       {@code SliceAssigner.repeat} has the same slices joined again.
 *   <li>Where the {@code RetryBudget} cannot pay for fetching them just anywhere, {@code RecoveryAffinity} names the
 *       executor that must redo them.
 * </ol>
 *
 * <p>{@code ExposureLimit} sees to it beforehand that no executor is too costly to lose, and {@code SpeculationPolicy}
 * sends help to a cell that is far behind.
 */
package hypercube.core.schedule.slices;
