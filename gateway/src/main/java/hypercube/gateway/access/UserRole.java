package hypercube.gateway.access;

public enum UserRole {
    /** Queries the tables, and writes and reads results in a folder of their own. */
    ANALYST,
    /** Does anything that the gateway's own process could. */
    OPERATOR
}
