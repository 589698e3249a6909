package tideline.lab.rig.host;

import java.io.IOException;
import java.util.List;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.rig.scenario.Action;

/** One replica of this host, with the links that it dials. Commanded by one thread, and watched by its clients. */
final class HostedReplica implements AutoCloseable {
    private final ReplicaProcess process;
    private final List<DialledLink> links;
    private final Releases releases;
    private volatile boolean up;
    private volatile int starts;

    HostedReplica(ReplicaProcess process, List<DialledLink> links, Releases releases) {
        this.process = process;
        this.links = links;
        this.releases = releases;
    }

    String name() {
        return process.spec().name();
    }

    Api api() {
        return process.api();
    }

    ReplicaProcess process() {
        return process;
    }

    List<DialledLink> links() {
        return links;
    }

    /** Whether it is meant to be running. Clients keep calling a replica that is paused, or that has died by itself. */
    boolean isUp() {
        return up;
    }

    int starts() {
        return starts;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the commanding thread counts.
    void suffer(Action action) throws IOException, InterruptedException {
        switch (action) {
            case START -> {
                process.start();
                starts++;
                up = true;
            }
            case KILL -> {
                up = false;
                process.kill();
            }
            case PAUSE -> process.pause();
            case RESUME -> process.resume();
            case WIPE -> process.wipe();
            case BACKUP -> process.backUp();
            case RESTORE -> process.restore();
            case UPGRADE -> process.respecify(spec -> spec.withLauncher(releases.tested()));
            case CUT, DEAFEN, MUTE, FLAP, DEGRADE, HEAL, RESET, SHAPE, SHARE ->
                throw new IllegalArgumentException(action + " is for links");
        }
    }

    @Override
    public void close() throws IOException {
        process.close();
        for (DialledLink link : links) {
            link.proxy().close();
        }
    }
}
