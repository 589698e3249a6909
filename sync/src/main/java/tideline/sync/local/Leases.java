package tideline.sync.local;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Pins on the log, one for each peer that is catching up. A lease outlives a short cut and a restart, and expires if
 * it is not renewed, so a peer that is merely away pins nothing.
 */
public final class Leases {
    private static final long TERM_MILLIS = 60_000;

    private record Pin(long position, long expiresMillis) {}

    private final Context context;
    private final Map<String, Pin> pins = new TreeMap<>();

    public Leases(Context context, List<Memo.Lease> saved) {
        this.context = context;
        saved.forEach(lease -> hold(lease.holder(), lease.position()));
    }

    /** Takes, moves or renews a lease on the log from {@code position} onward. */
    public void hold(String holder, long position) {
        pins.put(holder, new Pin(position, context.nowMillis() + TERM_MILLIS));
    }

    public void release(String holder) {
        pins.remove(holder);
    }

    /** The first position that any lease needs. Forgets those that have expired. */
    long leasedFrom() {
        pins.values().removeIf(pin -> pin.expiresMillis() <= context.nowMillis());
        return pins.values().stream().mapToLong(Pin::position).min().orElse(Long.MAX_VALUE);
    }

    public List<Memo.Lease> all() {
        return pins.entrySet().stream()
                .map(entry -> new Memo.Lease(entry.getKey(), entry.getValue().position()))
                .toList();
    }
}
