package tideline.sync.retention;

import static java.util.Comparator.comparingLong;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Pins on the log, one for each peer that is catching up. A lease outlives a short cut and a restart, and expires if
 * it is not renewed, so a peer that is merely away pins nothing.
 */
public final class LogLeases {
    private static final long TERM_MILLIS = 60_000;

    /** Clones share a name, but a peer that dials in a loop as ever new processes must not have a lease for each. */
    private static final int MOST_FOR_A_NAME = 4;

    /** @param followsSnapshot whether this catch-up has cost a whole snapshot already */
    private record Pin(long position, long expiresMillis, boolean followsSnapshot) {}

    private final Environment env;
    private final SortedMap<String, Pin> pins = new TreeMap<>();

    public LogLeases(Environment env, List<ReplicaMetadata.Lease> saved) {
        this.env = env;
        saved.forEach(lease -> hold(lease.holder(), lease.position()));
    }

    /**
     * Takes, moves or renews a lease on the log from {@code position} onward.
     *
     * @param holder a peer's process, as {@code name/instance}
     */
    public void hold(String holder, long position) {
        Pin before = pins.get(holder);
        if (before == null) {
            makeRoomFor(holder);
        }
        pins.put(holder, new Pin(position, env.nowMillis() + TERM_MILLIS, before != null && before.followsSnapshot()));
    }

    /**
     * From now until it ends, this lease holds against the log's size limit too. If the log is smaller than what is written during
     * a snapshot, the holder would otherwise take one snapshot after another.
     */
    public void noteSnapshotSent(String holder) {
        pins.computeIfPresent(holder, (_, pin) -> new Pin(pin.position(), pin.expiresMillis(), true));
    }

    public void release(String holder) {
        pins.remove(holder);
    }

    /** A holder that puts off a second snapshot asks again in a moment, and its lease must still say that it has had one. */
    public void releaseUnlessAfterSnapshot(String holder) {
        pins.computeIfPresent(holder, (_, pin) -> pin.followsSnapshot() ? pin : null);
    }

    /** The first position that any lease needs. Forgets those that have expired. */
    long leasedFrom() {
        pins.values().removeIf(pin -> pin.expiresMillis() <= env.nowMillis());
        return pins.values().stream().mapToLong(Pin::position).min().orElse(Long.MAX_VALUE);
    }

    /** Likewise, among the unbroken leases whose holders have been sent a whole snapshot. */
    long leasedAfterSnapshotsFrom() {
        long start = env.log().extent().start();
        return pins.values().stream()
                .filter(pin -> pin.followsSnapshot() && pin.position() >= start)
                .mapToLong(Pin::position)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public List<ReplicaMetadata.Lease> all() {
        return pins.entrySet().stream()
                .map(entry -> new ReplicaMetadata.Lease(
                        entry.getKey(), entry.getValue().position()))
                .toList();
    }

    /** The one that goes is the one that was renewed longest ago. */
    private void makeRoomFor(String holder) {
        // The first release saved a name alone, with no process after it.
        String name = holder.split("/", 2)[0] + "/";
        Map<String, Pin> namesakes = pins.subMap(name, name + Character.MAX_VALUE);
        if (namesakes.size() >= MOST_FOR_A_NAME) {
            pins.remove(
                    Collections.min(namesakes.entrySet(), Map.Entry.comparingByValue(comparingLong(Pin::expiresMillis)))
                            .getKey());
        }
    }
}
