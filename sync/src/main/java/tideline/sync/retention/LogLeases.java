package tideline.sync.retention;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Pins on the log, one for each peer that is catching up. A lease outlives a short cut and a restart, and expires if
 * it is not renewed, so a peer that is merely away pins nothing.
 */
public final class LogLeases {
    private static final long TERM_MILLIS = 60_000;

    private record Pin(long position, long expiresMillis) {}

    private final Environment env;
    private final Map<String, Pin> pins = new TreeMap<>();

    public LogLeases(Environment env, List<ReplicaMetadata.Lease> saved) {
        this.env = env;
        saved.forEach(lease -> hold(lease.holder(), lease.position()));
    }

    /** Takes, moves or renews a lease on the log from {@code position} onward. */
    public void hold(String holder, long position) {
        pins.put(holder, new Pin(position, env.nowMillis() + TERM_MILLIS));
    }

    public void release(String holder) {
        pins.remove(holder);
    }

    /** The first position that any lease needs. Forgets those that have expired. */
    long leasedFrom() {
        pins.values().removeIf(pin -> pin.expiresMillis() <= env.nowMillis());
        return pins.values().stream().mapToLong(Pin::position).min().orElse(Long.MAX_VALUE);
    }

    public List<ReplicaMetadata.Lease> all() {
        return pins.entrySet().stream()
                .map(entry -> new ReplicaMetadata.Lease(
                        entry.getKey(), entry.getValue().position()))
                .toList();
    }
}
