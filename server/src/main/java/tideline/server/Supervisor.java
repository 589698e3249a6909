package tideline.server;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tideline.base.disk.DiskFullException;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;

/** Keeps a server running through damage to its store or a change of its scope, by starting it again on a new one. Nobody need be there. */
public final class Supervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    private Server server;
    private boolean running = true;

    public Supervisor(Config config) throws StartupException {
        this.server = Server.start(config);
    }

    public synchronized Server server() {
        return server;
    }

    /** Blocks until a failure that cannot be repaired, such as a failed fsync. The process should then end. */
    public Throwable awaitFailure() {
        while (true) {
            Throwable failure = server().awaitFailure();
            try {
                if (!(isStoreDamage(failure) || isMendedByOpening(failure) || failure instanceof ScopeChange.Due)
                        || !restart(failure)) {
                    return failure;
                }
            } catch (StartupException | RuntimeException worse) {
                return worse;
            }
        }
    }

    @Override
    public synchronized void close() {
        if (running) {
            running = false;
            server.close();
        }
    }

    private synchronized boolean restart(Throwable cause) throws StartupException {
        if (running) {
            boolean keepsStore = !isStoreDamage(cause);
            LOG.atLevel(cause instanceof ScopeChange.Due ? Level.INFO : Level.ERROR)
                    .log("{}; starting again{}", cause.getMessage(), keepsStore ? "" : " without it");
            running = false;
            server = server.restart(keepsStore);
            running = true;
        }
        return running;
    }

    private static boolean isStoreDamage(Throwable failure) {
        return failure instanceof StoreDamagedException
                || (!(failure instanceof StoreFailedException)
                        && failure.getCause() instanceof Throwable cause
                        && isStoreDamage(cause));
    }

    /** A quota stops RocksDB until it is opened again, and a full disk never ends the process. */
    private static boolean isMendedByOpening(Throwable failure) {
        return failure instanceof StoreFailedException failed
                && (failed.isOfScratchFile() || failed.getCause() instanceof DiskFullException);
    }
}
