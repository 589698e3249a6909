package tideline.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.client.Endpoint;
import tideline.client.Sync;
import tideline.client.Tideline;
import tideline.client.TidelineException;

/**
 * Follows a sync, and commits its rows together with each checkpoint. All of its state is in the database, so after any failure
 * it rolls back, reads the checkpoint from there, and goes on.
 */
public final class PostgresMirror {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    /** How long it stays with a replica that is not current, before it tries the next. */
    private static final Duration STALE_PATIENCE = Duration.ofSeconds(30);

    private final String jdbcUrl;
    private final String schema;
    private final List<String> scope;
    private final boolean replacesOthers;
    private final List<Endpoint> replicas;
    private final MirrorProgress progress;
    private @Nullable MirrorIdentity identity;

    /** The replicas that have failed, since the last commit, in a way that trying again will not change. */
    private final Set<Endpoint> refusing = new HashSet<>();

    /**
     * @param replacesOthers whether it may take over tables that hold another scope
     * @param report is given lines for a person to read
     */
    public PostgresMirror(
            String jdbcUrl,
            String schema,
            List<String> scope,
            boolean replacesOthers,
            List<Endpoint> replicas,
            Consumer<String> report) {
        this.jdbcUrl = jdbcUrl;
        this.schema = schema;
        this.scope = scope.stream().distinct().sorted().toList();
        this.replacesOthers = replacesOthers;
        this.replicas = replicas;
        this.progress = new MirrorProgress(report);
    }

    /**
     * @param isLive false to return after one checkpoint of a current replica, and to give up once each replica has been tried
     * @throws SQLException if the database refuses in a way that will not pass
     * @throws TidelineException if every replica does
     */
    public void run(boolean isLive) throws SQLException, InterruptedException {
        for (int turn = 0; ; Thread.sleep(RETRY_PAUSE)) {
            Endpoint replica = replicas.get(turn);
            try (var session = PostgresSession.open(jdbcUrl, schema);
                    var client = Tideline.connect(replica)) {
                follow(session, client, replica, isLive);
                if (!isLive) {
                    return;
                }
            } catch (SQLException e) {
                if (!isLive || !PostgresSession.mayPass(e)) {
                    throw e;
                }
                progress.failed("PostgreSQL: " + e.getMessage());
                continue;
            } catch (TidelineException e) {
                if (!isLive
                        || (e instanceof TidelineException.Refused refused
                                && refused.status() < 500
                                && refused.status() != 408)) {
                    refusing.add(replica);
                }
                if (refusing.containsAll(replicas)) {
                    throw e;
                }
                progress.failed((e instanceof TidelineException.Refused ? replica + ": " : "") + e.getMessage());
            }
            turn = (turn + 1) % replicas.size();
        }
    }

    /** A live one returns only so that another replica can be tried. */
    private void follow(PostgresSession session, Tideline client, Endpoint replica, boolean isLive)
            throws SQLException, InterruptedException {
        if (identity == null) {
            identity = new MirrorIdentity(
                    scope, session.column("SELECT clock_timestamp()::text").getFirst());
        }
        var checkpoints = new CheckpointTable(session, identity);
        String from = checkpoints.claim(replacesOthers).orElse(null);
        var tables = new RecordTables(session, identity);
        if (replacesOthers) {
            tables.clearAllBut(checkpoints.claimedCollections());
        }
        if (tables.forgetDropped()) {
            checkpoints.forget();
            from = null;
        }
        session.commit();
        var writer = new Writer(session, tables, checkpoints, replica, isLive);
        while (!writer.follow(client, from)) {
            from = null;
        }
    }

    /** Writes one replica's syncs over one connection. */
    private final class Writer {
        private final PostgresSession session;
        private final RecordTables tables;
        private final CheckpointTable checkpoints;
        private final Endpoint replica;
        private final boolean isLive;

        Writer(
                PostgresSession session,
                RecordTables tables,
                CheckpointTable checkpoints,
                Endpoint replica,
                boolean isLive) {
            this.session = session;
            this.tables = tables;
            this.checkpoints = checkpoints;
            this.replica = replica;
            this.isLive = isLive;
        }

        /** False if the replica has sent a reset. */
        boolean follow(Tideline client, @Nullable String from) throws SQLException, InterruptedException {
            if (from == null) {
                // First, since a replica hangs up on a client that reads nothing for as long as this may take.
                tables.clear();
                checkpoints.forget();
            }
            // A cut-off replica's own writes would get into the checkpoint, and no other replica could then go on from
            // it.
            try (var batches = new BatchReader(
                    isLive
                            ? client.syncLive(scope, from)
                            : client.whenCurrent(STALE_PATIENCE).sync(scope, from))) {
                progress.begin(replica, from != null);
                long currentAtNanos = System.nanoTime();
                while (true) {
                    RowBatch batch = batches.next();
                    if (batch.startsWithReset()) {
                        progress.reset();
                        return false;
                    }
                    write(batch);
                    if (batch.checkpoint() instanceof Sync.Checkpoint checkpoint) {
                        currentAtNanos = CheckpointTable.isCurrent(checkpoint) ? System.nanoTime() : currentAtNanos;
                        if (!isLive
                                || (replicas.size() > 1
                                        && System.nanoTime() - currentAtNanos > STALE_PATIENCE.toNanos())) {
                            return true;
                        }
                    }
                }
            }
        }

        private void write(RowBatch batch) throws SQLException {
            for (var ofCollection : batch.rows().entrySet()) {
                tables.write(ofCollection.getKey(), ofCollection.getValue());
            }
            if (batch.checkpoint() instanceof Sync.Checkpoint checkpoint) {
                checkpoints.save(checkpoint, replica.toString());
                session.commit();
                refusing.clear();
            }
            progress.wrote(batch);
        }
    }
}
