package hypercube.gateway.night;

/** A night's query reads the result of another of its queries, which is not complete. The night puts the reader off. */
public final class ResultPendingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String query;

    public ResultPendingException(String query) {
        super("The result of %s is not complete yet.".formatted(query));
        this.query = query;
    }

    String query() {
        return query;
    }
}
