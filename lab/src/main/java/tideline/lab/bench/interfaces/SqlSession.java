package tideline.lab.bench.interfaces;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prepared statements on a table {@code assets} of an {@code id} and a {@code doc}. */
final class SqlSession implements Database.Session {
    /**
     * @param number the expression for a field's number, with {@code %s} for its name
     * @param text the expression for the document as JSON
     * @param withWear the expression for the document with its {@code wear_um} set to a parameter
     */
    record Dialect(String number, String text, String withWear) {
        String numberIn(String field) {
            return number.formatted(field);
        }

        String createIndex() {
            return "CREATE INDEX by_line ON assets ((" + numberIn("line") + "), (" + numberIn("seen_at") + "))";
        }
    }

    private final Connection connection;
    private final Dialect dialect;
    private final Map<String, PreparedStatement> prepared = new HashMap<>();
    private final String byId;
    private final String page;
    private final String last;
    private final String newest;
    private final String setWear;

    SqlSession(Connection connection, Dialect dialect) {
        this.connection = connection;
        this.dialect = dialect;
        String records = "SELECT id, " + dialect.text() + " FROM assets ";
        byId = "SELECT " + dialect.text() + " FROM assets WHERE id = ?";
        page = records + "WHERE id > ? ORDER BY id LIMIT " + Assets.PAGE;
        last = records + "ORDER BY id DESC LIMIT " + Assets.TOP;
        newest = records
                + "WHERE %s = ? ORDER BY %s DESC LIMIT %d"
                        .formatted(dialect.numberIn("line"), dialect.numberIn("seen_at"), Assets.TOP);
        setWear = "UPDATE assets SET doc = " + dialect.withWear() + " WHERE id = ?";
    }

    @Override
    public String get(String id) throws SQLException {
        return firstColumn(byId, id).getFirst();
    }

    @Override
    public List<String> pageAfter(String id) throws SQLException {
        return firstColumn(page, id);
    }

    @Override
    public List<String> lastIds() throws SQLException {
        return firstColumn(last);
    }

    @Override
    public List<String> newest(int line) throws SQLException {
        return firstColumn(newest, (long) line);
    }

    @Override
    public long count() throws SQLException {
        return Long.parseLong(firstColumn("SELECT count(*) FROM assets").getFirst());
    }

    @Override
    public long countWorn(int line) throws SQLException {
        String sql = "SELECT count(*) FROM assets WHERE %s = ? AND %s >= %d"
                .formatted(dialect.numberIn("line"), dialect.numberIn("wear_um"), Assets.WORN_UM);
        return Long.parseLong(firstColumn(sql, (long) line).getFirst());
    }

    @Override
    public void setWear(String id, int wearUm) throws SQLException {
        CallTimer.require(1, bound(setWear, wearUm, id).executeUpdate());
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    /** The others are fetched too. */
    List<String> firstColumn(String sql, Object... parameters) throws SQLException {
        List<String> column = new ArrayList<>();
        try (ResultSet rows = bound(sql, parameters).executeQuery()) {
            int columns = rows.getMetaData().getColumnCount();
            while (rows.next()) {
                column.add(rows.getString(1));
                for (int other = 2; other <= columns; other++) {
                    Objects.requireNonNull(rows.getString(other));
                }
            }
        }
        return column;
    }

    private PreparedStatement bound(String sql, Object... parameters) throws SQLException {
        PreparedStatement statement = prepared.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            prepared.put(sql, statement);
        }
        for (int i = 0; i < parameters.length; i++) {
            statement.setObject(i + 1, parameters[i]);
        }
        return statement;
    }
}
