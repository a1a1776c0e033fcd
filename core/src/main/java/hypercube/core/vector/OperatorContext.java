package hypercube.core.vector;

import hypercube.core.shuffle.MemoryBudget;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * What the host gives the operators of one task.
 *
 * @param memory an operator reserves whatever it keeps beyond a few batches, and spills when it is refused
 * @param scratchFiles names a new file each time. Whoever writes it deletes it
 * @param checkCancelled throws if the query has been given up. Every loop calls it after about a batch's work
 */
public record OperatorContext(
        MemoryBudget memory, Supplier<Path> scratchFiles, Runnable checkCancelled, IdleCores idleCores) {

    /** For operators that keep to the task's own thread. */
    public OperatorContext(MemoryBudget memory, Supplier<Path> scratchFiles, Runnable checkCancelled) {
        this(memory, scratchFiles, checkCancelled, IdleCores.NONE);
    }

    public OperatorContext withCores(IdleCores cores) {
        return new OperatorContext(memory, scratchFiles, checkCancelled, cores);
    }
}
