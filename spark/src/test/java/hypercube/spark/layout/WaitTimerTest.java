package hypercube.spark.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WaitTimerTest {
    private long nowSeconds = 5;
    private final WaitTimer timer = new WaitTimer(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

    @Test
    void overlappingWaitsCountOnceAndTheTimeBetweenWaitsNotAtAll() {
        timer.during(() -> {
            nowSeconds += 1;
            timer.during(() -> nowSeconds += 2);
            assertEquals(3, timer.seconds());
            return nowSeconds += 4;
        });
        nowSeconds += 100;
        assertThrows(
                IllegalStateException.class,
                () -> timer.during(() -> {
                    nowSeconds += 8;
                    throw new IllegalStateException();
                }));
        nowSeconds += 100;
        assertEquals(15, timer.seconds());
    }
}
