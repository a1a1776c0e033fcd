package hypercube.gateway.night;

import static hypercube.store.NightArchives.EXPIRED;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.query.ServerContext;
import hypercube.store.NightArchives;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkConf;

/**
 * The nights that the store keeps, each in a folder {@code OWNER/NAME@BEGUN} where no analyst can write. One listing
 * therefore gives an owner's nights in order. A night expires when a mark appears beside its folder. Its files are deleted
 * later, so that the queries which have found them can end.
 */
public record NamedNights(Path root) {
    /** The owner of all operators' nights. No analyst can have this name. */
    public static final String OPERATORS = "admin";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,99}");
    private static final Pattern FOLDER = Pattern.compile("(" + NAME + ")@([0-9]{1,18})");

    public static NamedNights of(SparkConf conf) throws IOException {
        Path root = ServerContext.folder(conf, NightArchives.FOLDER);
        return new NamedNights(GatewayFiles.of(root).makeQualified(root));
    }

    public static String requireName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' cannot name a night. Begin with a letter or a digit, and use up to 100 of those, '_', '.' and '-'."
                            .formatted(name));
        }
        return name;
    }

    public List<String> owners() throws IOException {
        return entriesOf(root).map(entry -> entry.getPath().getName()).toList();
    }

    /** Those that have not expired, the latest first. Any text may be given as the owner. */
    public List<NamedNight> of(String owner) throws IOException {
        Set<String> entries =
                entriesOf(owner).map(entry -> entry.getPath().getName()).collect(Collectors.toSet());
        return entries.stream()
                .filter(entry -> !entries.contains(entry + EXPIRED))
                .map(FOLDER::matcher)
                .filter(Matcher::matches)
                .map(found -> night(owner, found.group(1), Long.parseLong(found.group(2))))
                .sorted(NamedNight.LATEST_FIRST)
                .toList();
    }

    /** Those that may hold results of this analyst: their own, and the operators'. */
    public List<NamedNight> concerning(String analyst) throws IOException {
        var nights = new ArrayList<>(of(OPERATORS));
        if (!analyst.equals(OPERATORS)) {
            nights.addAll(of(analyst));
        }
        nights.sort(NamedNight.LATEST_FIRST);
        return nights;
    }

    public Optional<NamedNight> find(String owner, String name) throws IOException {
        return of(owner).stream().filter(night -> night.name().equals(name)).findFirst();
    }

    /** The night whose folder this is, if it is a named night's. It may have expired. */
    public Optional<NamedNight> at(String place) {
        var folder = new Path(place);
        Matcher name = FOLDER.matcher(folder.getName());
        return name.matches() && root.equals(folder.getParent().getParent())
                ? Optional.of(night(folder.getParent().getName(), name.group(1), Long.parseLong(name.group(2))))
                : Optional.empty();
    }

    /**
     * The night of this name, which is begun if there is none. Callers that begin it together agree on its folder through a
     * file that only one can create. That file is removed only once the folder exists, so a late caller finds the folder.
     */
    public NamedNight open(String owner, String name) throws IOException {
        var proposal = new Path(new Path(root, owner), requireName(name) + ".beginning");
        if (find(owner, name).isEmpty()) {
            // The clocks of two gateways may disagree.
            long afterLatest = concerning(owner).stream()
                    .mapToLong(night -> night.begunEpochMillis() + 1)
                    .findFirst()
                    .orElse(0);
            GatewayFiles.createIfAbsent(proposal, Long.toString(Math.max(afterLatest, System.currentTimeMillis())));
            Optional<Long> begun = timeIn(proposal);
            if (begun.isPresent() && find(owner, name).isEmpty()) {
                Path folder = night(owner, name, begun.get()).folder();
                GatewayFiles.of(folder).mkdirs(folder);
                GatewayFiles.syncFolders(folder);
            }
        }
        GatewayFiles.delete(proposal, false);
        return find(owner, name)
                .orElseThrow(() -> new CodedException(
                        ErrorCode.LIMIT_REACHED, "The night %s was dropped as it began. Try again.".formatted(name)));
    }

    /** No query finds the night after this. */
    public void expire(NamedNight night) throws IOException {
        GatewayFiles.createIfAbsent(night.folder().suffix(EXPIRED), "");
    }

    /** Deletes the files of the owner's nights that had expired by then. */
    public void deleteExpiredBy(String owner, Instant time) throws IOException {
        for (FileStatus mark : entriesOf(owner).toList()) {
            String path = mark.getPath().toString();
            if (path.endsWith(EXPIRED) && mark.getModificationTime() <= time.toEpochMilli()) {
                GatewayFiles.delete(new Path(StringUtils.substringBeforeLast(path, EXPIRED)), true);
                GatewayFiles.syncFolders(mark.getPath().getParent());
                GatewayFiles.delete(mark.getPath(), false);
            }
        }
    }

    private NamedNight night(String owner, String name, long begun) {
        return new NamedNight(owner, name, begun, new Path(new Path(root, owner), name + "@" + begun));
    }

    private Stream<FileStatus> entriesOf(String owner) throws IOException {
        return NAME.matcher(owner).matches() ? entriesOf(new Path(root, owner)) : Stream.empty();
    }

    private static Stream<FileStatus> entriesOf(Path folder) throws IOException {
        try {
            return Stream.of(GatewayFiles.list(folder));
        } catch (FileNotFoundException noneYet) {
            return Stream.empty();
        }
    }

    private static Optional<Long> timeIn(Path proposal) throws IOException {
        try {
            return Optional.of(
                    Long.valueOf(new String(GatewayFiles.read(proposal, 0, Long.SIZE), StandardCharsets.US_ASCII)));
        } catch (FileNotFoundException anotherHasMadeTheFolder) {
            return Optional.empty();
        }
    }
}
