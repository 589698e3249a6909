package tideline.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tideline.client.Sync;

/**
 * The table {@code _tideline_mirrors}, with a row for each scope that is mirrored into the schema. A collection's table has one
 * mirror at a time, since a checkpoint would be wrong once another had written there. The one that started last takes it over,
 * and the other can commit nothing more.
 */
final class CheckpointTable {
    private static final String OVERLAPS = "(collections && ? OR '*' = ANY(collections || ?))";

    private final PostgresSession session;
    private final MirrorIdentity mirror;
    private final String table;

    CheckpointTable(PostgresSession session, MirrorIdentity mirror) {
        this.session = session;
        this.mirror = mirror;
        this.table = session.table("_tideline_mirrors");
    }

    /**
     * Takes the scope over, and returns its checkpoint. That waits for any commit whose answer was lost.
     *
     * @param replacesOthers whether it may also take tables from a mirror with another scope, whose rows are then deleted
     */
    Optional<String> claim(boolean replacesOthers) throws SQLException {
        session.column("SELECT pg_advisory_xact_lock(hashtext(?))", table);
        session.update(
                "CREATE TABLE IF NOT EXISTS " + table + " (scope text[] NOT NULL, collections text[] NOT NULL,"
                        + " started_at timestamptz PRIMARY KEY, checkpoint text, as_of timestamptz, replica text, replica_state text)");
        Object collections = session.array(mirror.collections());
        if (!session.column(
                        "SELECT 1 FROM " + table
                                + " WHERE started_at > ?::timestamptz AND started_at <= clock_timestamp() AND "
                                + OVERLAPS,
                        mirror.startedAt(),
                        collections,
                        collections)
                .isEmpty()) {
            throw takenOver();
        }
        List<String> others = session.column(
                "DELETE FROM " + table + " WHERE scope <> ? AND " + OVERLAPS + " RETURNING scope",
                scope(),
                collections,
                collections);
        if (!others.isEmpty() && !replacesOthers) {
            throw new SQLException(
                    "Nothing was changed, because these tables hold another scope: " + String.join(", ", others)
                            + ". Add --replace to delete its rows and end its mirror, or use another --schema.");
        }
        if (session.update(
                        "UPDATE " + table + " SET started_at = ?::timestamptz WHERE scope = ?",
                        mirror.startedAt(),
                        scope())
                == 0) {
            session.update(
                    "INSERT INTO " + table + " VALUES (?, ?, ?::timestamptz)",
                    scope(),
                    collections,
                    mirror.startedAt());
        }
        return session
                .column("SELECT checkpoint FROM " + table + " WHERE scope = ? AND checkpoint IS NOT NULL", scope())
                .stream()
                .findFirst();
    }

    /** The collections of all the mirrors in this schema, as {@link MirrorIdentity#collections} gives them. */
    List<String> claimedCollections() throws SQLException {
        return session.column("SELECT unnest(collections) FROM " + table);
    }

    /** A replica that is not current may lack writes of any age, so its checkpoints leave {@code as_of} alone. */
    void save(Sync.Checkpoint checkpoint, String replica) throws SQLException {
        long saved = session.update(
                "UPDATE " + table
                        + " SET checkpoint = ?, as_of = CASE WHEN ? THEN to_timestamp(? / 1000.0) ELSE as_of END,"
                        + " replica = ?, replica_state = ? WHERE started_at = ?::timestamptz",
                checkpoint.text(),
                isCurrent(checkpoint),
                checkpoint.atMillis(),
                replica,
                checkpoint.state(),
                mirror.startedAt());
        if (saved == 0) {
            throw takenOver();
        }
    }

    void forget() throws SQLException {
        session.update("UPDATE " + table + " SET checkpoint = NULL, as_of = NULL WHERE scope = ?", scope());
    }

    static boolean isCurrent(Sync.Checkpoint checkpoint) {
        return checkpoint.state().equals("current");
    }

    private Object scope() throws SQLException {
        return session.array(mirror.scope().stream());
    }

    private static SQLException takenOver() {
        return new SQLException(
                "Another mirror has taken over these tables. Two mirrors of one collection need a --schema each.");
    }
}
