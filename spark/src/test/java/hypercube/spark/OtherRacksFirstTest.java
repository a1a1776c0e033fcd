package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.hypercube.OtherRacksFirst;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

class OtherRacksFirstTest {
    @Test
    void secondCopiesSpreadOverTheOtherRacksAndTheOwnRackComesLast() {
        var peers = CollectionConverters.asScala(
                        Stream.of("a2", "b1", "b2", "c1").map(this::executor).toList())
                .toList();
        var firstChoices = new HashSet<String>();
        for (int block = 0; block < 200; block++) {
            List<BlockManagerId> order = CollectionConverters.asJava(new OtherRacksFirst()
                    .prioritize(
                            executor("a1"),
                            peers,
                            new scala.collection.mutable.HashSet<>(),
                            new RDDBlockId(1, block),
                            1));
            firstChoices.add(order.get(0).executorId());
            assertEquals("a2", order.get(3).executorId());
        }
        assertEquals(Set.of("b1", "b2", "c1"), firstChoices);
    }

    private BlockManagerId executor(String name) {
        return BlockManagerId.apply(name, name, 7210, Option.apply(name.substring(0, 1)));
    }
}
