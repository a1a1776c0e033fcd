package hypercube.spark;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** An oracle that shares no code with Spark or with us. */
public final class DuckDb implements AutoCloseable {
    private static final int TIMEOUT_SECONDS = 300;

    private final Connection connection;

    public DuckDb(int threads) throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
        execute("SET threads = %d; SET memory_limit = '4GB'; SET TimeZone = 'UTC'".formatted(threads));
        execute("SET temp_directory = 'target/duckdb'");
        execute("SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
    }

    public void execute(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    public Answer answer(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.setQueryTimeout(TIMEOUT_SECONDS);
            return Answer.of(statement.executeQuery(sql));
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
