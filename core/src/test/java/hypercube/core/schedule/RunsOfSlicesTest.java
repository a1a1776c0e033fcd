package hypercube.core.schedule;

import org.junit.jupiter.api.Tag;

/** The same promises, where tasks ask for several slices at once, however long those take. */
@Tag("slow")
class RunsOfSlicesTest extends ManySchedulesTest {
    @Override
    int longestRun() {
        return 8;
    }
}
