package hypercube.spark;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.duckdb.DuckDBConnection;

/** An oracle that shares no code with Spark or with us. */
public final class DuckDb implements AutoCloseable {
    private final DuckDBConnection connection;
    private final Duration patience;

    public DuckDb(int threads) throws SQLException {
        this(threads, Duration.ofMinutes(5));
    }

    /** @param patience a query that takes longer fails */
    public DuckDb(int threads, Duration patience) throws SQLException {
        this.connection = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
        this.patience = patience;
        execute("SET threads = %d; SET memory_limit = '4GB'; SET TimeZone = 'UTC'".formatted(threads));
        execute("SET temp_directory = ''");
        execute("SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
    }

    public synchronized void execute(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    public void createText(String table, List<String> columns, List<List<String>> rows) throws SQLException {
        execute("CREATE OR REPLACE TABLE %s (%s STRING)".formatted(table, String.join(" STRING, ", columns)));
        try (var appender = connection.createAppender(DuckDBConnection.DEFAULT_SCHEMA, table)) {
            for (var row : rows) {
                appender.beginRow();
                for (String text : row) appender.append(text);
                appender.endRow();
            }
        }
    }

    public synchronized Answer answer(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.setQueryTimeout((int) patience.toSeconds());
            return Answer.of(statement.executeQuery(sql));
        }
    }

    /** By the slower plan that follows the text, since DuckDB's optimiser has bugs of its own. */
    public synchronized Answer answerAsWritten(String sql) throws SQLException {
        execute("PRAGMA disable_optimizer");
        try {
            return answer(sql);
        } finally {
            execute("PRAGMA enable_optimizer");
        }
    }

    /** The names of the types of a query's columns. The query is not run. */
    public List<String> types(String sql) throws SQLException {
        return answer("SELECT column_type FROM (DESCRIBE " + sql + ")").rows();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
