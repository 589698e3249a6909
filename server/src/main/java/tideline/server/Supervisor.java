package tideline.server;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.store.api.StoreDamagedException;

/** Keeps a server running through damage to its store, by starting it again on a new one. Nobody need be there. */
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

    /** Blocks until a failure that cannot be mended, such as a failed fsync. The process should then end. */
    public Throwable awaitFailure() {
        while (true) {
            Throwable failure = server().awaitFailure();
            try {
                if (!isStoreDamage(failure) || !restart(failure)) {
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

    private synchronized boolean restart(Throwable damage) throws StartupException {
        if (running) {
            LOG.error("{}; starting again without it", damage.getMessage());
            running = false;
            server = server.restartWithoutStore();
            running = true;
        }
        return running;
    }

    private static boolean isStoreDamage(Throwable failure) {
        return failure instanceof StoreDamagedException
                || (failure.getCause() instanceof Throwable cause && isStoreDamage(cause));
    }
}
