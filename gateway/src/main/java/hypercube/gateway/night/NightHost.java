package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.quarantine.Quarantine;
import hypercube.gateway.query.ServerContext;
import hypercube.store.disk.LocationParser;
import java.util.Optional;
import org.apache.spark.sql.classic.SparkSession;

/**
 * The gateway, as its nights see it.
 *
 * @param root a session that no client has changed
 * @param address how the log names this gateway
 */
public record NightHost(
        ServerContext serverContext, SparkSession root, String address, Optional<Quarantine> quarantine) {
    /** As the user is now: a role or a limit may have changed since the night was submitted. */
    User user(String name) {
        return serverContext
                .users()
                .map(known -> known.named(name)
                        .orElseThrow(() -> new CodedException(
                                ErrorCode.BAD_CREDENTIALS, "The token of " + name + " has been revoked.")))
                .orElseGet(() -> User.operator(name));
    }

    ResultFolder folderOf(NightSubmission night) {
        return night.clientKeepsFolder()
                ? new ClientFolder(night, serverContext.transferArea())
                : new FencedFolder(
                        LocationParser.writable(night.out()),
                        url -> serverContext.pathGuard().resolve(user(night.user()), url));
    }
}
