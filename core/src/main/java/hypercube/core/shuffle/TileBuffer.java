package hypercube.core.shuffle;

import hypercube.core.route.GridRegion;
import hypercube.core.tile.CorruptBlockException;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.RowExtents;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import hypercube.core.tile.TileRows;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The tiles that an executor has fetched for a cell. Its cores share them, and their indexes if memory allows. */
public final class TileBuffer implements AutoCloseable {
    /** Packed blocks stay in memory only if there is also room to index them, which matters more. */
    private static final int UNPACKING_FACTOR = 2;

    /** What it takes to know of a block, wherever its bytes are. */
    private static final int BLOCK_BYTES = 120;

    private static final int SMALL_BYTES = 16 << 10;
    private static final int SMALL_ROWS = 1024;
    private static final int BLOCKS_JOINED = 24;

    private final FetchManifest manifest;
    private final List<TileSchema> schema;
    private final MemoryBudget memory;
    private final Supplier<Path> scratchFile;
    private final Map<Integer, List<TileBlock>> tiles = new HashMap<>();
    /** By the atoms of a routing group, the extents of all its rows that have come. */
    private final Map<Long, RowExtents> extents = new ConcurrentHashMap<>();
    /** By the first tile and the number of tiles. These, and the sizes below, are asked for only after the last block. */
    private final Map<List<Integer>, TileRows> inputs = new HashMap<>();

    private final Map<Integer, Integer> pickedRowBytes = new ConcurrentHashMap<>();
    private final IndexCache indexes;
    private SpillFile spillFile;
    private long packedBytes;
    /** Readers know a block by its place in a list, so no blocks are joined once a list has been given out. */
    private boolean isRead;

    public TileBuffer(
            FetchManifest manifest, List<TileSchema> schema, MemoryBudget memory, Supplier<Path> scratchFile) {
        this(manifest, schema, memory, scratchFile, false);
    }

    /** @param staysOnDisk whether the packed tiles are to leave the memory to others, even if they would fit */
    public TileBuffer(
            FetchManifest manifest,
            List<TileSchema> schema,
            MemoryBudget memory,
            Supplier<Path> scratchFile,
            boolean staysOnDisk) {
        this.manifest = manifest;
        this.schema = schema;
        this.memory = memory;
        this.scratchFile = scratchFile;
        this.indexes = new IndexCache(memory);
        boolean fits = !staysOnDisk && memory.tryReserve(UNPACKING_FACTOR * manifest.bytes());
        if (fits) {
            memory.release((UNPACKING_FACTOR - 1) * manifest.bytes());
            packedBytes = manifest.bytes();
        }
        this.spillFile = fits ? null : newSpillFile();
    }

    public FetchManifest manifest() {
        return manifest;
    }

    /** Checks a stretch of a mapper's file and keeps its bytes. Its blocks count only once they are {@link #add}ed. */
    public List<TileBlock> receive(byte[] bytes) {
        List<TileBlockHeader> headers = new ArrayList<>();
        for (int at = 0;
                at < bytes.length;
                at += headers.get(headers.size() - 1).length()) {
            headers.add(TileBlockHeader.read(bytes, at));
        }
        long start = spillFile == null ? 0 : spillFile.append(bytes);
        List<TileBlock> blocks = new ArrayList<>();
        Map<Integer, List<TileBlock>> byReader = new HashMap<>();
        int next = 0;
        for (TileBlockHeader header : headers) {
            int place = Arrays.binarySearch(manifest.tiles(), header.tile());
            if (place < 0) {
                throw new CorruptBlockException("A block of tile %d came unasked".formatted(header.tile()));
            }
            int at = next;
            var block = new TileBlock(header, () -> ByteBuffer.wrap(bytes).position(at));
            byReader.computeIfAbsent(manifest.readers()[place], reader -> new ArrayList<>())
                    .add(block);
            blocks.add(spillFile == null ? block : spillFile.block(header, start + at));
            next += header.length();
        }
        byReader.forEach((atom, some) -> extents.merge(
                schema(atom).atoms(), RowExtents.of(some, schema(atom).columns()), RowExtents::union));
        return blocks;
    }

    public synchronized void add(List<TileBlock> blocks) {
        blocks.forEach(block -> tiles.computeIfAbsent(block.header().tile(), tile -> new ArrayList<>())
                .add(block));
    }

