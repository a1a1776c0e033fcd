package hypercube.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.commons.lang3.StringUtils;

/**
 * The named nights in a backup. The gateway keeps each in a folder of thousands of small files, under names that analysts
 * chose. A backup has one ZIP file for each, and an index of those with their checksums.
 */
public final class NightArchives {
    /** It has a folder for each owner, and in that one for each night. */
    public static final String FOLDER = "named-nights";

    /** Ends the name of the mark beside a night that has expired. */
    public static final String EXPIRED = ".expired";

    static final Pattern FILE = Pattern.compile(FOLDER + "(/(?!\\.\\.?(/|$))[^/\\p{Cntrl}]++){3,}+");

    /** A backup's folder has another name than a store's, since a store may itself serve as a backup. */
    private static final String ARCHIVES = "night-archives";

    private static final String INDEX = ARCHIVES + ".index";
    static final Pattern NIGHT = Pattern.compile(FOLDER + "/\\w[\\w.-]*/\\w[\\w.-]*@[0-9]+");
    static final int NIGHTS_AT_ONCE = 8;

    private static final Pattern PART = Pattern.compile(".+/part-[0-9]+\\.parquet");
    private static final int BUFFER_BYTES = 1 << 20;

    private NightArchives() {}

    /**
     * Fails unless each result has the files that its report records.
     *
     * @param folder where the backup is put together
     */
    static void write(
            SortedMap<String, NightListing> nights,
            IOFunction<String, InputStream> source,
            StoreDisk target,
            String folder)
            throws IOException {
        if (nights.isEmpty()) {
            return;
        }
        target.makeFolder(folder + "/" + ARCHIVES);
        List<String> lines = ParallelIo.map(List.copyOf(nights.keySet()), NIGHTS_AT_ONCE, night -> {
            var written = new FileChecksum.Sink();
            try (var zip = new ZipOutputStream(new BufferedOutputStream(
                    new TeeOutputStream(target.create(folder + "/" + archiveOf(night)), written), BUFFER_BYTES))) {
                zip.setLevel(Deflater.NO_COMPRESSION);
                pack(night, nights.get(night), source, zip);
            }
            return lineOf(night, written.checksum());
        });
        target.write(folder + "/" + INDEX, String.join("\n", lines).getBytes(UTF_8));
        target.sync(folder + "/" + ARCHIVES);
    }

    /** Checks each archive of a backup, and returns the nights' folders. */
    static List<String> verifiedIn(StoreDisk backup) throws IOException {
        if (!backup.exists(INDEX) && !backup.exists(ARCHIVES)) {
            return List.of();
        }
        List<String> lines = new String(backup.read(INDEX), UTF_8).lines().toList();
        if (backup.list(ARCHIVES).size() > lines.size()) {
            throw damaged(INDEX);
        }
        DiskChecksums files = DiskChecksums.of(backup);
        return ParallelIo.map(lines, NIGHTS_AT_ONCE, line -> {
            String night = StringUtils.substringBefore(line, ' ');
            if (!NIGHT.matcher(night).matches() || !line.equals(lineOf(night, files.read(archiveOf(night))))) {
                throw damaged(archiveOf(night));
            }
            return night;
        });
    }

    static void unpack(List<String> nights, StoreDisk backup, StoreDisk store, String draft) throws IOException {
        ParallelIo.forEach(nights, NIGHTS_AT_ONCE, night -> {
            try (ZipInputStream zip = open(backup, night)) {
                extract(zip, night, store, draft);
            }
        });
    }

