package tideline.lab.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tideline.base.disk.FileTrees;
import tideline.lab.measure.Parallel;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** Replicas on this machine, the links between them, and a scratch folder. Closing it leaves nothing behind. */
public final class LocalFleet implements AutoCloseable {
    private final Path folder;
    private final List<ReplicaProcess> replicas = new CopyOnWriteArrayList<>();
    private final List<LinkProxy> links = new CopyOnWriteArrayList<>();
    private boolean keepsLogs;

    /** Makes its folder in the system's temporary one. */
    public LocalFleet() throws IOException {
        this(Path.of(System.getProperty("java.io.tmpdir")), "tideline");
    }

    public LocalFleet(Path parent, String name) throws IOException {
        folder = Files.createTempDirectory(Files.createDirectories(parent), name + "-");
    }

    public Path folder() {
        return folder;
    }

    /** A replica on free ports, with its data in this fleet's folder. */
    public ReplicaSpec spec(String name, Role role) {
        return ReplicaSpec.loopback(name, role, folder.resolve(name));
    }

    /** The replica is not yet started. */
    public ReplicaProcess add(ReplicaSpec spec) {
        ReplicaProcess replica = new ReplicaProcess(spec);
        replicas.add(replica);
        return replica;
    }

    /** Ends a replica, and frees its disk. */
    public void remove(ReplicaProcess replica) throws IOException {
        replicas.remove(replica);
        replica.kill();
        replica.wipe();
    }

    /** A link that one other replica can dial. */
    public LinkProxy linkTo(ReplicaSpec replica) throws IOException {
        LinkProxy link = LinkProxy.to(replica.link());
        links.add(link);
        return link;
    }

    public List<ReplicaProcess> replicas() {
        return List.copyOf(replicas);
    }

    /** Starts the replicas that are not running, all at once. */
    public void startAll() throws IOException, InterruptedException {
        Parallel.forEach(
                replicas.stream().filter(replica -> !replica.isRunning()).toList(), ReplicaProcess::start);
    }

    /** Has closing leave the replicas' logs, for finding out what went wrong. */
    public synchronized void keepLogs() {
        keepsLogs = true;
    }

    /** For a fleet that runs until Ctrl-C. */
    public void closeOnExit() {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    @Override
    public synchronized void close() throws IOException {
        replicas.forEach(ReplicaProcess::kill);
        for (LinkProxy link : links) {
            link.close();
        }
        if (keepsLogs) {
            for (ReplicaProcess replica : replicas) {
                replica.wipe();
            }
        } else {
            FileTrees.delete(folder);
        }
    }
}
