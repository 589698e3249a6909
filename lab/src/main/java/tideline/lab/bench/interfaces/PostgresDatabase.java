package tideline.lab.bench.interfaces;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.postgresql.PGConnection;
import tideline.lab.postgres.PostgresProcess;

/** A table of {@code jsonb}, with memory enough for the data that Tideline finds in the kernel's cache. */
final class PostgresDatabase implements Database {
    private static final SqlSession.Dialect DIALECT =
            new SqlSession.Dialect("(doc->'%s')::bigint", "doc", "doc || jsonb_build_object('wear_um', ?::int)");

    /** One column, with no character that means anything to COPY. */
    private static final String LINES = "(FORMAT csv, QUOTE e'\\x01', DELIMITER e'\\x02')";

    private static final String[] SETTINGS = {
        "shared_buffers=1GB", "max_wal_size=1GB", "maintenance_work_mem=256MB", "max_parallel_workers_per_gather=4"
    };

    private final PostgresProcess server = new PostgresProcess(SETTINGS);

    PostgresDatabase() throws IOException, InterruptedException {}

    @Override
    public void load(Path ndjson) throws IOException, SQLException {
        server.run("CREATE TABLE assets (doc jsonb, id text GENERATED ALWAYS AS (doc->>'_id') STORED)");
        try (Connection connection = server.connect();
                InputStream lines = Files.newInputStream(ndjson)) {
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY assets (doc) FROM STDIN " + LINES, lines);
        }
        server.run("ALTER TABLE assets ADD PRIMARY KEY (id)");
        server.run("VACUUM ANALYZE assets");
    }

    @Override
    public void buildIndex() throws SQLException {
        server.run(DIALECT.createIndex());
        server.run("ANALYZE assets");
    }

    @Override
    public long export() throws IOException, SQLException {
        try (Connection connection = server.connect()) {
            return connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY assets (doc) TO STDOUT " + LINES, OutputStream.nullOutputStream());
        }
    }

    @Override
    public Session connect() throws SQLException {
        return new SqlSession(server.connect(), DIALECT);
    }

    @Override
    public void measureOthers(CallTimer timer) throws Exception {
        String psql = PostgresProcess.programs().orElseThrow().resolve("psql").toString();
        String select = "SELECT doc FROM assets WHERE id = '" + timer.assets().id(0) + "'";
        String url = "postgresql://postgres@127.0.0.1:" + server.port();
        timer.time("command_get_ms", () -> timer.showsFirstRecord(psql, url, "-c", select), true);
        measureNotification(timer);
        measureStandby(timer);
    }

    @Override
    public void close() {
        server.close();
    }

    private void measureNotification(CallTimer timer) throws Exception {
        server.run("CREATE TABLE probe (mark text)");
        try (Connection listener = server.connect();
                Statement listening = listener.createStatement();
                var writer = new SqlSession(server.connect(), DIALECT)) {
            listening.execute("LISTEN probe");
            timer.latency("feed_ms", timer.probes(), () -> {
                String mark = Long.toString(System.nanoTime());
                writer.firstColumn("INSERT INTO probe VALUES (?) RETURNING pg_notify('probe', mark)", mark);
                CallTimer.require(
                        mark,
                        listener.unwrap(PGConnection.class)
                                .getNotifications(0)[0]
                                .getParameter());
                return mark;
            });
        }
    }

    /** On a new pair of servers, as for Tideline. */
    private static void measureStandby(CallTimer timer) throws Exception {
        try (var primary = new PostgresProcess()) {
            primary.run("CREATE TABLE probe (mark text)");
            String follow = "primary_conninfo=host=127.0.0.1 user=postgres port=" + primary.port();
            try (var standby = new PostgresProcess(List.of(), primary, follow);
                    var writer = new SqlSession(primary.connect(), DIALECT)) {
                primary.run("ALTER SYSTEM SET synchronous_standby_names = '*'");
                primary.run("SELECT pg_reload_conf()");
                while (!primary.run("SELECT sync_state FROM pg_stat_replication")
                        .contains("sync")) {
                    Thread.sleep(10);
                }
                timer.latency(
                        "write_on_peer_ms",
                        timer.probes(),
                        () -> writer.firstColumn("INSERT INTO probe VALUES ('x') RETURNING mark"));
                writer.firstColumn("SELECT set_config('synchronous_commit', 'remote_apply', false)");
                writer.firstColumn("INSERT INTO probe VALUES ('last') RETURNING mark");
                CallTimer.require(
                        timer.probes() + 1,
                        standby.run("SELECT mark FROM probe").size());
            }
        }
    }
}
