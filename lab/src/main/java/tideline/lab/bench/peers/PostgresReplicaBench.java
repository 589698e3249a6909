package tideline.lab.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.postgres.PostgresProcess;
import tideline.lab.workload.Ndjson;
import tideline.record.Edit;
import tideline.testkit.link.LinkProxy;

/** Each record is a row of {@code jsonb}. Both servers have room for all of them in memory, and make no checkpoint meanwhile. */
@Command(
        name = "postgres-replica",
        description = "Times PostgreSQL's replication on catch-up's backlog. Needs Debian's package postgresql.")
public final class PostgresReplicaBench extends PeerBench {
    private static final int LOADERS = 16;

    private static final String TABLES = """
            CREATE TABLE records (id text PRIMARY KEY, body jsonb) WITH (fillfactor = 90);
            CREATE TABLE finished (at int PRIMARY KEY)
            """;

    private static final String LOADING = """
            CREATE PROCEDURE apply(lines text) LANGUAGE plpgsql AS $$
            DECLARE edit jsonb;
            BEGIN
              FOR edit IN SELECT string_to_table(rtrim(lines, E'\\n'), E'\\n')::jsonb LOOP
                IF edit->>'op' = 'delete' THEN
                  DELETE FROM records WHERE id = edit->>'id';
                ELSE
                  INSERT INTO records VALUES (edit->>'id', edit->'body') ON CONFLICT (id) DO UPDATE
                    SET body = CASE edit->>'op' WHEN 'put' THEN excluded.body ELSE records.body || excluded.body END;
                END IF;
              END LOOP;
            END $$
            """;

    private static final String CHECKSUM = "SELECT count(*) || ' ' || sum(hashtext(id || body::text)) FROM records";

    @Option(names = "--logical", description = "Uses a subscription, which can take writes, in place of a standby.")
    private boolean isLogical;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws Exception {
        String[] settings = {
            "wal_level=" + (isLogical ? "logical" : "replica"),
            "shared_buffers=8GB",
            "max_wal_size=64GB",
            "wal_keep_size=64GB",
            "checkpoint_timeout=1d",
            "autovacuum=off",
            "wal_retrieve_retry_interval=20ms"
        };
        try (var source = new PostgresProcess(settings);
                LinkProxy link = linkTo(source.port())) {
            source.run(TABLES);
            source.run(LOADING);
            try (var replica = new PostgresProcess(asATrain(testbed), isLogical ? null : source, settings)) {
                String linking = introduce(source, replica, link);
                forEachStretch(testbed, edits -> load(edits, source));
                source.run("INSERT INTO finished VALUES (0)");

                time(source.handle(), replica.handle(), link, report, () -> {
                    replica.run(linking);
                    awaitEnd(replica);
                });
                compare(
                        List.of(
                                source.run(CHECKSUM).getFirst(),
                                replica.run(CHECKSUM).getFirst()),
                        report);
            }
        }
    }

    /** Returns the statement that makes the replica link. */
    private String introduce(PostgresProcess source, PostgresProcess replica, LinkProxy link) throws SQLException {
        String address = "'host=127.0.0.1 user=postgres dbname=postgres port="
                + link.address().getPort() + "'";
        if (!isLogical) {
            replica.run("ALTER SYSTEM SET primary_conninfo = " + address);
            return "SELECT pg_reload_conf()";
        }
        replica.run(TABLES);
        source.run("CREATE PUBLICATION fleet FOR ALL TABLES");
        replica.run("CREATE SUBSCRIPTION train CONNECTION " + address
                + " PUBLICATION fleet WITH (enabled = false, copy_data = false, binary = true)");
        return "ALTER SUBSCRIPTION train ENABLE";
    }

    /** Each record's edits stay in order, on one connection. */
    private static void load(List<Edit> edits, PostgresProcess source) throws IOException, InterruptedException {
        var shares = edits.stream()
                .collect(groupingBy(edit -> Math.floorMod(edit.key().hashCode(), LOADERS)));
        Parallel.forEach(List.copyOf(shares.values()), share -> {
            try (Connection connection = source.connect();
                    PreparedStatement apply = connection.prepareStatement("CALL apply(?)")) {
                apply.setString(1, new String(Ndjson.batch(share), UTF_8));
                apply.execute();
            } catch (SQLException e) {
                throw new IOException(e);
            }
        });
    }

    private static void awaitEnd(PostgresProcess replica) throws SQLException, InterruptedException {
        try (Connection connection = replica.connect();
                PreparedStatement finished = connection.prepareStatement("TABLE finished")) {
            while (!finished.executeQuery().next()) {
                Thread.sleep(POLL_MILLIS);
            }
        }
    }
}
