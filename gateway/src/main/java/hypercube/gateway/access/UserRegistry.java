package hypercube.gateway.access;

import com.google.common.hash.Hashing;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.FencedFiles;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.store.TableName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * The users and the hashes of their tokens: a file for each in the shared storage, so that all gateways agree.
 *
 * <p>Requests are checked against a copy in memory. A copy that could not be refreshed for a while may still hold a
 * revoked token, so then only {@code admin} gets in.
 *
 * <p>A user whose files cannot be read is neither let in nor called unknown, since the files may only be away for a moment.
 * What that user has begun goes on, as the files were last read. The other users are not affected.
 *
 * <p>Gateways share no lock, so no change writes back what it has read. A limit that is changed has a file of its own,
 * which is named after the token's hash and so ends with that token.
 */
public final class UserRegistry {
    private static final User ADMIN = User.operator("admin");
    private static final Duration TRUSTED = Duration.ofMinutes(1);
    private static final int SECRET_BYTES = 24;
    private static final Pattern SECRET = Pattern.compile("(?<=\\.)[0-9a-f]{" + 2 * SECRET_BYTES + "}");
    private static final String HIDDEN = "[token]";
    private static final String QUERIES = ".queries";
    private static final String ROWS = ".rows";

    private record StoredUser(User user, String tokenHash) {}

    /** @param byName has an unreadable user as last read, if that ever was */
    private record Copy(Map<String, StoredUser> byName, Set<String> unreadable, long readNanos) {}

    private final Path folder;
    private final Path limitsFolder;
    private final FolderTexts users;
    private final FolderTexts limits;
    private final String adminToken;
    private final String adminHash;
    private volatile Copy copy = new Copy(Map.of(), Set.of(), System.nanoTime() - TRUSTED.toNanos());

    public UserRegistry(Path folder, String adminToken) {
        this.folder = folder;
        this.limitsFolder = new Path(folder, ".limits");
        this.users = new FolderTexts(folder);
        this.limits = new FolderTexts(limitsFolder);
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
        String name = token.substring(0, Math.max(0, token.lastIndexOf('.')));
        requireTrusted(known, name);
        StoredUser entry = known.byName().get(name);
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
            requireTrusted(copy, name);
        }
        if (!(isAdmin ? token.hash().equals(adminHash) : stillHas(name, token))) {
            throw new CodedException(
                    ErrorCode.BAD_CREDENTIALS, "The token of %s has been revoked or replaced.".formatted(name));
        }
    }

    private static void requireTrusted(Copy known, String name) {
        if (System.nanoTime() - known.readNanos() >= TRUSTED.toNanos()) {
            throw new CodedException(ErrorCode.STORAGE_UNAVAILABLE, "The list of users cannot be read. Try later.");
        }
        if (known.unreadable().contains(name)) {
            throw new CodedException(
                    ErrorCode.STORAGE_UNAVAILABLE,
                    "The record of the user %s cannot be read. Try later. If it stays so, an operator can add the user again, or revoke them."
                            .formatted(name));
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
        users.replace(file(user.name()), Json.write(new StoredUser(user, hash(token))));
        if (old.isPresent()) {
            deleteLimits(old.get());
        }
        refresh();
        return token;
    }

    /** Changes only the limits, and keeps the token. */
    public synchronized User change(String name, UnaryOperator<User> change) throws IOException {
        refresh();
        requireTrusted(copy, name);
        StoredUser old = existing(name);
        User user = change.apply(old.user());
        if (user.queries() != old.user().queries()) {
            limits.replace(limitFile(old, QUERIES), Integer.toString(user.queries()));
        }
        if (user.estimatedRows() != old.user().estimatedRows()) {
            limits.replace(limitFile(old, ROWS), Long.toString(user.estimatedRows()));
        }
        refresh();
        return user;
    }

    /** A user whose file was never read is given back as one who may do nothing. */
    public synchronized User revoke(String name) throws IOException {
        refresh();
        StoredUser old = copy.unreadable().contains(name)
                ? copy.byName().getOrDefault(name, new StoredUser(new User(name, UserRole.ANALYST, 0, 0), ""))
                : existing(name);
        FencedFiles.delete(file(name));
        deleteLimits(old);
        refresh();
        return old.user();
    }

    public synchronized void refresh() throws IOException {
        limits.retryFailed();
        users.retryFailed();
        long startNanos = System.nanoTime();
        Map<String, Optional<String>> limitTexts = limits.read();
        var byName = new HashMap<String, StoredUser>();
        var unreadable = new HashSet<String>();
        users.read().forEach((name, text) -> {
            try {
                byName.put(name, limited(Json.read(text.orElseThrow(), StoredUser.class), limitTexts));
            } catch (RuntimeException unreadOrDamaged) {
                unreadable.add(name);
                Optional.ofNullable(copy.byName().get(name)).ifPresent(last -> byName.put(name, last));
                if (!copy.unreadable().contains(name)) {
                    LoggerFactory.getLogger(UserRegistry.class)
                            .warn(
                                    "The user {} is locked out, since a file of theirs in {} cannot be read",
                                    name,
                                    folder);
                }
            }
        });
        copy = new Copy(byName, unreadable, startNanos);
    }

    /** Throws if a part is missing. A limit that cannot be read must not give way to an earlier one. */
    private static StoredUser limited(StoredUser added, Map<String, Optional<String>> limits) {
        User user = added.user();
        String hash = Objects.requireNonNull(added.tokenHash());
        Function<String, Optional<String>> changed =
                limit -> Optional.ofNullable(limits.get(hash + limit)).map(Optional::orElseThrow);
        return new StoredUser(
                new User(
                        Objects.requireNonNull(user.name()),
                        Objects.requireNonNull(user.role()),
                        changed.apply(QUERIES).map(Integer::parseInt).orElse(user.queries()),
                        changed.apply(ROWS).map(Long::parseLong).orElse(user.estimatedRows())),
                hash);
    }

    private StoredUser existing(String name) {
        return Optional.ofNullable(copy.byName().get(name))
                .orElseThrow(() -> new CodedException(ErrorCode.BAD_OPTION, "There is no user '" + name + "'."));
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
