package org.apache.hadoop.hdfs.qjournal.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.hdfs.qjournal.client.LeaderTerm.Journal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeaderTermTest {
    private static final long EPOCH = 7;
    private static final Duration FOR_EVER = Duration.ofHours(1);
    private static final Duration BRIEFLY = Duration.ofMillis(100);
    private static final Journal AGREES = () -> EPOCH;
    private static final Journal LAGS = () -> EPOCH - 1;
    private static final Journal HAS_SUCCESSOR = () -> EPOCH + 1;
    private static final Journal DOWN = () -> {
        throw new IOException("refused");
    };

    @Test
    void aMajorityWithoutASuccessorConfirms() {
        assertTrue(confirms(FOR_EVER, AGREES, LAGS, DOWN));
        assertTrue(confirms(FOR_EVER, AGREES, AGREES, HAS_SUCCESSOR));
    }

    @Test
    void aMinorityDoesNot() {
        assertFalse(confirms(BRIEFLY, AGREES, DOWN, DOWN));
        assertFalse(confirms(BRIEFLY, AGREES, DOWN, HAS_SUCCESSOR));
    }

    @Test
    void aSuccessorEndsTheWait() {
        assertFalse(confirms(FOR_EVER, AGREES, HAS_SUCCESSOR, HAS_SUCCESSOR));
    }

    @Test
    void anAnswerFromBeforeAPauseConfirmsNoLaterCall() throws Exception {
        var promised = new AtomicLong(EPOCH);
        var answered = new CountDownLatch(1);
        var resumed = new CountDownLatch(1);
        Journal delayed = () -> {
            long answer = promised.get();
            answered.countDown();
            resumed.await();
            return answer;
        };
        try (var term = LeaderTerm.begin(EPOCH, List.of(delayed), FOR_EVER)) {
            new Thread(term::confirm).start();
            answered.await();
            promised.incrementAndGet();

            var later = new FutureTask<>(term::confirm);
            var caller = new Thread(later);
            caller.start();
            while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            resumed.countDown();
            assertFalse(later.get());
        }
    }

    private static boolean confirms(Duration patience, Journal... journals) {
        try (var term = LeaderTerm.begin(EPOCH, List.of(journals), patience)) {
            return term.confirm();
        }
    }
}
