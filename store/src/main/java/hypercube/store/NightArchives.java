package hypercube.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.ChecksumFileSystem;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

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
    private static final Pattern NIGHT = Pattern.compile(FOLDER + "/\\w[\\w.-]*/\\w[\\w.-]*@[0-9]+");
    private static final Pattern LEFT_OUT = Pattern.compile("\\.owner(-[0-9a-f-]{36})?|(.*/)?\\.[^/]+\\.drafts");
    private static final int NIGHTS_AT_ONCE = 8;
    private static final int BUFFER_BYTES = 1 << 20;

    private NightArchives() {}

    /** By the folder of each night that has not expired, the files in it. A result appears by one rename, so it is whole. */
    static SortedMap<String, List<String>> list(StoreDisk store) throws IOException {
        FileSystem any = LocationParser.fileSystemOf(store.root(), store.hadoop());
        FileSystem system = any instanceof ChecksumFileSystem checked ? checked.getRawFileSystem() : any;
        var nights = new TreeMap<String, List<String>>();
        for (StoreDisk.Entry owner : store.list(FOLDER)) {
            for (StoreDisk.Entry entry : store.list(FOLDER + "/" + owner.name())) {
                String night = FOLDER + "/" + owner.name() + "/" + entry.name();
                if (NIGHT.matcher(night).matches() && !store.exists(night + EXPIRED)) {
                    nights.put(night, filesBelow(system, store.path(night), ""));
                }
            }
        }
        return nights;
    }

    /** @param folder where the backup is put together */
    static void write(
            SortedMap<String, List<String>> nights,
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
                for (String file : nights.get(night)) {
                    zip.putNextEntry(new ZipEntry(file));
                    try (InputStream in = source.apply(night + "/" + file)) {
                        in.transferTo(zip);
                    }
                }
            }
            return lineOf(night, written.checksum());
        });
        target.write(folder + "/" + INDEX, String.join("\n", lines).getBytes(UTF_8));
        target.sync(folder + "/" + ARCHIVES);
    }

    /** Checks each archive, and unpacks it into the draft. Returns the nights' folders. */
    static List<String> unpack(StoreDisk backup, StoreDisk store, String draft) throws IOException {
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
            try (var zip = new ZipInputStream(new BufferedInputStream(files.open(archiveOf(night)), BUFFER_BYTES))) {
                extract(zip, night, store, draft);
            }
            return night;
        });
    }

    /** Each night appears whole. One that is there already comes from an earlier attempt. */
    static void moveIn(List<String> nights, StoreDisk store, String draft) throws IOException {
        for (String night : nights) {
            String owner = FilenameUtils.getPathNoEndSeparator(night);
            store.makeFolder(owner);
            store.renameFolder(draft + "/" + night, night);
            store.sync(owner);
        }
    }

    private static void extract(ZipInputStream zip, String night, StoreDisk store, String draft) throws IOException {
        Set<String> folders = new HashSet<>(Set.of(draft + "/" + night));
        store.makeFolder(draft + "/" + night);
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            String file = draft + "/" + Inventory.requireStoredFile(night + "/" + entry.getName());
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

    /** Leaves out drafts, checksum files and the mark of the gateway that runs the night. */
    private static List<String> filesBelow(FileSystem system, Path folder, String prefix) throws IOException {
        var files = new ArrayList<String>();
        for (FileStatus entry : system.listStatus(folder)) {
            String name = entry.getPath().getName();
            if (entry.isFile() && !name.startsWith(".")) {
                files.add(prefix + name);
            } else if (entry.isDirectory() && !LEFT_OUT.matcher(prefix + name).matches()) {
                files.addAll(filesBelow(system, entry.getPath(), prefix + name + "/"));
            }
        }
        return files;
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
