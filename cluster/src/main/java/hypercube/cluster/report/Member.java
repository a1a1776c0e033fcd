package hypercube.cluster.report;

import java.util.Optional;

/** One member of a quorum, as its supervisor describes it. {@code disk} is null if the disk is empty. */
public record Member(String machine, Health health, Replica disk) {
    public Optional<Replica> replica() {
        return Optional.ofNullable(disk);
    }
}
