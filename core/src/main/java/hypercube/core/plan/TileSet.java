package hypercube.core.plan;

import java.util.Arrays;

/** A small set of tile numbers that can be a map's key. */
record TileSet(int[] tiles) {
    /** Takes the array over. */
    static TileSet of(int[] tiles) {
        Arrays.sort(tiles);
        int distinct = 0;
        for (int tile : tiles) {
            if (distinct == 0 || tiles[distinct - 1] != tile) {
                tiles[distinct++] = tile;
            }
        }
        return new TileSet(Arrays.copyOf(tiles, distinct));
    }

    TileSet union(TileSet other) {
        int[] both = Arrays.copyOf(tiles, tiles.length + other.tiles.length);
        System.arraycopy(other.tiles, 0, both, tiles.length, other.tiles.length);
        return of(both);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TileSet set && Arrays.equals(tiles, set.tiles);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int tile : tiles) {
            hash = hash * 1_000_003 + tile;
        }
        return hash;
    }
}
