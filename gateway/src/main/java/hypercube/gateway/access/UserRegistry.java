package hypercube.gateway.access;

import com.google.common.hash.Hashing;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.store.TableName;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * The users and the hashes of their tokens: a file for each in the shared storage, so that all gateways agree.
 *
 * <p>Requests are checked against a copy in memory. A copy that could not be refreshed for a while may still hold a
 * revoked token, so then only {@code admin} gets in.
 *
 * <p>Gateways share no lock, so no change writes back what it has read. A limit that is changed has a file of its own,
 * which is named after the token's hash and so ends with that token.
 */
public final class UserRegistry {
    private static final User ADMIN = User.operator("admin");
    private static final Duration TRUSTED = Duration.ofMinutes(1);
    private static final int MAX_FILE_BYTES = 4096;
    private static final int SECRET_BYTES = 24;
    private static final Pattern SECRET = Pattern.compile("(?<=\\.)[0-9a-f]{" + 2 * SECRET_BYTES + "}");
    private static final String HIDDEN = "[token]";
    private static final String QUERIES = ".queries";
    private static final String ROWS = ".rows";

    private record StoredUser(User user, String tokenHash) {}

    private record StoredText(String text, long modifiedMillis) {}

    private record Copy(Map<String, StoredUser> byName, long readNanos) {}

    private final Path folder;
    private final Path limitsFolder;
    private final Map<String, StoredText> textsByFileName = new HashMap<>();
    private final String adminToken;
    private final String adminHash;
    private volatile Copy copy = new Copy(Map.of(), System.nanoTime() - TRUSTED.toNanos());

    public UserRegistry(Path folder, String adminToken) {
        this.folder = folder;
        this.limitsFolder = new Path(folder, ".limits");
        this.adminToken = adminToken;
        this.adminHash = hash(adminToken);
    }

    /** A token is its user's name, a dot, and a secret. */
    public User authenticate(String token) {
        String hash = hash(token);
        if (hash.equals(adminHash)) {
            return ADMIN;
        }
        Copy known = copy;
        requireTrusted(known);
        StoredUser entry = known.byName().get(token.substring(0, Math.max(0, token.lastIndexOf('.'))));
        if (entry == null || !entry.tokenHash().equals(hash)) {
            throw new CodedException(ErrorCode.BAD_CREDENTIALS, "The token is unknown or has been revoked.");
        }
        return entry.user();
    }

    /** The text without the token of {@code admin}, or anything that looks like another user's. */
    public String withoutTokens(String text) {
        return SECRET.matcher(text.replace(adminToken, HIDDEN)).replaceAll(HIDDEN);
    }

    /** Checks the submitter of stored work. Nobody is called unknown on the word of a copy that is not trusted. */
    public void requireSubmitter(String name, RequestToken token) {
        boolean isAdmin = name.equals(ADMIN.name());
        if (!isAdmin) {
            requireTrusted(copy);
        }
        if (!(isAdmin ? token.hash().equals(adminHash) : stillHas(name, token))) {
            throw new CodedException(
                    ErrorCode.BAD_CREDENTIALS, "The token of %s has been revoked or replaced.".formatted(name));
        }
    }

    private static void requireTrusted(Copy known) {
        if (System.nanoTime() - known.readNanos() >= TRUSTED.toNanos()) {
            throw new CodedException(ErrorCode.STORAGE_UNAVAILABLE, "The list of users cannot be read. Try later.");
        }
    }

    public Optional<User> named(String name) {
        return name.equals(ADMIN.name())
                ? Optional.of(ADMIN)
                : Optional.ofNullable(copy.byName().get(name)).map(StoredUser::user);
    }

    /** False once this gateway has learnt that the token is revoked or replaced. */
    public boolean stillHas(String name, RequestToken token) {
        StoredUser entry = copy.byName().get(name);
        return name.equals(ADMIN.name()) || entry != null && entry.tokenHash().equals(token.hash());
    }

    public List<User> all() {
        return copy.byName().values().stream()
                .map(StoredUser::user)
                .sorted(Comparator.comparing(User::name))
                .toList();
    }

