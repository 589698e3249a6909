package tideline.lab.postgres;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.Ports;
import tideline.lab.measure.Stopwatch;

/** A new PostgreSQL on a free port of the loopback interface, in a temporary folder that is removed on closing. */
public final class PostgresProcess implements AutoCloseable {
    private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    /** PostgreSQL refuses to run as root. */
    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

    private final Path folder = Files.createTempDirectory("tideline-postgres-");
    private final int port = Ports.freeBlock(1);
    private final List<String> launcher;
    private final List<String> settings;
    private final Thread onExit = new Thread(this::kill);
    private volatile @Nullable Process process;

    /** Returns once it answers. Each setting is such as {@code shared_buffers=1GB}. */
    public PostgresProcess(String... settings) throws IOException, InterruptedException {
        this(List.of(), null, settings);
    }

    /**
     * @param launcher goes before each command
     * @param primary of which this one is a standby, not yet linked
     */
    public PostgresProcess(List<String> launcher, @Nullable PostgresProcess primary, String... settings)
            throws IOException, InterruptedException {
        this.launcher = launcher;
        this.settings = Stream.concat(
                        Stream.of(
                                "port=" + port,
                                "listen_addresses=127.0.0.1",
                                "unix_socket_directories=",
                                "dynamic_shared_memory_type=mmap"),
                        Stream.of(settings))
                .map(setting -> "--" + setting)
                .toList();
        Runtime.getRuntime().addShutdownHook(onExit);
        if (IS_ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        Process making = primary == null
                ? launch(
                        "initdb",
                        List.of("--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"))
                : launch(
                        "pg_basebackup",
                        List.of(
                                "--username=postgres",
                                "--host=127.0.0.1",
                                "--port=" + primary.port,
                                "--checkpoint=fast"));
        if (making.waitFor() != 0) {
            throw failure();
        }
        if (primary != null) {
            Files.setOwner(Files.createFile(folder.resolve("data/standby.signal")), Files.getOwner(folder));
        }
        start();
    }

    /** Where Debian's package puts the programs. Empty if it is not installed. */
    public static Optional<Path> programs() {
        return (Files.isDirectory(VERSIONS) ? FileTrees.children(VERSIONS) : List.<Path>of())
                .stream()
                        .map(version -> version.resolve("bin"))
                        .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
                        .max(Comparator.naturalOrder());
    }

    public int port() {
        return port;
    }

    public ProcessHandle handle() {
        return requireNonNull(process).toHandle();
    }

    public String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
    }

    /** It finds the mirror's tables without their schema. */
    public Connection connect() throws SQLException {
        return DriverManager.getConnection(url() + "&currentSchema=tideline,public");
    }

    /** Runs a statement, and returns the first column of its rows, if it has any. */
    public List<String> run(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            List<String> column = new ArrayList<>();
            for (ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
                    rows != null && rows.next(); ) {
                column.add(rows.getString(1));
            }
            return column;
        }
    }

    /** It refuses to start while a killed one's workers are still ending, so it is started until it stays. */
    public void start() throws IOException, InterruptedException {
        for (var watch = new Stopwatch(); watch.seconds() < START_TIMEOUT.toSeconds(); Thread.sleep(100)) {
            if (!(process instanceof Process running && running.isAlive())) {
                process = launch("postgres", settings);
            }
            try {
                connect().close();
                return;
            } catch (SQLException _) {
                // It is starting, or recovering.
            }
        }
        throw failure();
    }

    /** As {@code kill -9}, of all its processes. */
    public void kill() {
        if (process instanceof Process running) {
            List<ProcessHandle> workers = running.descendants().toList();
            running.destroyForcibly();
            workers.forEach(ProcessHandle::destroyForcibly);
            running.onExit().join();
        }
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(onExit);
        kill();
        FileTrees.delete(folder);
    }

    private Process launch(String program, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(
                IS_ROOT ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups") : List.of());
        Path bin = programs().orElseThrow(() -> new IOException("this needs Debian's package postgresql"));
        command.addAll(List.of(
                bin.resolve(program).toString(), "-D", folder.resolve("data").toString()));
        command.addAll(arguments);
        return new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }

    private IOException failure() throws IOException {
        return new IOException("PostgreSQL did not start:\n" + Files.readString(folder.resolve("log")));
    }
}
