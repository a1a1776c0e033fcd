package hypercube.gateway.leadership;

/**
 * What the gateways keep in ZooKeeper, and the rules by which each of them changes it.
 *
 * @param leader the active gateway
 * @param claimant a standby that has asked for the lead, or null
 * @param offered whether the leader wants the claimant, or else any standby, to take over
 */
record LeaderRecord(GatewayIdentity leader, GatewayIdentity claimant, boolean offered) {
    static LeaderRecord ledBy(GatewayIdentity leader) {
        return new LeaderRecord(leader, null, false);
    }

    /** The record as the leader wants it. An offer that nobody took ends the claim too, since its claimant is gone. */
    LeaderRecord revisedByLeader(boolean offering) {
        return offered && !offering ? ledBy(leader) : new LeaderRecord(leader, claimant, offering);
    }

    /** The record as a standby wants it. */
    LeaderRecord revisedBy(GatewayIdentity standby, boolean leaderIsGone, boolean claiming) {
        if (leaderIsGone || offered && (claimant == null || claimant.equals(standby))) {
            return ledBy(standby);
        }
        return claiming && claimant == null ? new LeaderRecord(leader, standby, false) : this;
    }
}
