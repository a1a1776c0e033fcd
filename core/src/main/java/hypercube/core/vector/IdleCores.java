package hypercube.core.vector;

/** The cores of an executor, on which a task that has proved long may get some of its work done. */
public interface IdleCores {
    IdleCores NONE = new IdleCores() {
        @Override
        public int cores() {
            return 1;
        }

        @Override
        public boolean tryStart(Runnable work, Runnable whenFree) {
            return false;
        }
    };

    /** How many there are, idle or not. */
    int cores();

    /**
     * Starts the work on another thread that acts for the task, if a core is idle.
     *
     * @param whenFree runs after the work, however that ended, once its core counts as idle again
     */
    boolean tryStart(Runnable work, Runnable whenFree);
}
