package tideline.mirror;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection to PostgreSQL, always inside a transaction, and the schema that the mirror's tables are in. */
final class PostgresSession implements AutoCloseable {
    /** The classes of SQLSTATE for a lost connection, a conflict, a lack of resources, a shutdown, and a failing disk; and a standby, a lock, and a database that takes no connections. */
    private static final Pattern PASSING_STATES = Pattern.compile("(08|40|53|57|58)...|25006|25P03|55P03|55000");

    /** Emptying a large table takes minutes. {@link SessionWatch} notices a dead session much sooner. */
    private static final Duration LONGEST_STATEMENT = Duration.ofMinutes(30);

    private final Connection connection;
    private final SessionWatch watch;
    private final String schema;

    private PostgresSession(PostgresAddress database, Connection connection, String schema) throws SQLException {
        this.connection = connection;
        this.schema = schema;
        this.watch = new SessionWatch(database, connection);
        connection.setAutoCommit(false);
        // Each statement must see what a transaction that it has waited for has committed.
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        if (!column("SHOW server_encoding").equals(List.of("UTF8"))) {
            throw new SQLException("The database's encoding must be UTF8, so that it can hold every record.");
        }
        // Mirrors that start together take turns. A user who may not make schemas can still use one that exists.
        column("SELECT pg_advisory_xact_lock(hashtext(?))", schema);
        if (column("SELECT 1 FROM pg_namespace WHERE nspname = ?", schema).isEmpty()) {
            update("CREATE SCHEMA " + quoted(schema));
        }
        // Otherwise a mirror whose machine has lost power would keep its locks for two hours.
        update("SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4");
        commit();
    }

    /** @throws IllegalArgumentException without repeating the URL, which may have a password */
    static PostgresSession open(String jdbcUrl, String schema) throws SQLException {
        if (!schema.matches("[a-z_][a-z0-9_]{0,62}")) {
            throw new IllegalArgumentException("a schema's name must match [a-z_][a-z0-9_]{0,62}");
        }
        var database = new PostgresAddress(jdbcUrl, System.getenv());
        Connection connection = database.connect(LONGEST_STATEMENT);
        try {
            return new PostgresSession(database, connection, schema);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Whether the same work may succeed later, with nothing changed in how the mirror is set up. */
    static boolean mayPass(SQLException failure) {
        return PASSING_STATES.matcher(String.valueOf(failure.getSQLState())).matches();
    }

    /** With its schema, since a name such as {@code pg_class} would otherwise mean the system's table. */
    String table(String name) {
        return quoted(schema) + "." + quoted(name);
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns how many rows it changed. */
    long update(String sql, Object... values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return watch.during(withValues(statement, values)::executeLargeUpdate);
        }
    }

    /** The first column of a query's rows. */
    List<String> column(String sql, Object... values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql);
                ResultSet rows = watch.during(withValues(statement, values)::executeQuery)) {
            List<String> column = new ArrayList<>();
            while (rows.next()) {
                column.add(rows.getString(1));
            }
            return column;
        }
    }

    Object array(Stream<? extends @Nullable String> texts) throws SQLException {
        return connection.createArrayOf("text", texts.toArray(String[]::new));
    }

    void commit() throws SQLException {
        watch.during(() -> {
            connection.commit();
            return true;
        });
    }

    /** Rolls back whatever was not committed. */
    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static PreparedStatement withValues(PreparedStatement statement, Object... values) throws SQLException {
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i]);
        }
        return statement;
    }
}
