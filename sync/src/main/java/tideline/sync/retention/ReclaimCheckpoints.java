package tideline.sync.retention;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;

/**
 * Maps that this replica has applied and not yet reclaimed, and how far each peer is known to hold them. Only whole
 * checkpoints are ever reclaimed, since a map that was once applied covers every value that its writes removed.
 *
 * <p>Times here are <em>running time</em>: how long the replica has been up, over all its runs. A wall clock that was
 * put right between two runs would otherwise make a checkpoint of seconds ago look a year old.
 */
final class ReclaimCheckpoints {
    /** @param number rises with each, from 1 */
    record Checkpoint(long number, long takenMillis, ClockMap map) {}

    /** @param heldThrough the number of the newest checkpoint that it holds */
    private record Depot(long heardMillis, long heldThrough) {}

    private final List<Checkpoint> pending = new ArrayList<>();
    private final SortedMap<String, Depot> depots = new TreeMap<>();
    private final ReclaimHolds holds = new ReclaimHolds();
    private long lastNumber;
    private long heldBySomePeer;
    private long savedMillis;

    /** Starts afresh if the bytes are missing or damaged, which only puts reclaiming off. */
    static ReclaimCheckpoints parse(byte @Nullable [] bytes) {
        return ChecksummedFile.parse(bytes, ReclaimCheckpoints::readFrom).orElseGet(ReclaimCheckpoints::new);
    }

    /** The running time at which these were saved, from which a new run counts on. */
    long savedMillis() {
        return savedMillis;
    }

    byte[] toBytes(long runningMillis) {
        savedMillis = runningMillis;
        ByteWriter out = new ByteWriter().varLong(lastNumber).varLong(heldBySomePeer);
        out.list(
                pending,
                (each, _) -> each.map().writeTo(out.varLong(each.number()).signedLong(each.takenMillis())));
        out.varLong(depots.size());
        depots.forEach((name, depot) ->
                out.string(name).signedLong(depot.heardMillis()).varLong(depot.heldThrough()));
        return ChecksummedFile.toBytes(holds.writeTo(out.varLong(savedMillis)));
    }

    /** Oldest first. */
    List<Checkpoint> pending() {
        return pending;
    }

    ReclaimHolds holds() {
        return holds;
    }

    /** The number of the first that is not held, which may be one that has yet to be taken. */
    long firstBeyond(CausalContext held) {
        return pending.stream()
                .filter(each -> !held.covers(each.map()))
                .mapToLong(Checkpoint::number)
                .findFirst()
                .orElse(lastNumber + 1);
    }

    void add(long runningMillis, ClockMap map) {
        pending.add(new Checkpoint(++lastNumber, runningMillis, map));
    }

    boolean removeIf(Predicate<Checkpoint> goes) {
        return pending.removeIf(goes);
    }

    /** Returns whether a depot has been heard from for the first time. */
    boolean noteHeld(String peer, boolean isDepot, CausalContext held, long runningMillis) {
        Depot before = depots.get(peer);
        long through = !isDepot ? heldBySomePeer : before == null ? 0 : before.heldThrough();
        for (Checkpoint each : pending) {
            through = each.number() > through && held.covers(each.map()) ? each.number() : through;
        }
        heldBySomePeer = Math.max(heldBySomePeer, through);
        if (isDepot) {
            depots.put(peer, new Depot(runningMillis, through));
        }
        return isDepot && before == null;
    }

    boolean forgetDepot(String name) {
        return depots.remove(name) != null;
    }

    void forgetDepotsSilentSince(long runningMillis) {
        depots.values().removeIf(depot -> depot.heardMillis() < runningMillis);
    }

    boolean isHeldBySomePeer(Checkpoint checkpoint) {
        return heldBySomePeer >= checkpoint.number();
    }

    /** A depot that is not known to hold it, if there is one. */
    @Nullable
    String depotLacking(Checkpoint checkpoint) {
        return depots.entrySet().stream()
                .filter(entry -> entry.getValue().heldThrough() < checkpoint.number())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static ReclaimCheckpoints readFrom(ByteReader in) {
        ReclaimCheckpoints read = new ReclaimCheckpoints();
        read.lastNumber = in.varLong();
        read.heldBySomePeer = in.varLong();
        read.pending.addAll(in.list(_ -> new Checkpoint(in.varLong(), in.signedLong(), ClockMap.readFrom(in))));
        for (int left = in.count(1); left > 0; left--) {
            read.depots.put(in.string(), new Depot(in.signedLong(), in.varLong()));
        }
        read.savedMillis = in.varLong();
        read.holds.readFrom(in);
        return read;
    }
}
