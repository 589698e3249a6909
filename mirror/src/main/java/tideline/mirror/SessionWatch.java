package tideline.mirror;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/**
 * Ends a statement whose server has gone without a word, as in a failover. No timeout can tell that from a slow statement, so
 * while one lasts, this asks over a second connection whether its session is still there.
 */
final class SessionWatch {
    private static final Duration PERIOD = Duration.ofSeconds(15);
    private static final String SESSIONS =
            "SELECT pid || ' ' || extract(epoch FROM backend_start) AS id FROM pg_stat_activity";

    interface Call<T> {
        T run() throws SQLException;
    }

    private final PostgresAddress database;
    private final Connection watched;
    private final String id;

    SessionWatch(PostgresAddress database, Connection watched) throws SQLException {
        this.database = database;
        this.watched = watched;
        try (Statement statement = watched.createStatement();
                ResultSet own = statement.executeQuery(SESSIONS + " WHERE pid = pg_backend_pid()")) {
            own.next();
            this.id = own.getString(1);
        }
    }

    <T> T during(Call<T> call) throws SQLException {
        Thread watcher = Thread.startVirtualThread(this::watch);
        try {
            return call.run();
        } finally {
            watcher.interrupt();
        }
    }

    private void watch() {
        try {
            do {
                Thread.sleep(PERIOD);
            } while (mayBeAlive());
            if (!Thread.interrupted()) {
                watched.abort(Runnable::run);
            }
        } catch (InterruptedException | SQLException _) {
            // The statement has ended, or its connection has.
        }
    }

    private boolean mayBeAlive() {
        try (Connection second = database.connect(PERIOD);
                PreparedStatement statement =
                        second.prepareStatement("SELECT 1 FROM (" + SESSIONS + ") AS live WHERE id = ?")) {
            statement.setString(1, id);
            return statement.executeQuery().next();
        } catch (SQLException e) {
            // A server that refuses one more connection may still be working for the first.
            return !String.valueOf(e.getSQLState()).startsWith("08");
        }
    }
}
