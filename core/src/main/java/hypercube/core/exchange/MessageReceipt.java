package hypercube.core.exchange;

/** A member's answer to a message. */
public enum MessageReceipt {
    TAKEN,
    /** Taken, but the receiver has so much to relay that it wants no more for now. */
    FULL,
    /** The message was for another member, which did not answer. */
    NOT_PASSED_ON
}
