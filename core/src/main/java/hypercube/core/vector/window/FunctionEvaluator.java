package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import java.util.List;

/** Computes one window function. It is given every batch in turn. */
interface FunctionEvaluator {
    List<WordColumn> evaluate(WindowBatch batch);
}
