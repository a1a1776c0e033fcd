package hypercube.store.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.output.TeeOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local disk's {@link ChecksumFile}s. One that is lost or wrong is made again if its file proves sound. Where it cannot
 * be written, the whole file is read at each verification.
 */
final class LocalChecksums implements DiskChecksums {
    private static final int REMEMBERED_FILES = 100_000;
    private static final Logger LOG = LoggerFactory.getLogger(LocalChecksums.class);

    private final Path root;
    private final Cache<String, Stamps> verifiedStamps =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_FILES).build();

    private record Stamps(Map<String, Object> file, Map<String, Object> checksums) {}

    LocalChecksums(StoreDisk disk) {
        this.root = Path.of(disk.root().toUri().getPath());
    }

    @Override
    public Set<String> verifiedAmong(List<Recorded> files) {
        return files.stream()
                .map(Recorded::name)
                .filter(name -> stamps(name).equals(verifiedStamps.getIfPresent(name)))
                .collect(Collectors.toSet());
    }

    @Override
    public Verdict verify(String name, long bytes, FileChecksum expected) throws IOException {
        Stamps stamps = stamps(name);
        FileChecksum total = total(name, bytes);
        if (!total.confirms(expected)) {
            var chunks = new ChecksumFile();
            FileChecksum found = readInto(chunks, name);
            if (!found.confirms(expected)) {
                return Verdict.DAMAGED;
            }
            // A checksum that comes from HDFS may be of another kind than the total, which can then still be right.
            if (!total.confirms(found)) {
                if (!writeChecksums(name, chunks.finish())) {
                    return Verdict.SOUND_WITHOUT_CHECKSUMS;
                }
                stamps = new Stamps(stamps.file(), stamps(name).checksums());
            }
        }
        if (!stamps.checksums().isEmpty()) {
            verifiedStamps.put(name, stamps);
        }
        return Verdict.SOUND;
    }

    private boolean writeChecksums(String name, byte[] checksums) {
        if (!mayReplace(name)) {
            return false;
        }
        Path file = root.resolve(name);
        try {
            writeAtomically(ChecksumFile.beside(file), checksums, file);
            return true;
        } catch (IOException failure) {
            LOG.warn("Cannot write the checksum file of {}; the next scan will try again", file, failure);
            return false;
        }
    }

    @Override
    public String stamp(String name) {
        return stamps(name).toString();
    }

    @Override
    public List<String> soundStamps(String name, FileChecksum expected) {
        return Stream.ofNullable(verifiedStamps.getIfPresent(name))
                .map(Stamps::toString)
                .toList();
    }

    @Override
    public long length(String name) throws IOException {
        try {
            return Files.size(root.resolve(name));
        } catch (NoSuchFileException lost) {
            throw new FileNotFoundException(root.resolve(name) + " does not exist");
        }
    }

    @Override
    public FileChecksum establish(String name, long bytes) throws IOException {
        FileChecksum written = total(name, bytes);
        FileChecksum found = read(name);
        if (!written.isKnown()) {
            return found.asAdopted();
        }
        return found.confirms(written) ? found : written;
    }

    @Override
    public String identity(String name) {
        return null;
    }

    @Override
    public InputStream open(String name) throws IOException {
        return new FileInputStream(root.resolve(name).toFile());
    }

    @Override
    public boolean mayReplace(String name) {
        return Files.isWritable(root.resolve(name).getParent());
    }

    /** It gets no new checksum file, which a reader might hold against the old bytes. */
    @Override
    public void replace(String name, byte[] bytes) throws IOException {
        Path file = root.resolve(name);
        writeAtomically(file, bytes, file);
    }

    private Stamps stamps(String name) {
        Path file = root.resolve(name);
        return new Stamps(attributes(file), attributes(ChecksumFile.beside(file)));
    }

    /** Changes whenever the file does. Empty if there is none to be seen. */
    private static Map<String, Object> attributes(Path file) {
        try {
            return new TreeMap<>(Files.readAttributes(file, "unix:ino,size,ctime"));
        } catch (IOException absent) {
            return Map.of();
        }
    }

    private FileChecksum total(String name, long bytes) throws IOException {
        try {
            return ChecksumFile.total(Files.readAllBytes(ChecksumFile.beside(root.resolve(name))), bytes);
        } catch (NoSuchFileException absent) {
            return FileChecksum.UNKNOWN;
        }
    }

    private FileChecksum readInto(OutputStream copy, String name) throws IOException {
        var whole = new FileChecksum.Sink();
        try (InputStream in = open(name)) {
            in.transferTo(new TeeOutputStream(whole, copy));
        }
        return whole.checksum();
    }

    /** A draft that a crash leaves belongs to no version, so the next expiry deletes it. */
    private static void writeAtomically(Path target, byte[] bytes, Path accessibleLike) throws IOException {
        Path draft = target.resolveSibling(UUID.randomUUID() + ".draft");
        try {
            try (OutputStream out = LocalDisk.syncedOnClose(draft)) {
                copyAccess(accessibleLike, draft);
                out.write(bytes);
            }
            if (Files.deleteIfExists(ChecksumFile.beside(target))) {
                LocalDisk.sync(target.getParent());
            }
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
            LocalDisk.sync(target.getParent());
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Another user's query must not lock the store's owner out. */
    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(from, PosixFileAttributes.class);
        var access = Files.getFileAttributeView(to, PosixFileAttributeView.class);
        access.setPermissions(wanted.permissions());
        try {
            access.setGroup(wanted.group());
            access.setOwner(wanted.owner());
        } catch (FileSystemException forbidden) {
            // Only root may give a file away.
        }
    }
}
