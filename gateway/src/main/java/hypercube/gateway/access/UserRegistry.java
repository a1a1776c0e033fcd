package hypercube.gateway.access;

import com.google.common.hash.Hashing;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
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
 */
public final class UserRegistry {
    private static final User ADMIN = User.operator("admin");
    private static final Duration TRUSTED = Duration.ofMinutes(1);
    private static final int MAX_FILE_BYTES = 4096;
    private static final int SECRET_BYTES = 24;
    private static final Pattern SECRET = Pattern.compile("(?<=\\.)[0-9a-f]{" + 2 * SECRET_BYTES + "}");
    private static final String HIDDEN = "[token]";

    private record StoredUser(User user, String tokenHash) {}

    private record Copy(Map<String, StoredUser> byName, Map<String, Long> modifiedMillis, long readNanos) {}

    private final Path folder;
    private final String adminToken;
    private final String adminHash;
    private volatile Copy copy = new Copy(Map.of(), Map.of(), System.nanoTime() - TRUSTED.toNanos());

    public UserRegistry(Path folder, String adminToken) {
        this.folder = folder;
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
        if (System.nanoTime() - known.readNanos() >= TRUSTED.toNanos()) {
            throw new CodedException(ErrorCode.STORAGE_UNAVAILABLE, "The list of users cannot be read. Try later.");
        }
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
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        String token = user.name() + "." + HexFormat.of().formatHex(secret);
        write(new StoredUser(user, hash(token)));
        return token;
    }

    /** Keeps the token. */
    public synchronized User change(String name, UnaryOperator<User> change) throws IOException {
        StoredUser old = existing(name);
        User user = change.apply(old.user());
        write(new StoredUser(user, old.tokenHash()));
        return user;
    }

    public synchronized User revoke(String name) throws IOException {
        User user = existing(name).user();
        GatewayFiles.of(folder).delete(file(name), false);
        refresh();
        return user;
    }

    public synchronized void refresh() throws IOException {
        long startNanos = System.nanoTime();
        var byName = new HashMap<String, StoredUser>();
        var modifiedMillis = new HashMap<String, Long>();
        for (FileStatus file : list()) {
            String name = file.getPath().getName();
            boolean same = Long.valueOf(file.getModificationTime())
                    .equals(copy.modifiedMillis().get(name));
            byName.put(name, same ? copy.byName().get(name) : read(file.getPath()));
            modifiedMillis.put(name, file.getModificationTime());
        }
        copy = new Copy(byName, modifiedMillis, startNanos);
    }

    private FileStatus[] list() throws IOException {
        try {
            return GatewayFiles.of(folder)
                    .listStatus(folder, file -> !file.getName().startsWith("."));
        } catch (FileNotFoundException noUsersYet) {
            return new FileStatus[0];
        }
    }

    private StoredUser existing(String name) throws IOException {
        refresh();
        return Optional.ofNullable(copy.byName().get(name))
                .orElseThrow(() -> new CodedException(ErrorCode.BAD_OPTION, "There is no user '" + name + "'."));
    }

    private void write(StoredUser entry) throws IOException {
        String name = entry.user().name();
        GatewayFiles.replace(file(name), Json.write(entry));
        // Two writes in one millisecond look alike in a listing.
        var modifiedMillis = new HashMap<>(copy.modifiedMillis());
        modifiedMillis.remove(name);
        copy = new Copy(copy.byName(), modifiedMillis, copy.readNanos());
        refresh();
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

    private static StoredUser read(Path file) throws IOException {
        return Json.read(
                new String(GatewayFiles.read(file, 0, MAX_FILE_BYTES), StandardCharsets.UTF_8), StoredUser.class);
    }

    static String hash(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
    }
}
