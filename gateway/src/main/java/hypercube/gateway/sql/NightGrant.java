package hypercube.gateway.sql;

import hypercube.core.schedule.QueryLease;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.ResultPublisher;
import java.util.Optional;

/**
 * What a night gives a procedure that it calls, and no client can.
 *
 * @param turn the query's, which has come already
 * @param lastRename publishes a result, through the night's fence if it has one
 */
record NightGrant(Optional<QueryLease> turn, ResultPublisher.LastRename lastRename) {
    static final NightGrant NONE = new NightGrant(Optional.empty(), GatewayFiles::rename);
}
