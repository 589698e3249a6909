package tideline.simulator.audit;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.outbox.Outbox;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaSettings;

/**
 * Holds one process's outbox against its log, at every step: the shown map has all that peers can be told of, no write
 * is acknowledged without its parcel, and no parcel  goes before another disk has its writes.
 */
public final class OutboxAudit {
    private final Ledger ledger;
    private final String name;
    private final Outbox outbox;
    private final Log log;

    /** The writes in each parcel, by position. */
    private final Map<Long, WriteSet> parcels = new TreeMap<>();

    private WriteSet everInParcels = WriteSet.EMPTY;
    private long readThrough;
    private long checkedBytes;
    private @Nullable ClockMap checkedNewest;
    private ClockMap checkedShown = ClockMap.EMPTY;

    public OutboxAudit(Ledger ledger, ReplicaSettings settings, Outbox outbox, Log log) {
        this.ledger = ledger;
        this.name = settings.name();
        this.outbox = outbox;
        this.log = log;
    }

    public void requireParcelsFor(WriteSet acknowledged) {
        readNewParcels();
        ledger.requireWithin(acknowledged, everInParcels, "writes were acknowledged without a parcel");
    }

    public void check() {
        ClockMap newest = log.extent().newest();
        ClockMap shown = outbox.shown();
        // A start on a full disk may find the outbox behind the log, which then stands still.
        if (checkedNewest != null && !newest.equals(checkedNewest) && !newest.equals(shown)) {
            ledger.requireWithin(
                    ledger.claimedBy(newest), ledger.claimedBy(shown), "the log is ahead of the shown map");
        }
        if (!checkedShown.notPlainlyIn(shown).isEmpty()) {
            ledger.requireWithin(ledger.claimedBy(checkedShown), ledger.claimedBy(shown), "the shown map has fallen");
        }
        checkedNewest = newest;
        checkedShown = shown;
        if (outbox.sizeBytes() != checkedBytes) {
            checkReleased(outbox.sizeBytes() < checkedBytes);
            checkedBytes = outbox.sizeBytes();
        }
    }

    private void checkReleased(boolean hasShrunk) {
        readNewParcels();
        if (hasShrunk) {
            parcels.entrySet().removeIf(parcel -> {
                boolean isGone = !outbox.holds(parcel.getKey());
                if (isGone) {
                    ledger.requireWithin(parcel.getValue(), ledger.onSecondDisk(), "the outbox dropped an only copy");
                }
                return isGone;
            });
        }
    }

    private void readNewParcels() {
        while (readThrough < outbox.end()) {
            Outbox.Read read = outbox.read(readThrough, Integer.MAX_VALUE);
            for (Outbox.Entry entry : read.entries()) {
                entry.parcel()
                        .blocks()
                        .forEach(block -> block.ranges().openings().forEach(ledger::opened));
                WriteSet writes = WriteSet.of(entry.parcel().blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .mapToInt(write -> ledger.logged(write, name)));
                everInParcels = everInParcels.plus(writes);
                parcels.put(entry.position(), writes);
            }
            readThrough = read.next();
        }
    }
}
