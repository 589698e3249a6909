package tideline.lab.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import tideline.client.Json;
import tideline.lab.fleet.Api;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;

/** Holds a mirror's tables against a replica's export, row by row. */
public final class TableCheck {
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    /** A {@code jsonb} keeps a number's value, and not its spelling. */
    private static final Comparator<JsonNode> BY_VALUE = (one, other) -> one.isNumber() && other.isNumber()
            ? one.decimalValue().compareTo(other.decimalValue())
            : one.equals(other) ? 0 : 1;

    private TableCheck() {}

    /** Waits until the mirror has committed a checkpoint from after this call, of a replica that is current. */
    public static void awaitCheckpoint(PostgresProcess postgres, MirrorProcess mirror)
            throws SQLException, IOException, InterruptedException {
        String reached = "SELECT 1 FROM _tideline_mirrors WHERE as_of > to_timestamp(%d / 1000.0)"
                .formatted(System.currentTimeMillis());
        var watch = new Stopwatch();
        while (postgres.run("SELECT to_regclass('_tideline_mirrors')").getFirst() == null
                || postgres.run(reached).isEmpty()) {
            WrongResult.unless(
                    mirror.process().isAlive() && watch.seconds() < PATIENCE.toSeconds(),
                    "the mirror is stuck or has ended: %s",
                    mirror.output());
            Thread.sleep(250);
        }
    }

    /**
     * Returns how many records there are. Neither side may change meanwhile.
     *
     * @throws WrongResult if they differ
     */
    public static long requireEqual(PostgresProcess postgres, Api replica)
            throws SQLException, IOException, InterruptedException {
        List<String> queries = postgres
                .run("SELECT collection || ' ' || table_name FROM _tideline_tables ORDER BY collection COLLATE \"C\"")
                .stream()
                .map(row -> row.split(" ", 2))
                .map(names -> rowsSql(names[0], names[1]))
                .toList();
        // These are matched by their text, since their ids may sort elsewhere.
        List<String> exact = new ArrayList<>();
        for (String query : queries) {
            postgres.run(query + " WHERE exact IS NOT NULL")
                    .forEach(line -> exact.add(Json.parse(line).toString()));
        }
        long count = exact.size();
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement();
                var export = new BufferedReader(new InputStreamReader(replica.stream("/v1/export"), UTF_8))) {
            Iterator<String> lines = export.lines()
                    .filter(line ->
                            exact.isEmpty() || !exact.remove(Json.parse(line).toString()))
                    .iterator();
            connection.setAutoCommit(false);
            statement.execute("SET enable_sort = off");
            statement.setFetchSize(10_000);
            for (String query : queries) {
                for (ResultSet rows = statement.executeQuery(query + " WHERE exact IS NULL ORDER BY id");
                        rows.next();
                        count++) {
                    requireSame(rows.getString(2), lines.hasNext() ? lines.next() : "null");
                }
            }
            WrongResult.unless(!lines.hasNext(), "the tables lack records");
            WrongResult.unless(exact.isEmpty(), "the export lacks %.300s", exact);
        }
        return count;
    }

    private static void requireSame(String row, String exported) {
        WrongResult.unless(
                Json.read(row, JsonNode.class).equals(BY_VALUE, Json.read(exported, JsonNode.class)),
                "a table has %.300s where the export has %.300s",
                row,
                exported);
    }

    private static String rowsSql(String collection, String table) {
        return """
            SELECT exact, json_build_object('collection', '%s', 'id', id, 'body', body, 'tag', tag, 'conflicts', conflicts)
            FROM tideline."%s"\
            """.formatted(collection, table);
    }
}