    /** Whether a night of the store has exactly the files of its archive. It reads them all. */
    static boolean isCopy(String night, StoreDisk backup, StoreDisk store) throws IOException {
        Set<String> unmatched = new HashSet<>(NightListing.filesOf(store, night));
        DiskChecksums files = DiskChecksums.of(store);
        try (ZipInputStream zip = open(backup, night)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String name = store.storable(entry.getName());
                if (!unmatched.remove(name)) {
                    return false;
                }
                try (InputStream in = files.open(night + "/" + name)) {
                    if (!IOUtils.contentEquals(in, CloseShieldInputStream.wrap(zip))) {
                        return false;
                    }
                }
            }
        }
        return unmatched.isEmpty();
    }

    /**
     * Each night appears whole. One that has expired since the backup may be half deleted, and is replaced.
     *
     * @return false if the folder of another is there, such as that of an earlier attempt
     */
    static boolean moveIn(String night, StoreDisk store, String draft) throws IOException {
        String owner = FilenameUtils.getPathNoEndSeparator(night);
        store.makeFolder(owner);
        if (store.exists(night + EXPIRED)) {
            store.delete(night);
            store.sync(owner);
            store.delete(night + EXPIRED);
        }
        boolean isMoved = store.renameFolder(draft + "/" + night, night);
        store.sync(owner);
        return isMoved;
    }

    private static void pack(
            String night, NightListing listing, IOFunction<String, InputStream> source, ZipOutputStream zip)
            throws IOException {
        listing.requireLoggedResults(night);
        for (String name : listing.texts().keySet()) {
            try (InputStream in = listing.openText(name)) {
                add(name, in, zip);
            }
        }
        Set<String> left = new TreeSet<>(listing.files());
        for (String name : listing.files()) {
            if (name.endsWith("/" + ResultReport.FILE)) {
                packResult(night, StringUtils.substringBeforeLast(name, "/"), left, source, zip);
            }
        }
        for (String name : left) {
            if (PART.matcher(name).matches()) {
                throw ResultReport.damaged(
                        night + "/" + StringUtils.substringBeforeLast(name, "/"), "no report names " + name);
            }
            try (InputStream in = source.apply(night + "/" + name)) {
                add(name, in, zip);
            }
        }
    }

    /** @param left the night's files that are still to be copied. It loses those of this result */
    private static void packResult(
            String night, String query, Set<String> left, IOFunction<String, InputStream> source, ZipOutputStream zip)
            throws IOException {
        String folder = night + "/" + query;
        byte[] report;
        try (InputStream in = source.apply(folder + "/" + ResultReport.FILE)) {
            report = in.readAllBytes();
        }
        left.remove(query + "/" + ResultReport.FILE);
        add(query + "/" + ResultReport.FILE, new ByteArrayInputStream(report), zip);
        for (DiskChecksums.Recorded part : ResultReport.parse(report, folder).parts()) {
            if (!left.remove(query + "/" + part.name())) {
                throw ResultReport.damaged(folder, part.name() + " is lost");
            }
            var copied = new FileChecksum.Sink();
            try (InputStream in = new TeeInputStream(source.apply(folder + "/" + part.name()), copied)) {
                if (add(query + "/" + part.name(), in, zip) != part.bytes()
                        || part.checksum().isKnown() && !copied.checksum().confirms(part.checksum())) {
                    throw ResultReport.damaged(folder, part.name() + " fails its checksum");
                }
            }
        }
    }

    private static long add(String name, InputStream bytes, ZipOutputStream zip) throws IOException {
        zip.putNextEntry(new ZipEntry(name));
        return bytes.transferTo(zip);
    }

    private static ZipInputStream open(StoreDisk backup, String night) throws IOException {
        return new ZipInputStream(
                new BufferedInputStream(DiskChecksums.of(backup).open(archiveOf(night)), BUFFER_BYTES));
    }

    private static void extract(ZipInputStream zip, String night, StoreDisk store, String draft) throws IOException {
        Set<String> folders = new HashSet<>(Set.of(draft + "/" + night));
        Set<String> files = new HashSet<>();
        store.makeFolder(draft + "/" + night);
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            String name = store.storable(Inventory.requireStoredFile(night + "/" + entry.getName()));
            if (!files.add(name)) {
                throw new CodedException(
                        ErrorCode.UNSUPPORTED_INPUT,
                        "Two results would both be restored as %s, since HDFS allows no colon. Drop their night, and back up again."
                                .formatted(name));
            }
            String file = draft + "/" + name;
            String folder = StringUtils.substringBeforeLast(file, "/");
            if (folders.add(folder)) {
                store.makeFolder(folder);
            }
            try (OutputStream out = store.create(file)) {
                zip.transferTo(out);
            }
        }
        for (String folder : folders) {
            store.sync(folder);
        }
    }

    private static String archiveOf(String night) {
        return ARCHIVES + "/" + StringUtils.substringAfter(night, '/').replace('/', '@') + ".zip";
    }

    private static String lineOf(String night, FileChecksum checksum) {
        return night + " " + checksum.crc32();
    }

    private static CodedException damaged(String file) {
        return new CodedException(ErrorCode.CORRUPT_STORE, "The file %s fails its checksum.".formatted(file));
    }
}
