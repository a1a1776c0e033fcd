package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A request that publishes something, and is safe to repeat at another gateway.
 *
 * @param noun what the request is called in messages
 * @param advice tells the user what to do if its outcome is unknown
 */
record RepeatableWrite(String noun, String advice) {
    /**
     * An attempt that has been sent is in doubt until a gateway reports success, or the attempt's own gateway answers that
     * nothing was published. Doubt that remains is thrown as OUTCOME_UNKNOWN.
     *
     * @param prepare readies each gateway's session, and publishes nothing
     */
    <T> T send(FailoverSession gateways, Consumer<GatewaySession> prepare, Function<GatewaySession, T> attempt) {
        AtomicBoolean inDoubt = new AtomicBoolean();
        try {
            return gateways.withFailover(gateway -> {
                prepare.accept(gateway);
                try {
                    return attempt.apply(gateway);
                } catch (RuntimeException failed) {
                    if (!GatewaySession.isAnswer(failed)) {
                        inDoubt.set(true);
                        if (!gateways.isEmbedded()) {
                            gateway.giveUp("its answer to a %s did not arrive".formatted(noun));
                        }
                    }
                    throw failed;
                }
            });
        } catch (RuntimeException thrown) {
            CodedFailure failure = CodedFailure.of(thrown);
            if (inDoubt.get() || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                throw new CodedException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The %s may have been saved. %s (%s)".formatted(noun, advice, failure.message()));
            }
            throw failure.exception();
        }
    }
}
