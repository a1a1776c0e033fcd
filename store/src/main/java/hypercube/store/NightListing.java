package hypercube.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.hadoop.fs.ChecksumFileSystem;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * A named night as a backup finds it. A night keeps replacing its log and its page, so those are taken before its results
 * are listed. They then call no result complete that the listing lacks, however long the copying takes.
 *
 * @param files those that never change, by their names in the night's folder
 * @param texts the log and the page by their names, compressed and in Base64
 */
public record NightListing(List<String> files, SortedMap<String, String> texts) {
    private static final String LOG = "night.json";
    private static final List<String> REPLACED = List.of("night.html", LOG);
    private static final ObjectMapper JSON = JsonMappers.create();
    private static final Pattern DRAFT_FOLDER = Pattern.compile("\\.owner(-[0-9a-f-]{36})?|(.*/)?\\.[^/]+\\.drafts");
    private static final Pattern LEFT_OUT_FILE = Pattern.compile("(?s)\\..*|[0-9a-f-]{36}\\.draft");

    /** By the folder of each night that has not expired. */
    static SortedMap<String, NightListing> allIn(StoreDisk store) throws IOException {
        List<String> folders = foldersIn(store);
        List<NightListing> listings = ParallelIo.map(folders, NightArchives.NIGHTS_AT_ONCE, night -> of(store, night));
        var nights = new TreeMap<String, NightListing>();
        for (int place = 0; place < folders.size(); place++) {
            nights.put(folders.get(place), listings.get(place));
        }
        return nights;
    }

    /** Those of the nights that have not expired. */
    static List<String> foldersIn(StoreDisk store) throws IOException {
        var folders = new ArrayList<String>();
        for (StoreDisk.Entry owner : store.list(NightArchives.FOLDER)) {
            for (StoreDisk.Entry entry : store.list(NightArchives.FOLDER + "/" + owner.name())) {
                String night = NightArchives.FOLDER + "/" + owner.name() + "/" + entry.name();
                if (NightArchives.NIGHT.matcher(night).matches() && !store.exists(night + NightArchives.EXPIRED)) {
                    folders.add(night);
                }
            }
        }
        return folders;
    }

    /** Leaves out drafts, checksum files and the mark of the gateway that runs the night. A result appears by one rename. */
    static List<String> filesOf(StoreDisk store, String night) throws IOException {
        return filesBelow(rawSystemOf(store), store.path(night), "");
    }

    private static FileSystem rawSystemOf(StoreDisk store) throws IOException {
        FileSystem any = LocationParser.fileSystemOf(store.root(), store.hadoop());
        return any instanceof ChecksumFileSystem checked ? checked.getRawFileSystem() : any;
    }

    Stream<String> names() {
        return Stream.concat(files.stream(), texts.keySet().stream());
    }

    InputStream openText(String name) throws IOException {
        return new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(texts.get(name))));
    }

    /** Fails unless each result that the log calls complete is listed. A night saves its log before its first result. */
    void requireLoggedResults(String night) throws IOException {
        if (!texts.containsKey(LOG)) {
            if (files.stream().anyMatch(name -> name.endsWith("/" + ResultReport.FILE))) {
                throw damagedLog(night);
            }
            return;
        }
        JsonNode queries;
        try (InputStream log = openText(LOG)) {
            queries = JSON.readTree(log).path("queries");
        } catch (IOException malformed) {
            throw damagedLog(night);
        }
        if (!queries.isArray()) {
            throw damagedLog(night);
        }
        Set<String> listed = Set.copyOf(files);
        for (JsonNode query : queries) {
            String name = query.path("name").asText();
            String report = name + "/" + ResultReport.FILE;
            // A night that was restored on HDFS has escaped colons in its folders' names, but not in its log.
            if (query.path("status").asText().equals("complete")
                    && !listed.contains(report)
                    && !listed.contains(report.replace(":", "%3A"))) {
                throw ResultReport.damaged(night + "/" + name, "its report is lost");
            }
        }
    }

    private static CodedException damagedLog(String night) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "%s/%s is lost or damaged. Put it back, or drop its night.".formatted(night, LOG));
    }

    private static NightListing of(StoreDisk store, String night) throws IOException {
        var texts = new TreeMap<String, String>();
        for (String name : REPLACED) {
            // A query may have taken the page's name for its result's folder.
            if (store.exists(night + "/" + name)
                    && rawSystemOf(store)
                            .getFileStatus(store.path(night + "/" + name))
                            .isFile()) {
                var packed = new ByteArrayOutputStream();
                try (InputStream in = DiskChecksums.of(store).open(night + "/" + name);
                        OutputStream out = new GZIPOutputStream(packed)) {
                    in.transferTo(out);
                }
                texts.put(name, Base64.getEncoder().encodeToString(packed.toByteArray()));
            }
        }
        List<String> files = filesOf(store, night);
        return new NightListing(
                files.stream().filter(name -> !REPLACED.contains(name)).toList(), texts);
    }

    private static List<String> filesBelow(FileSystem system, Path folder, String prefix) throws IOException {
        var files = new ArrayList<String>();
        for (FileStatus entry : system.listStatus(folder)) {
            String name = entry.getPath().getName();
            if (entry.isFile() && !LEFT_OUT_FILE.matcher(name).matches()) {
                files.add(prefix + name);
            } else if (entry.isDirectory()
                    && !DRAFT_FOLDER.matcher(prefix + name).matches()) {
                files.addAll(filesBelow(system, entry.getPath(), prefix + name + "/"));
            }
        }
        return files;
    }
}
