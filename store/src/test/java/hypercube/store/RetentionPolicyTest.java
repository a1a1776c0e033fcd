package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.VersionPin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RetentionPolicyTest {
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);
    private static final CountDownLatch QUERY_STARTED = new CountDownLatch(1);
    private static final CountDownLatch QUERY_MAY_END = new CountDownLatch(1);

    private Fixture it;
    private Store otherGateway;

    @BeforeEach
    void loadThreeVersions(@TempDir Path folder) {
        it = Fixture.in(folder);
        otherGateway = new Store(it.disk(), Duration.ofMinutes(5));
        it.store().load(it.spark(), request(LoadSpec.Mode.REPLACE, "first", "t=" + it.csv("x\n1\n")));
        it.replace("t=" + it.csv("x\n2\n"));
        it.append("t=" + it.csv("x\n3\n"));
    }

    @Test
    void expiresByCountAndAgeAndKeepsTheFilesThatAppendsShare() throws IOException {
        assertEquals(
                List.of(),
                it.store().expire(new RetentionPolicy(1, Duration.ofHours(1))).expired());
        assertEquals(
                List.of(1L),
                it.store().expire(new RetentionPolicy(2, Duration.ZERO)).expired());
        assertEquals(List.of(2L), it.store().expire(ONLY_THE_LATEST).expired());
        it.assertTidy();
        assertEquals(List.of("[2]", "[3]"), it.rows("FROM t"));
        assertFails(ErrorCode.UNKNOWN_VERSION, "Version 1 has expired", () -> otherGateway.pin(1));
        assertEquals(
                1,
                otherGateway
                        .load(it.spark(), request(LoadSpec.Mode.APPEND, "first", "t=x.csv"))
                        .number());
    }

    /** The expirer's clock stands at four seconds after the pin. {@code LeasesTest} shows that renewals come in time. */
    @Test
    void aHoldIsRenewedAndANamedOneLastsUntilItIsReleasedOrLapses() throws Exception {
        it.store().keep(1, "a night", Duration.ofHours(1));
        it.store().keep(1, "a night whose client died", Duration.ofSeconds(2));
        try (VersionPin pin = new Store(it.disk(), Duration.ofSeconds(3)).pin(2)) {
            Instant now = lastRenewal().plusSeconds(4);
            for (int tries = 0; !lastRenewal().plusSeconds(3).isAfter(now); tries++) {
                assertTrue(tries < 1200, "the hold is renewed");
                Thread.sleep(100);
            }
            Interrupted stoppedClock = (call, proceed) -> call.equals("list[leases]")
                    ? it.disk().list("leases").stream()
                            .map(lease ->
                                    lease.name().startsWith("clock.") ? new StoreDisk.Entry(lease.name(), now) : lease)
                            .toList()
                    : proceed.call();
            assertEquals(
                    new ExpiryResult(List.of(), List.of(1L, pin.version().number()), 0),
                    new Store(Interrupted.disk(it.disk(), stoppedClock), Duration.ofMinutes(5))
                            .expire(ONLY_THE_LATEST));
        }
        otherGateway.release("a night");
        assertEquals(List.of(1L, 2L), otherGateway.expire(ONLY_THE_LATEST).expired());
    }

    @Test
    void aQueryHoldsItsVersionForAsLongAsItRuns() throws Exception {
        UDF1<Long, Long> stall = x -> {
            QUERY_STARTED.countDown();
            QUERY_MAY_END.await();
            return x;
        };
        it.spark().udf().register("stall", stall, DataTypes.LongType);
        var query = CompletableFuture.supplyAsync(() -> it.rows("SELECT stall(x) FROM t"));
        try {
            QUERY_STARTED.await();
            Thread.sleep(12_000); // Beyond the grace that any query gets.
            it.replace("t=" + it.csv("x\n4\n"));
            assertEquals(List.of(3L), otherGateway.expire(ONLY_THE_LATEST).held());
        } finally {
            QUERY_MAY_END.countDown();
        }
        assertEquals(List.of("[2]", "[3]"), query.get());
        for (int tries = 0; otherGateway.expire(ONLY_THE_LATEST).expired().isEmpty(); tries++) {
            assertTrue(tries < 300, "the hold ends with the query");
            Thread.sleep(100);
        }
    }

    @Test
    void aReaderThatArrivesAtAnyStepOfAnExpiryEitherHoldsTheVersionOrIsRefused() throws Exception {
        Path row = it.csv("x\n1\n");
        it.store().expire(ONLY_THE_LATEST);
        int held = 0;
        for (int step = 0; step - held < 12; step++) { // Until well after the version is marked.
            long old = it.replace("t=" + row).number() - 1;
            int arrival = step;
            AtomicInteger calls = new AtomicInteger();
            CompletableFuture<VersionPin> reader = new CompletableFuture<>();
            Interrupted arrive = (call, proceed) -> {
                if (calls.getAndIncrement() == arrival) {
                    reader.completeAsync(() -> otherGateway.pin(old))
                            .handle((pin, refusal) -> pin)
                            .completeOnTimeout(null, 200, TimeUnit.MILLISECONDS)
                            .join();
                }
                return proceed.call();
            };
            ExpiryResult expiry =
                    new Store(Interrupted.disk(it.disk(), arrive), Duration.ofMinutes(5)).expire(ONLY_THE_LATEST);
            try (VersionPin pin =
                    reader.exceptionally(RetentionPolicyTest::refused).get()) {
                assertEquals(pin == null, expiry.expired().contains(old), "at step " + step);
                held += pin == null ? 0 : 1;
            }
            it.store().expire(ONLY_THE_LATEST);
        }
        assertTrue(held > 0);
    }

    @Test
    void aRivalThatAppendsAndExpiresAtAnyStepOfAnExpiryLosesNothing() throws IOException {
        Path row = it.csv("x\n0\n");
        it.replace("t=" + row);
        it.store().expire(ONLY_THE_LATEST);
        for (int step = 0; ; step++) {
            it.replace("t=" + row);
            int arrival = step;
            AtomicInteger calls = new AtomicInteger();
            Interrupted arrive = (call, proceed) -> {
                if (calls.getAndIncrement() == arrival) {
                    it.disk().delete("leases"); // This expirer is taken for dead.
                    it.append("t=" + row);
                    otherGateway.expire(ONLY_THE_LATEST);
                }
                return proceed.call();
            };
            new Store(Interrupted.disk(it.disk(), arrive), Duration.ofMinutes(5)).expire(ONLY_THE_LATEST);
            it.assertTidy();
            assertEquals(
                    calls.get() > step ? 2 : 1,
                    it.store().latest().orElseThrow().tables().get("t").rows());
            if (calls.get() <= step) {
                return;
            }
        }
    }

    private Instant lastRenewal() throws IOException {
        return it.disk().list("leases").stream()
                .filter(lease -> lease.name().startsWith("reading-2.3."))
                .findAny()
                .orElseThrow()
                .modified();
    }

    private static VersionPin refused(Throwable refusal) {
        assertEquals(
                ErrorCode.UNKNOWN_VERSION,
                CodedException.in(refusal).orElseThrow().code());
        return null;
    }
}