    /** Returns the user's new token, which is kept nowhere. Any earlier one stops working. */
    public synchronized String add(User user) throws IOException {
        if (user.name().equals(TableName.DEFAULT_SCHEMA)
                && !user.mayDoAnything()
                && named(user.name()).filter(old -> !old.mayDoAnything()).isEmpty()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' cannot be an analyst's name, since everybody's schema has it.".formatted(user.name()));
        }
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        String token = user.name() + "." + HexFormat.of().formatHex(secret);
        Optional<StoredUser> old = Optional.ofNullable(copy.byName().get(user.name()));
        write(file(user.name()), Json.write(new StoredUser(user, hash(token))));
        if (old.isPresent()) {
            deleteLimits(old.get());
        }
        refresh();
        return token;
    }

    /** Changes only the limits, and keeps the token. */
    public synchronized User change(String name, UnaryOperator<User> change) throws IOException {
        StoredUser old = existing(name);
        User user = change.apply(old.user());
        if (user.queries() != old.user().queries()) {
            write(limitFile(old, QUERIES), Integer.toString(user.queries()));
        }
        if (user.estimatedRows() != old.user().estimatedRows()) {
            write(limitFile(old, ROWS), Long.toString(user.estimatedRows()));
        }
        refresh();
        return user;
    }

    public synchronized User revoke(String name) throws IOException {
        StoredUser old = existing(name);
        GatewayFiles.delete(file(name), false);
        deleteLimits(old);
        refresh();
        return old.user();
    }

    public synchronized void refresh() throws IOException {
        long startNanos = System.nanoTime();
        Map<String, String> limits = readAll(limitsFolder);
        Map<String, String> users = readAll(folder);
        textsByFileName.keySet().removeIf(name -> !limits.containsKey(name) && !users.containsKey(name));
        var byName = new HashMap<String, StoredUser>();
        users.forEach((name, text) -> byName.put(name, limited(Json.read(text, StoredUser.class), limits)));
        copy = new Copy(byName, startNanos);
    }

    private static StoredUser limited(StoredUser added, Map<String, String> limits) {
        User user = added.user();
        String queries = limits.get(added.tokenHash() + QUERIES);
        String rows = limits.get(added.tokenHash() + ROWS);
        return new StoredUser(
                new User(
                        user.name(),
                        user.role(),
                        queries == null ? user.queries() : Integer.parseInt(queries),
                        rows == null ? user.estimatedRows() : Long.parseLong(rows)),
                added.tokenHash());
    }

    /** The texts of a folder's files, by their names. Only those that have changed are read again. */
    private Map<String, String> readAll(Path parent) throws IOException {
        var texts = new HashMap<String, String>();
        for (FileStatus file : list(parent)) {
            String name = file.getPath().getName();
            StoredText known = textsByFileName.get(name);
            if (known == null || known.modifiedMillis() != file.getModificationTime()) {
                byte[] bytes;
                try {
                    bytes = GatewayFiles.read(file.getPath(), 0, MAX_FILE_BYTES);
                } catch (FileNotFoundException justRevoked) {
                    continue;
                }
                known = new StoredText(new String(bytes, StandardCharsets.UTF_8), file.getModificationTime());
                textsByFileName.put(name, known);
            }
            texts.put(name, known.text());
        }
        return texts;
    }

    private static FileStatus[] list(Path parent) throws IOException {
        try {
            return GatewayFiles.list(parent, file -> !file.getName().startsWith("."));
        } catch (FileNotFoundException noneYet) {
            return new FileStatus[0];
        }
    }

    private StoredUser existing(String name) throws IOException {
        refresh();
        return Optional.ofNullable(copy.byName().get(name))
                .orElseThrow(() -> new CodedException(ErrorCode.BAD_OPTION, "There is no user '" + name + "'."));
    }

    private void write(Path file, String text) throws IOException {
        GatewayFiles.replace(file, text);
        // Two writes in one millisecond look alike in a listing.
        textsByFileName.remove(file.getName());
    }

    private Path limitFile(StoredUser entry, String limit) {
        return new Path(limitsFolder, entry.tokenHash() + limit);
    }

    private void deleteLimits(StoredUser entry) throws IOException {
        for (String limit : List.of(QUERIES, ROWS)) {
            GatewayFiles.delete(limitFile(entry, limit), false);
        }
    }

    private Path file(String name) {
        if (!name.matches("[a-z0-9][a-z0-9_.-]{0,62}") || name.equals(ADMIN.name())) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' cannot be a user's name. Use up to 63 of a-z, 0-9, '_', '.' and '-', but not 'admin'."
                            .formatted(name));
        }
        return new Path(folder, name);
    }

    static String hash(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }
}
