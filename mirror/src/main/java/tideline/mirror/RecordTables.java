package tideline.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One mirror's tables of records. {@code _tideline_tables} lists those that mirrors have made, and no other table is ever changed.
 * Ids and values reach the database only as parameters.
 */
final class RecordTables {
    /** PostgreSQL cuts a longer name short, and a collection's may have 64. */
    private static final int MOST_NAME_CHARS = 63;

    private final PostgresSession session;
    private final String list;
    private final Set<String> collections = new TreeSet<>();

    RecordTables(PostgresSession session, MirrorIdentity mirror) throws SQLException {
        this.session = session;
        this.list = session.table("_tideline_tables");
        session.update(
                "CREATE TABLE IF NOT EXISTS " + list + " (collection text PRIMARY KEY, table_name text NOT NULL)");
        session.column("SELECT collection FROM " + list).stream()
                .filter(mirror::covers)
                .forEach(collections::add);
    }

    /** Whether somebody has dropped a table, which only a sync from the start can fill again. */
    boolean forgetDropped() throws SQLException {
        List<String> dropped = new ArrayList<>();
        for (String collection : collections) {
            dropped.addAll(session.column(
                    "DELETE FROM " + list + " WHERE collection = ? AND to_regclass(?) IS NULL RETURNING collection",
                    collection,
                    tableOf(collection)));
        }
        dropped.forEach(collections::remove);
        return !dropped.isEmpty();
    }

    /** TRUNCATE would be quicker, but would keep readers out until all of the records had come again. */
    void clear() throws SQLException {
        for (String collection : collections) {
            session.update("DELETE FROM " + tableOf(collection));
        }
    }

    /** Empties the tables that no mirror keeps up to date any more. */
    void clearAllBut(List<String> claimed) throws SQLException {
        if (claimed.contains(MirrorIdentity.EVERYTHING)) {
            return;
        }
        for (String collection : session.column("SELECT collection FROM " + list)) {
            if (!claimed.contains(collection) && exists(collection)) {
                session.update("DELETE FROM " + tableOf(collection));
            }
        }
    }

    /** @param rows by id, and empty for a removal */
    void write(String collection, Map<String, Optional<TableRow>> rows) throws SQLException {
        Map<Boolean, List<String>> ids = rows.entrySet().stream()
                .collect(Collectors.partitioningBy(
                        row -> row.getValue().isPresent(), Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
        List<TableRow> present =
                rows.values().stream().flatMap(Optional::stream).toList();
        if (present.size() < rows.size() && collections.contains(collection)) {
            session.update(
                    "DELETE FROM " + tableOf(collection) + " WHERE id = ANY(?)",
                    session.array(requireNonNull(ids.get(false)).stream()));
        }
        if (!present.isEmpty()) {
            if (collections.add(collection)) {
                create(collection);
            }
            session.update(
                    upsertSql(tableOf(collection)),
                    session.array(requireNonNull(ids.get(true)).stream()),
                    column(present, TableRow::body),
                    column(present, TableRow::conflicts),
                    column(present, TableRow::tag),
                    column(present, TableRow::writtenBy),
                    column(present, row -> Long.toString(row.writtenAtMillis())),
                    column(present, TableRow::exact));
        }
    }

    private Object column(List<TableRow> rows, Function<TableRow, @Nullable String> value) throws SQLException {
        return session.array(rows.stream().map(value));
    }

    private void create(String collection) throws SQLException {
        if (exists(collection)) {
            throw new SQLException("No mirror made " + tableOf(collection)
                    + ", so it was left alone. Rename it, or use another --schema.");
        }
        // An index's usual name, such as defects_pkey, could be that of another collection, and a renamed table keeps
        // its own.
        String index = markedName(collection, "#", UUID.randomUUID());
        session.update(createSql(tableOf(collection), PostgresSession.quoted(index)));
        session.update("INSERT INTO " + list + " VALUES (?, ?)", collection, nameOf(collection));
    }

    private boolean exists(String collection) throws SQLException {
        return !session.column("SELECT 1 WHERE to_regclass(?) IS NOT NULL", tableOf(collection))
                .isEmpty();
    }

    private String tableOf(String collection) {
        return session.table(nameOf(collection));
    }

    private static String nameOf(String collection) {
        return collection.length() <= MOST_NAME_CHARS
                ? collection
                : markedName(collection, "~", UUID.nameUUIDFromBytes(collection.getBytes(UTF_8)));
    }

    /** @param mark a character that no collection's name has */
    private static String markedName(String collection, String mark, UUID suffix) {
        return "%.40s%s%016x".formatted(collection, mark, suffix.getLeastSignificantBits());
    }

    private static String createSql(String table, String index) {
        return """
            CREATE TABLE %s (id text COLLATE "C", body jsonb, conflicts jsonb, tag text NOT NULL, written_by text,
                written_at timestamptz NOT NULL, exact text, CONSTRAINT %s PRIMARY KEY (id)) WITH (fillfactor = 85)\
            """.formatted(table, index);
    }

    private static String upsertSql(String table) {
        return """
            INSERT INTO %s (id, body, conflicts, tag, written_by, written_at, exact)
            SELECT id, body::jsonb, conflicts::jsonb, tag, written_by, to_timestamp(millis::float8 / 1000), exact
            FROM (SELECT unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?), unnest(?))
                AS sent (id, body, conflicts, tag, written_by, millis, exact)
            ON CONFLICT (id) DO UPDATE SET (body, conflicts, tag, written_by, written_at, exact) =
                (excluded.body, excluded.conflicts, excluded.tag, excluded.written_by, excluded.written_at, excluded.exact)\
            """.formatted(table);
    }
}
