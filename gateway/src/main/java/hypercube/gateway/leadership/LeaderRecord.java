package hypercube.gateway.leadership;

/**
 * What the gateways keep in ZooKeeper.
 *
 * @param leader the active gateway
 * @param offered whether it wants a standby to take over
 */
record LeaderRecord(GatewayIdentity leader, long epoch, boolean offered) {
    static LeaderRecord first(GatewayIdentity leader) {
        return new LeaderRecord(leader, System.currentTimeMillis(), false);
    }

    LeaderRecord takenBy(GatewayIdentity successor) {
        return new LeaderRecord(successor, Math.max(epoch + 1, System.currentTimeMillis()), false);
    }

    LeaderRecord withEpochAbove(long floor) {
        return new LeaderRecord(leader, Math.max(epoch, floor + 1), offered);
    }

    LeaderRecord withOffer(boolean offering) {
        return new LeaderRecord(leader, epoch, offering);
    }
}
