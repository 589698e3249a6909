package tideline.lab.fleet;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.FileTrees;

/**
 * One replica as a real {@code bin/tideline serve} process, through any number of deaths and restarts. One thread at a
 * time may command it, while others watch.
 */
public final class ReplicaProcess implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int LOG_LINES_SHOWN = 20;

    /** Replicas must not outlive the lab, even when it is interrupted. */
    private static final Set<Process> LIVE = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> LIVE.forEach(Process::destroyForcibly)));
    }

    private final Api api;
    private volatile ReplicaSpec spec;
    private volatile @Nullable Process process;

    public ReplicaProcess(ReplicaSpec spec) {
        this.spec = spec;
        this.api = new Api(spec.http());
    }

    public ReplicaSpec spec() {
        return spec;
    }

    public Api api() {
        return api;
    }

    public boolean isRunning() {
        Process current = process;
        return current != null && current.isAlive();
    }

    /** Starts the process, and returns once it answers. At its first start, a depot may found a fleet. */
    public void start() throws IOException, InterruptedException {
        requireDown();
        Files.createDirectories(spec.data());
        ProcessBuilder builder = new ProcessBuilder(spec.command(process == null))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(spec.logFile().toFile()));
        builder.environment().merge("TIDELINE_JAVA_OPTS", String.join(" ", spec.javaOptions()), (a, b) -> a + " " + b);
        Process started = builder.start();
        LIVE.add(started);
        process = started;
        awaitAnswer(started);
    }

    /** As {@code kill -9}. Does nothing if the process is down already. */
    public void kill() {
        Process current = process;
        if (current != null) {
            current.destroyForcibly().onExit().join();
            LIVE.remove(current);
        }
    }

    /** Asks for a clean shutdown, and returns the exit code. */
    public int stop() throws IOException, InterruptedException {
        Process current = running();
        current.destroy();
        int exitCode = current.waitFor();
        LIVE.remove(current);
        return exitCode;
    }

    public void pause() throws IOException, InterruptedException {
        signal("STOP");
    }

    public void resume() throws IOException, InterruptedException {
        signal("CONT");
    }

    /** Empties the disk of a replica that is down. */
    public void wipe() throws IOException {
        requireDown();
        FileTrees.delete(spec.data());
    }

    /** Copies the disk of a replica that is down, for a later {@link #restore()}. */
    public void backUp() throws IOException {
        requireDown();
        FileTrees.copy(spec.data(), backup());
    }

    /** Puts the last backup in place of the disk of a replica that is down. */
    public void restore() throws IOException {
        requireDown();
        FileTrees.copy(backup(), spec.data());
    }

    /** Changes how a replica that is down will next be started. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time commands it.
    public void respecify(UnaryOperator<ReplicaSpec> change) {
        requireDown();
        spec = change.apply(spec);
    }

    public ProcessHandle handle() throws IOException {
        return running().toHandle();
    }

    public ProcessUsage usage() throws IOException {
        return ProcessUsage.of(handle());
    }

    @Override
    public void close() {
        kill();
    }

    private void awaitAnswer(Process started) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!api.answers()) {
            if (started.waitFor(POLL) || System.nanoTime() > deadlineNanos) {
                kill();
                List<String> log = Files.readAllLines(spec.logFile());
                List<String> tail = log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size());
                throw new IOException(spec.name() + " did not start:\n" + String.join("\n", tail));
            }
        }
    }

    private void signal(String name) throws IOException, InterruptedException {
        String command = "kill -" + name + " " + running().pid();
        if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException(command + " failed for " + spec.name());
        }
    }

    private Process running() throws IOException {
        Process current = process;
        if (current == null || !current.isAlive()) {
            throw new IOException(spec.name() + " is not running; see " + spec.logFile());
        }
        return current;
    }

    private void requireDown() {
        if (isRunning()) {
            throw new IllegalStateException(spec.name() + " is still running");
        }
    }

    private Path backup() {
        return spec.data().resolveSibling(spec.data().getFileName() + ".backup");
    }
}
