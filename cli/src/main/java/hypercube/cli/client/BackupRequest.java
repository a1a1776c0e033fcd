package hypercube.cli.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.Json;
import hypercube.store.Backup;
import hypercube.store.Inventory;
import hypercube.store.disk.LocationParser;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Row;

/**
 * A copy of the store, out of it or into it. The files pass through this process only if the cluster cannot see the folder.
 *
 * @param folder a path on this machine, or a URL
 */
public record BackupRequest(String folder, Optional<Long> version) {
    /** @param version the latest in the copy */
    public record Copied(String status, long version, long versions, int files) {
        public String text() {
            return (versions == 1 ? "version %2$d" : "%,d versions, up to version %d").formatted(versions, version)
                    + ", in %,d files".formatted(files);
        }
    }

    /** What an operator must copy by other means. */
    public String leftOut() {
        return (version.isPresent() ? "named nights, " : "")
                + "a secure cluster's users, and the results that were published with --out";
    }

    public Copied backUp(FailoverSession gateways) {
        if (LocationParser.isUrl(folder)) {
            return backUpAtGateway(folder, gateways);
        }
        Backup backup = Backup.at(LocationParser.onDisk(folder).toString(), new Configuration());
        backup.requireFree();
        return gateways.seeLocalFiles()
                ? backUpAtGateway(backup.folder().toString(), gateways)
                : download(backup, gateways);
    }

    public Copied restore(FailoverSession gateways) {
        var source = new LoadSourceArgument("backup", folder);
        if (!LocationParser.isUrl(folder) && !Files.isDirectory(Path.of(folder))) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, folder + " is not a folder.");
        }
        return Uploads.during(
                List.of(source),
                gateways,
                located -> call("restore", withVersion("url", located.get(0).url()), "Run it again.", gateways));
    }

    private Copied backUpAtGateway(String url, FailoverSession gateways) {
        Map<String, Object> arguments = new HashMap<>(withVersion("out", url));
        arguments.put("key", UUID.randomUUID().toString());
        return call(
                "backup", arguments, "If its folder has appeared, it is complete. Otherwise run it again.", gateways);
    }

    private static Copied call(
            String procedure, Map<String, Object> arguments, String advice, FailoverSession gateways) {
        Row copied = new RepeatableWrite(procedure, advice)
                .send(gateways, gateway -> {}, gateway -> gateway.call(procedure, arguments))
                .get(0);
        return new Copied("complete", copied.getLong(0), copied.getLong(1), copied.getInt(2));
    }

    /** The pins are in the store, so the download goes on at another gateway if this one is lost. */
    private Copied download(Backup backup, FailoverSession gateways) {
        String pin = "backup-" + UUID.randomUUID();
        try {
            Row listed = gateways.withFailover(gateway -> gateway.call("list_backup", withVersion("name", pin)))
                    .get(0);
            Inventory inventory = Json.read(listed.getString(0), Inventory.class);
            var begun = new AtomicInteger();
            int files = inventory.files().size();
            int all = files
                    + inventory.nights().values().stream()
                            .mapToInt(night -> night.files().size())
                            .sum();
            backup.write(
                    inventory,
                    name -> {
                        gateways.progress()
                                .show(begun.getAndIncrement() / (double) all, "copying %,d files".formatted(all));
                        return open(name, gateways);
                    },
                    pin);
            return new Copied("complete", inventory.latest(), inventory.versions(), files);
        } finally {
            BackgroundThreads.run(() -> gateways.withFailover(gateway -> gateway.call("unpin", Map.of("name", pin))))
                    .exceptionally(leftToLapse -> null)
                    .join();
        }
    }

    private static InputStream open(String name, FailoverSession gateways) {
        return new SequenceInputStream(Iterators.asEnumeration(new AbstractIterator<InputStream>() {
            private long offset;
            private boolean hasEnded;

            @Override
            protected InputStream computeNext() {
                if (hasEnded) {
                    return endOfData();
                }
                Row chunk = gateways.withFailover(
                                gateway -> gateway.call("read_stored", Map.of("name", name, "offset", offset)))
                        .get(0);
                byte[] bytes = chunk.getAs("bytes");
                offset += bytes.length;
                hasEnded = chunk.<Boolean>getAs("is_last");
                return new ByteArrayInputStream(bytes);
            }
        }));
    }

    private Map<String, Object> withVersion(String parameter, String value) {
        return version.<Map<String, Object>>map(number -> Map.of(parameter, value, "version", number))
                .orElse(Map.of(parameter, value));
    }
}
