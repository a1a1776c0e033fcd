package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.hypercube.BlockPeers;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

class BlockPeersTest {
    private static final int EXECUTORS = 23;

    @Test
    void eachExecutorTakesTheCopiesOfOneInAnotherRack() {
        var all = executors(at -> "host" + at, at -> "rack" + at / 10);
        assertEachIsOnePartner(all);
        all.forEach(
                one -> assertNotEquals(one.topologyInfo(), partnerOf(one, all).topologyInfo()));
    }

    @Test
    void withoutRacksThePartnerIsOnAnotherHost() {
        var all = executors(at -> "host" + at % 5, at -> null);
        assertEachIsOnePartner(all);
        all.forEach(one -> assertNotEquals(one.host(), partnerOf(one, all).host()));
    }

    @Test
    void onOneHostEachStillHasAPartnerOfItsOwn() {
        assertEachIsOnePartner(executors(at -> "host", at -> null));
    }

    @Test
    void aRackWithMostExecutorsStillCopiesToTheOther() {
        var all = executors(at -> "host" + at, at -> "rack" + at / 20);
        all.forEach(
                one -> assertNotEquals(one.topologyInfo(), partnerOf(one, all).topologyInfo()));
    }

    private static void assertEachIsOnePartner(List<BlockManagerId> all) {
        assertEquals(
                EXECUTORS,
                all.stream().map(one -> partnerOf(one, all)).distinct().count());
    }

    private static BlockManagerId partnerOf(BlockManagerId one, List<BlockManagerId> all) {
        var others = all.stream().filter(other -> other != one).toList();
        return BlockPeers.inOrder(one, CollectionConverters.asScala(others).toSeq())
                .head();
    }

    private static List<BlockManagerId> executors(IntFunction<String> hosts, IntFunction<String> racks) {
        return IntStream.range(0, EXECUTORS)
                .mapToObj(at -> BlockManagerId.apply("" + at, hosts.apply(at), 1 + at, Option.apply(racks.apply(at))))
                .toList();
    }
}
