package tideline.simulator.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/**
 * Holds one process's maps against what its log and store really contain, after every step that moved either. It reads
 * each write back from the log once, and the whole log again after a restart.
 */
public final class StorageAudit {
    private final Ledger ledger;
    private final String name;
    private final Role role;
    private final List<String> peers;
    private final Set<String> retired;
    private final Log log;
    private final AuditedStore store;
    private final CausalContext nothing = new CausalContext(new Lineage(), ClockMap.EMPTY);

    /** The number of the write at each position, from {@code firstPosition}. */
    private final List<Integer> numbers = new ArrayList<>();

    private final long endAtStart;
    private long firstPosition;
    private WriteSet inLog = WriteSet.EMPTY;
    /** Those of the log's writes that only a sparse block stands for. */
    private WriteSet inSlices = WriteSet.EMPTY;

    private WriteSet held;
    private WriteSet belowCutoff = WriteSet.EMPTY;
    private @Nullable LogExtent checkedExtent;
    private ClockMap checkedApplied = ClockMap.EMPTY;

    /** @param held what this disk was known to hold before the process started */
    public StorageAudit(
            Ledger ledger, ReplicaSettings settings, Log log, AuditedStore store, WriteSet held, Set<String> retired) {
        this.retired = retired;
        this.peers = settings.peers();
        this.ledger = ledger;
        this.name = settings.name();
        this.role = settings.role();
        this.log = log;
        this.store = store;
        this.held = held;
        this.firstPosition = log.extent().start();
        this.endAtStart = log.extent().end();
    }

    /** What the newest map claims, all of it checked. */
    public WriteSet held() {
        return held;
    }

    public WriteSet belowCutoff() {
        return belowCutoff;
    }

    /** Those below the cutoff, those that slices cover, and those that a test has damaged in the log. */
    public WriteSet unservable() {
        ClockMap oldest = log.servable().oldest();
        return oldest.equals(log.extent().oldest()) ? belowCutoff : ledger.claimedBy(oldest);
    }

    public WriteSet inLog() {
        return inLog;
    }

    @SuppressWarnings("ReferenceEquality")
    public // Both are immutable, and most steps replace neither.
    void check() {
        LogExtent extent = log.extent();
        if (extent != checkedExtent) {
            readNewWrites(extent);
            forgetTruncatedWrites(extent);
            checkMaps(extent);
            checkedExtent = extent;
        }
        if (store.applied() != checkedApplied) {
            checkShown();
            checkedApplied = store.applied();
        }
        store.audit();
    }

    /** Tells the ledger of the writes that have joined the log. */
    public void readNewWrites(LogExtent extent) {
        long position = firstPosition + numbers.size();
        Violation.unless(position <= extent.end(), "the log's end went back");
        while (position < extent.end()) {
            if (!(log.read(position, extent.end(), nothing, Integer.MAX_VALUE) instanceof LogRead.Found found)) {
                throw new Violation("the log cannot be read at " + position);
            }
            found.blocks().forEach(this::note);
            position = found.next();
            Violation.unless(position == firstPosition + numbers.size(), "the log skips writes before %d", position);
        }
    }

    private void note(Block block) {
        block.ranges().openings().forEach(ledger::opened);
        if (block.isSparse()) {
            noteSlice(block);
            return;
        }
        for (Write write : block.writes()) {
            int number = ledger.logged(write, name);
            Violation.unless(!inLog.contains(number), "%s is in the log twice", write.tag());
            numbers.add(number);
            inLog = inLog.plus(number);
        }
    }

    private void noteSlice(Block slice) {
        Violation.unless(!store.scope().isAll(), "a full replica has logged a sparse block");
        WriteSet covered = ledger.coveredBy(slice.ranges());
        Violation.unless(!covered.overlaps(inLog), "a slice covers writes that are in the log already");
        ledger.requireWithin(ledger.needingParcels(covered), WriteSet.EMPTY, "a slice covers unsettled writes");
        WriteSet rows = WriteSet.of(slice.writes().stream().mapToInt(ledger::numberOf));
        // A tag of a fork stands for two writes, of which the ledger knows one.
        WriteSet certain = WriteSet.of(covered.numbers()
                .filter(number -> !Ledger.isForked(ledger.write(number).key())));
        WriteSet wanted = ledger.within(store.scope(), certain);
        ledger.requireWithin(wanted, rows, "a slice lacks writes within the scope");
        // A slice from before this start may be of a scope that has since been narrowed. Stored ranges are sent whole.
        if (firstPosition + numbers.size() >= endAtStart) {
            ledger.requireWithin(
                    rows.within(certain).minus(ledger.sentAsStoredTo(name)),
                    wanted,
                    "a slice has writes outside the scope");
        }
        covered.numbers().forEach(numbers::add);
        inLog = inLog.plus(covered);
        inSlices = inSlices.plus(covered);
    }

    private void forgetTruncatedWrites(LogExtent extent) {
        List<Integer> truncated = numbers.subList(0, (int) (extent.start() - firstPosition));
        if (!truncated.isEmpty()) {
            WriteSet gone = WriteSet.of(truncated.stream().mapToInt(Integer::intValue));
            // A slice was never a copy, and nor is another writer's settled write that a scoped train was sent whole.
            WriteSet copies =
                    store.scope().isAll() ? gone : ledger.needingParcels(gone).plus(ledger.writtenBy(name, gone));
            ledger.requireWithin(
                    copies.minus(inSlices), ledger.onSecondDisk(), "the log dropped writes that no peer has");
            ledger.requireWithin(gone, ledger.onDepot(), "the log dropped writes that no depot has");
            inLog = inLog.minus(gone);
            inSlices = inSlices.minus(gone);
            truncated.clear();
            firstPosition = extent.start();
        }
    }

    private void checkMaps(LogExtent extent) {
        if (checkedExtent == null || !extent.newest().equals(checkedExtent.newest())) {
            WriteSet claimed = ledger.claimedBy(extent.newest());
            ledger.requireWithin(held, claimed, "writes that were durable are gone");
            // A cover is no copy. What a scoped train keeps of the unsettled writes is in its outbox.
            ledger.reachedDisk(store.scope().isAll() ? claimed.minus(held) : WriteSet.EMPTY, name, role);
            if (role == Role.DEPOT) {
                ledger.loggedByDepot(claimed.minus(held), retired.containsAll(peers));
            }
            held = claimed;
        }
        if (checkedExtent == null || !extent.oldest().equals(checkedExtent.oldest())) {
            belowCutoff = ledger.claimedBy(extent.oldest());
        }
        ledger.requireWithin(held, inLog.plus(store.flushedWrites()), "the newest map says more than the disk holds");
        ledger.requireWithin(held, inLog.plus(belowCutoff), "writes above the cutoff are not in the log");
        ledger.requireWithin(inLog.plus(belowCutoff), held, "the newest map is behind the log");
        if (!inSlices.isEmpty()) {
            ledger.requireWithin(inSlices, unservable(), "the log offers writes that only a slice covers");
        }
    }

    private void checkShown() {
        WriteSet shown = store.shown().writes();
        WriteSet claimed = ledger.claimedBy(store.applied());
        ledger.requireWithin(claimed, shown, "the applied map says more than readers see");
        ledger.requireWithin(shown, claimed, "readers see more than the applied map says");
        ledger.requireWithin(shown, inLog.plus(store.flushedWrites()), "readers see writes that are not durable");
    }
}
