package hypercube.gateway.result;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class StoreReserveTest {
    @Test
    void oneFullMachineLeavesRoomButOneEmptyMachineMakesNone() {
        assertEquals(90, StoreReserve.roomFor(3, List.of(90L, 90L, 90L)));
        assertEquals(60, StoreReserve.roomFor(3, List.of(90L, 0L, 90L)));
        assertEquals(2, StoreReserve.roomFor(3, List.of(1L, 9000L, 1L)));
        assertEquals(90, StoreReserve.roomFor(1, List.of(90L)));
    }
}
