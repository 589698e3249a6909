package tideline.simulator.audit;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.outbox.Outbox;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.MilestoneCounts;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/**
 * Holds one process's outbox against its log, at every step: the shown map has all that peers can be told of, no write
 * is acknowledged without its parcel, and no parcel  goes before another disk has its writes.
 */
public final class OutboxAudit {
    private final Ledger ledger;
    private final MilestoneCounts milestones;
    private final String name;
    private final Role role;
    private final boolean isScoped;
    private final Outbox outbox;
    private final Log log;

    /** The writes in each parcel, by position. */
    private final Map<Long, WriteSet> parcels = new TreeMap<>();

    private WriteSet everInParcels = WriteSet.EMPTY;
    private WriteSet inParcels = WriteSet.EMPTY;
    private WriteSet parked = WriteSet.EMPTY;
    private @Nullable WriteSet checkedHeld;
    private WriteSet blind = WriteSet.EMPTY;
    private @Nullable ClockMap shownAtStart;
    private WriteSet takenFromShown = WriteSet.EMPTY;
    private WriteSet givenUp = WriteSet.EMPTY;
    private long readThrough;
    private long checkedBytes;
    private long checkedEnd;
    private @Nullable ClockMap checkedNewest;
    private ClockMap checkedShown = ClockMap.EMPTY;

    public OutboxAudit(
            Ledger ledger,
            MilestoneCounts milestones,
            ReplicaSettings settings,
            boolean isScoped,
            Outbox outbox,
            Log log) {
        this.isScoped = isScoped;
        this.milestones = milestones;
        this.role = settings.role();
        this.ledger = ledger;
        this.name = settings.name();
        this.outbox = outbox;
        shownAtStart = outbox.shown();
        this.log = log;
    }

    /** An operator accepts the loss of these writes, so they may leave the shown map. No parcel may go without a copy. */
    public void excuse(WriteSet lost) {
        // Only what this replica is waiting for can come to be missing behind a later write.
        ledger.giveUp(lost.within(ledger.claimedBy(outbox.shown())));
        outbox.forEach(entry -> ledger.giveUp(lost.within(ledger.claimedBy(
                entry.parcel().needs().union(entry.parcel().lastTags()).where(ledger::wasLogged)))));
        ledger.noteLossAcceptedAt(name);
        givenUp = givenUp.plus(lost);
    }

    public boolean areBlind(WriteSet writes) {
        readNewParcels();
        return !writes.isEmpty() && blind.containsAll(writes);
    }

    /** Damage never lowers what a replica shows without its saying so. */
    public void checkState(ReplicaState state, WriteSet readable) {
        if (state != ReplicaState.RESTORING && shownAtStart != null) {
            ledger.requireWithin(
                    ledger.claimedBy(shownAtStart).minus(takenFromShown),
                    readable,
                    "it is not restoring, but lacks what it had shown");
            shownAtStart = null;
        }
    }

    public void requireParcelsFor(WriteSet acknowledged) {
        readNewParcels();
        ledger.requireWithin(acknowledged, everInParcels, "writes were acknowledged without a parcel");
    }

    /** @param held what the log holds or has held */
    public void check(WriteSet held) {
        ClockMap newest = log.extent().newest();
        ClockMap shown = outbox.shown();
        // A start on a full disk may find the outbox behind the log, which then stands still.
        if (checkedNewest != null && !newest.equals(checkedNewest) && !newest.equals(shown)) {
            ledger.requireWithin(
                    ledger.claimedBy(newest), ledger.claimedBy(shown), "the log is ahead of the shown map");
        }
        if (!checkedShown.notPlainlyIn(shown).isEmpty()) {
            noteTakenFromShown(ledger.claimedBy(checkedShown).minus(ledger.claimedBy(shown)));
        }
        checkedNewest = newest;
        checkedShown = shown;
        // One step can both add parcels and drop others, so the size alone does not say what has happened.
        if (outbox.sizeBytes() != checkedBytes || outbox.end() != checkedEnd) {
            checkReleased(held);
            checkedEnd = outbox.end();
            checkedBytes = outbox.sizeBytes();
        }
        checkCustody(held);
    }

    /** If such a write comes back, it is logged before it is readable, like any new one. */
    private void noteTakenFromShown(WriteSet taken) {
        ledger.requireWithin(taken, givenUp, "the shown map has fallen");
        takenFromShown = takenFromShown.plus(taken);
    }

    private void checkCustody(WriteSet held) {
        if (checkedHeld != null) {
            ledger.requireWithin(
                    ledger.needingParcels(held.minus(checkedHeld)),
                    inParcels,
                    "an unsettled write is logged without its parcel");
        }
        checkedHeld = held;
        milestones.countIf(!parked.within(held).isEmpty(), Milestone.PARCEL_ADMITTED);
        if (!parked.isEmpty()) {
            ledger.requireWithin(parked, ledger.withCopies(inParcels.plus(held)), "a parked parcel was dropped");
        }
        parked = inParcels.minus(held);
    }

    private void checkReleased(WriteSet held) {
        readNewParcels();
        if (parcels.keySet().removeIf(position -> !outbox.holds(position))) {
            WriteSet before = inParcels;
            inParcels = WriteSet.union(parcels.values());
            WriteSet reissued = ledger.withCopies(inParcels.plus(held)).minus(held);
            WriteSet dropped = before.minus(inParcels).minus(reissued);
            ledger.requireWithin(
                    dropped, ledger.onSecondDisk().plus(ledger.settled()), "the outbox dropped an only copy");
            ledger.requireWithin(
                    ledger.needingParcels(dropped), WriteSet.EMPTY, "the outbox dropped an unsettled write");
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
                if (entry.parcel().isBlind() && !entry.parcel().lacksNeeds()) {
                    blind = blind.plus(writes);
                    WriteSet needs = ledger.claimedBy(entry.parcel().needs());
                    writes.numbers().forEach(number -> ledger.notePast(number, needs));
                }
                inParcels = inParcels.plus(writes);
                if (isScoped) {
                    ledger.reachedScopedOutbox(writes, name);
                } else {
                    ledger.reachedDisk(writes, name, role);
                }
                parcels.put(entry.position(), writes);
            }
            readThrough = read.next();
        }
    }
}
