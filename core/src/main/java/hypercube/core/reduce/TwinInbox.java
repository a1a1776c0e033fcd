package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import java.util.ArrayList;
import java.util.List;

/** The {@link TwinMessages} that a pass has brought a member, sorted by the shard that they are for. Any thread may call it. */
final class TwinInbox {
    /** What one shard says of another, from this offset on. */
    record Section(int transfer, int shard, boolean hasMasks, byte[] part, int offset) {}

    private final List<byte[]> parts;
    private final int places;
    private List<List<Section>> byPlace;

    TwinInbox(List<byte[]> parts, int places) {
        this.parts = parts;
        this.places = places;
    }

    /** Those of all transfers. The first caller sorts them, so that the thread that receives messages does not. */
    synchronized List<Section> sectionsFor(int place) {
        if (byPlace == null) {
            byPlace = new ArrayList<>();
            while (byPlace.size() < places) {
                byPlace.add(new ArrayList<>());
            }
            parts.forEach(this::sort);
        }
        return byPlace.get(place);
    }

    private void sort(byte[] part) {
        for (var in = new ByteReader(part); in.hasMore(); ) {
            int tag = in.smallNumber();
            int shard = in.smallNumber();
            for (int length; (length = in.smallNumber()) > 0; in.skip(length)) {
                int place = in.smallNumber();
                byPlace.get(place).add(new Section(tag >> 1, shard, (tag & 1) != 0, part, in.position()));
            }
        }
    }
}
