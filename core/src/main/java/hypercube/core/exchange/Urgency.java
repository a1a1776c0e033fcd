package hypercube.core.exchange;

/** Whether somebody is waiting for an operation. Those that are interactive go first. */
public enum Urgency {
    INTERACTIVE,
    BATCH
}
