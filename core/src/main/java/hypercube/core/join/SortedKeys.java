package hypercube.core.join;

import hypercube.core.tile.RecordField;

/**
 * A column of an index as an intersection reads it.
 *
 * @param fingerprints of each row's key, for a {@link FingerprintFilter}. Null if memory is short, and where ranges are: the lookup has
 *     then brought the records into the cache, and another array would only add a miss.
 */
record SortedKeys(byte[] records, RecordField field, char[] fingerprints) {
    long at(int position) {
        return field.get(records, position);
    }

    int gallop(int from, int to, long key) {
        return SortedArrays.gallop(records, field, from, to, key);
    }

    int endOfRun(int from, int to) {
        return SortedArrays.endOfRun(records, field, from, to);
    }
}
