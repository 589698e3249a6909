package tideline.mirror;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Ends a statement whose server has gone without a word, as in a failover. No timeout can tell that from a slow statement, so
 * while one lasts, this asks over a second connection whether its session is still there.
 */
final class SessionWatch {
    private static final Duration PERIOD = Duration.ofSeconds(15);

    interface Call<T> {
        T run() throws SQLException;
    }

    private final PostgresAddress database;
    private final Connection watched;

    /** The session holds it for as long as it lasts. Any role may ask for a lock, where not every one may list sessions. */
    private final long lock = new SecureRandom().nextLong();

    SessionWatch(PostgresAddress database, Connection watched) throws SQLException {
        this.database = database;
        this.watched = watched;
        try (PreparedStatement statement = watched.prepareStatement("SELECT pg_advisory_lock(?)")) {
            statement.setLong(1, lock);
            statement.execute();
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
                        second.prepareStatement("SELECT 1 WHERE NOT pg_try_advisory_xact_lock(?)")) {
            statement.setLong(1, lock);
            return statement.executeQuery().next();
        } catch (SQLException e) {
            // A server that refuses one more connection may still be working for the first.
            return !String.valueOf(e.getSQLState()).startsWith("08");
        }
    }
}
