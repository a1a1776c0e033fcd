package org.apache.hadoop.hdfs.qjournal.client;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.hadoop.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A NameNode's time as the leader, which the journals know by its epoch.
 *
 * <p>A successor changes nothing until a majority of the journals has promised it a higher epoch. So if a majority has
 * made no such promise when it is asked, nobody else had changed anything before the question. No clock takes part in
 * that, so it holds however long a process is paused.
 *
 * <p>Each journal has a thread that asks it, so one question is under way at most. The callers that arrive meanwhile share the next.
 */
public final class LeaderTerm implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);
    private static final long RETRY_MILLIS = 100;

    interface Journal extends AutoCloseable {
        long promisedEpoch() throws IOException, InterruptedException;

        @Override
        default void close() {}
    }

    /** The question was sent after every request up to {@code lastRequest} had been made. */
    private record Answer(long lastRequest, long promisedEpoch) {}

    private final long epoch;
    private final int majority;
    private final Duration patience;
    private final Map<Thread, Answer> answersByAsker = new HashMap<>();
    private long lastRequest;
    private boolean closed;

    private LeaderTerm(long epoch, int journals, Duration patience) {
        this.epoch = epoch;
        this.majority = journals / 2 + 1;
        this.patience = patience;
    }

    /** The journals are closed when the term ends. */
    static LeaderTerm begin(long epoch, List<Journal> journals, Duration patience) {
        var term = new LeaderTerm(epoch, journals.size(), patience);
        journals.forEach(journal -> new Daemon(() -> term.keepAsking(journal)).start());
        return term;
    }

    /** True if there was no successor when this was called. False if there is one, or no majority answers in time. */
    public synchronized boolean confirm() {
        long request = ++lastRequest;
        long deadline = System.nanoTime() + patience.toNanos();
        notifyAll();
        try {
            while (!isConfirmed(request) && !hasEnded() && System.nanoTime() - deadline < 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        return isConfirmed(request);
    }

    private boolean isConfirmed(long request) {
        return isMajority(answer -> answer.lastRequest() >= request && answer.promisedEpoch() <= epoch);
    }

    private boolean hasEnded() {
        return closed || isMajority(answer -> answer.promisedEpoch() > epoch);
    }

    private boolean isMajority(Predicate<Answer> counts) {
        return answersByAsker.values().stream().filter(counts).count() >= majority;
    }

    private void keepAsking(Journal journal) {
        try (journal) {
            long answered = 0;
            while (awaitRequestAfter(answered)) {
                try {
                    answered = ask(journal);
                } catch (IOException | RuntimeException failure) {
                    LOG.debug("A journal did not tell its epoch", failure);
                    Thread.sleep(RETRY_MILLIS);
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** False once the term is closed. */
    private synchronized boolean awaitRequestAfter(long answered) throws InterruptedException {
        while (!closed && (lastRequest == answered || isConfirmed(lastRequest))) {
            wait();
        }
        return !closed;
    }

    /** Returns the last request that the answer serves. */
    private long ask(Journal journal) throws IOException, InterruptedException {
        long request;
        synchronized (this) {
            request = lastRequest;
        }
        var answer = new Answer(request, journal.promisedEpoch());
        synchronized (this) {
            answersByAsker.put(Thread.currentThread(), answer);
            notifyAll();
        }
        return request;
    }

    @Override
    public synchronized void close() {
        closed = true;
        notifyAll();
    }
}
