package tideline.lab.bench.interfaces;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import tideline.base.disk.FileTrees;

/** A table of JSON text in the benchmark's own process, so its calls cross no socket. */
final class SqliteDatabase implements Database {
    private static final SqlSession.Dialect DIALECT =
            new SqlSession.Dialect("doc->>'%s'", "doc", "json_set(doc, '$.wear_um', ?)");

    private final Path folder = Files.createTempDirectory("tideline-sqlite-");

    SqliteDatabase() throws IOException {}

    @Override
    public void load(Path ndjson) throws IOException, SQLException {
        try (Connection connection = open();
                Statement statement = connection.createStatement();
                BufferedReader lines = Files.newBufferedReader(ndjson)) {
            statement.execute("CREATE TABLE assets (id TEXT, doc TEXT)");
            connection.setAutoCommit(false);
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO assets VALUES (?1->>'_id', ?1)")) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    insert.setString(1, line);
                    insert.executeUpdate();
                }
            }
            statement.execute("CREATE UNIQUE INDEX by_id ON assets (id)");
            connection.commit();
        }
    }

    @Override
    public void buildIndex() throws SQLException {
        try (Connection connection = open();
                Statement statement = connection.createStatement()) {
            statement.execute(DIALECT.createIndex());
        }
    }

    @Override
    public long export() throws SQLException {
        long count = 0;
        try (Connection connection = open();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT doc FROM assets")) {
            while (rows.next()) {
                count += rows.getBytes(1).length > 0 ? 1 : 0;
            }
        }
        return count;
    }

    @Override
    public Session connect() throws SQLException {
        return new SqlSession(open(), DIALECT);
    }

    @Override
    public void close() {
        FileTrees.delete(folder);
    }

    private Connection open() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:sqlite:" + folder.resolve("assets.db") + "?journal_mode=WAL&synchronous=FULL&busy_timeout=60000");
    }
}
