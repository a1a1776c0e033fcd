package hypercube.core.plan;

/** Visits every point of a grid, the last coordinate varying fastest. */
final class GridPointIterator {
    private final int[] sizes;
    private final int[] point;

    GridPointIterator(int[] sizes) {
        this.sizes = sizes;
        this.point = new int[sizes.length];
    }

    /** Returns false, back at the origin, after the last point. */
    boolean advance() {
        for (int at = point.length - 1; at >= 0; at--) {
            if (++point[at] < sizes[at]) {
                return true;
            }
            point[at] = 0;
        }
        return false;
    }

    /** The number of this point's projection on some coordinates. */
    int index(int[] coordinates) {
        int index = 0;
        for (int coordinate : coordinates) {
            index = index * sizes[coordinate] + point[coordinate];
        }
        return index;
    }
}
