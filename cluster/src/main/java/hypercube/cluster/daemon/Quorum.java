package hypercube.cluster.daemon;

import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Member;
import hypercube.cluster.report.Peers;
import hypercube.cluster.report.Replica;
import java.util.List;
import java.util.Optional;

/** One member's view of the quorum that it belongs to. */
final class Quorum {
    private final Site site;
    private final Role role;
    private final Peers peers;
    private final ColdStart coldStart;

    Quorum(Site site, Role role, Peers peers) {
        this.site = site;
        this.role = role;
        this.peers = peers;
        this.coldStart = new ColdStart(
                site.layout().with(role).size(), site.layout().patience().multipliedBy(2));
    }

    /** Those that answer. */
    List<Member> others() {
        return peers.members(role, site.others(role));
    }

    void admitWithoutLeader(Optional<Replica> own, List<Member> others) throws NotYet {
        var self = new Member(site.machine().name(), Health.of(Health.State.WAITING, ""), own.orElse(null));
        coldStart.admit(self, others, System.nanoTime());
    }
}