    /**
     * Joins the small blocks of each tile on disk, which would take more memory to know of and more time to read than
     * their rows are worth, and accounts for those that are left. The rows are the same afterwards, even if it fails.
     */
    public synchronized void consolidate() {
        for (int i = 0; spillFile != null && !isRead && i < manifest.tiles().length; i++) {
            List<TileBlock> blocks = tiles.getOrDefault(manifest.tiles()[i], List.of());
            List<TileBlock> small = blocks.stream().filter(TileBuffer::isSmall).toList();
            for (int from = 0; from + BLOCKS_JOINED <= small.size(); from += BLOCKS_JOINED) {
                List<TileBlock> some = small.subList(from, from + BLOCKS_JOINED);
                TileBlock joined =
                        receive(schema(manifest.readers()[i]).repack(some)).get(0);
                blocks.removeAll(new HashSet<>(some));
                blocks.add(joined);
            }
        }
        long blockCount = tiles.values().stream().mapToLong(List::size).sum();
        long more = (spillFile == null ? manifest.bytes() : 0) + BLOCK_BYTES * blockCount - packedBytes;
        if (more < 0) {
            memory.release(-more);
        }
        packedBytes += more <= 0 || memory.tryReserve(more) ? more : 0;
    }

    /** Throws unless every tile has just the rows that the mappers wrote, so that none is missing or doubled. */
    public synchronized void verify() {
        for (int i = 0; i < manifest.tiles().length; i++) {
            long weight = tiles.getOrDefault(manifest.tiles()[i], List.of()).stream()
                    .mapToLong(block -> block.header().weight())
                    .sum();
            if (weight != manifest.weights()[i]) {
                throw new CorruptBlockException("Tile %d has %,d rows, but its mappers wrote %,d"
                        .formatted(manifest.tiles()[i], weight, manifest.weights()[i]));
            }
        }
    }

    /** Whether the disk has lost or altered some of its tiles. */
    public synchronized boolean isDamaged() {
        return spillFile != null && spillFile.isDamaged();
    }

    /** Gives back the memory of the indexes, and keeps the packed tiles. */
    public synchronized void rest() {
        indexes.clear();
    }

    /** Gives back all its memory, so that no other cell waits for it. If the disk fails, the packed tiles stay. */
    public synchronized void shelve() {
        rest();
        spill();
        releasePacked();
        spillFile.rest();
    }

    /** Moves the packed tiles to disk, unless they are there. Returns whether it did. */
    synchronized boolean spill() {
        if (spillFile != null) {
            return false;
        }
        spillFile = newSpillFile();
        tiles.values().forEach(blocks -> blocks.replaceAll(this::spilled));
        releasePacked();
        return true;
    }

    @Override
    public synchronized void close() {
        rest();
        releasePacked();
        if (spillFile != null) {
            spillFile.close();
        }
    }

    SpillFile newSpillFile() {
        return new SpillFile(scratchFile.get());
    }

    synchronized long packedBytes() {
        return packedBytes;
    }

    MemoryBudget memory() {
        return memory;
    }

    TileSchema schema(int atom) {
        return schema.get(atom);
    }

    synchronized List<TileBlock> blocks(GridRegion region, int atom) {
        isRead = true;
        return region.tiles(atom)
                .boxed()
                .flatMap(tile -> tiles.getOrDefault(tile, List.of()).stream())
                .toList();
    }

    IndexCache indexes() {
        return indexes;
    }

    RowExtents extents(int atom) {
        return extents.getOrDefault(schema(atom).atoms(), RowExtents.EMPTY);
    }

    /** The same object for all atoms and regions that read these tiles. */
    synchronized TileRows rows(GridRegion region, int atom) {
        return inputs.computeIfAbsent(
                List.of(region.firstTile()[atom], region.tileCount()[atom]),
                missing -> new TileRows(
                        () -> blocks(region, atom),
                        schema(atom).columns(),
                        schema(atom).atoms(),
                        extents(atom)));
    }

    /** The memory that rows take once they are picked for an atom, packed again, and indexed. */
    long pickedBytes(int atom, long rows, long heapBytes) {
        return rows * pickedRowBytes.computeIfAbsent(atom, this::pickedRowBytes) + 2 * heapBytes;
    }

    /** The same for all the rows of some blocks. */
    long pickedBytes(int atom, List<TileBlock> blocks) {
        return blocks.stream()
                .mapToLong(block ->
                        pickedBytes(atom, block.header().rows(), block.header().heapBytes()))
                .sum();
    }

    private int pickedRowBytes(int atom) {
        List<Integer> columns = IntStream.of(schema(atom).columns()).boxed().toList();
        return (int) Slice.pickedRowBytes(
                new RecordLayout(columns, extents(atom), 0).recordBytes(),
                schema(atom).keys());
    }

    private void releasePacked() {
        memory.release(packedBytes);
        packedBytes = 0;
    }

    private TileBlock spilled(TileBlock block) {
        byte[] bytes = new byte[block.header().length()];
        block.bytes().get().get(bytes);
        return spillFile.block(block.header(), spillFile.append(bytes));
    }

    private static boolean isSmall(TileBlock block) {
        return isSmall(block.header().rows(), block.header().length());
    }

    static boolean isSmall(int rows, int bytes) {
        return bytes < SMALL_BYTES && rows < SMALL_ROWS;
    }
}
