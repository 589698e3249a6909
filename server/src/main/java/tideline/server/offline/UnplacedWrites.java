package tideline.server.offline;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.HeapShare;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickSet;
import tideline.log.LineageCopy;
import tideline.log.LogInspection;
import tideline.log.SalvagedLog;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.Write;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.FormerWrites;
import tideline.server.DataFolder;
import tideline.server.http.Problem;
import tideline.store.StoreRemains;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;
import tideline.sync.migration.OldOutlines;
import tideline.sync.refill.CopyFinder;

/**
 * The writes that came after one which damage destroyed before any peer had it, or that only a damaged store still has.
 * They can never be applied under their own tags, so they are printed for a person to import as copies.
 *
 * <p>Importing them all, at any time, leaves each record as if the stranded writes had arrived. So it
 * replaces no value that they had not replaced, and brings back none that was. Whatever cannot be read is reported,
 * and what a damaged store cannot vouch for goes to a {@link ReviewFile}. The replica is restoring until both are dealt with.
 *
 * <p>The writes that {@code accept-loss} has reissued, or will reissue, are not printed. They still count in deciding
 * which of the other values have been replaced.
 */
public final class UnplacedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(UnplacedWrites.class);

    /** Roughly, beside its raw bytes. */
    private static final int HEAP_BYTES_PER_WRITE = 200;

    /** A live record only spares some lines, which is not worth the heap that a larger one would take. */
    private static final long MOST_LIVE_BYTES = HeapShare.REPLACED.bytes() / 10;

    private record Rows(SetAsideStore store, RowCursor cursor) {}

    /** The disk has refused to read a part of a log. The lines that were printed are sound, but there may be more. */
    public static final class IncompleteException extends IOException {
        private IncompleteException(long lines) {
            super(
                    ("%,d writes were printed, but the disk refused to read a part of a log in salvage/, which may hold more."
                                    + " Run this again, or on a copy that a tool such as ddrescue has made. If those sectors are gone"
                                    + " for good, keep these lines, and give accept-loss --force")
                            .formatted(lines));
        }
    }

    private final DataFolder folder;
    private final Lineage lineage = new Lineage();
    private final ParkedWrites parked;
    private final CausalContext held;
    private final List<SalvagedLog> logs;
    private final List<SetAsideStore> stores;
    private final TableRemains present;
    private final SalvagePrinter printer;
    private final ReviewFile review;

    /** What the replica's own log has and its store has not, as after a crash, and the parcels that will follow. */
    private final Map<Key, RecordState> unflushed = new HashMap<>();

    private final TickSet leftToAcceptLoss = new TickSet();
    private long leftOut;

    private UnplacedWrites(DataFolder folder, Writer out, Path reviewFile) throws IOException {
        this.folder = folder;
        ClockMap newest =
                LogInspection.extentOf(new FileDisk(folder.log()), lineage).newest();
        // By the lineage that the running replica has, which may not know every clock for its own.
        try (var asFound = new ParkedWrites(folder, lineage, newest)) {
            asFound.forEachStranded(write -> leftToAcceptLoss.add(
                    write.tag().clock(), write.tag().tick(), write.tag().tick()));
        }
        // If the log was lost too, nothing else says which of the stranded clocks are this replica's.
        folder.quarantine().stores().forEach(store -> LineageCopy.load(new FileDisk(store), lineage));
        parked = new ParkedWrites(folder, lineage, newest);
        held = new CausalContext(lineage, parked.reachable());
        logs = new ArrayList<>(folder.quarantine().logs());
        if (logs.removeIf(SalvagedLog::wasGivenUp)) {
            LOG.warn(
                    "writes that were printed and given up before are left out; to have them too, delete salvage/*/given-up");
        }
        printer = new SalvagePrinter(lineage, out, Salvaged.OP_PREFIX);
        review = new ReviewFile(reviewFile, lineage);
        stores = logs.stream().allMatch(log -> log.isHeld(held))
                ? List.of()
                : folder.quarantine().stores().stream().map(this::openSetAside).toList();
        new TableEnds(folder.store()).restore();
        present = new TableRemains(folder.store());
    }

    /**
     * Prints them as the lines of a batch, and returns how many there are. It flushes, and does not close.
     *
     * @throws IncompleteException after printing all that it could read
     */
    public static long print(DataFolder folder, Writer out) throws IOException {
        return print(folder, out, folder.quarantine().reviewFile());
    }

    /** @param reviewFile for the lines that may be wrong, which are not counted */
    public static long print(DataFolder folder, Writer out, Path reviewFile) throws IOException {
        return print(folder, out, reviewFile, HeapShare.REPLACED.bytes());
    }

    /** @param partBytes if the logs' writes take more of the heap, the records are printed in several parts */
    public static long print(DataFolder folder, Writer out, Path reviewFile, long partBytes) throws IOException {
        var writes = new UnplacedWrites(folder, out, reviewFile);
        try (writes.review) {
            return writes.printAll(partBytes);
        } finally {
            writes.parked.close();
            writes.present.close();
            writes.stores.forEach(SetAsideStore::close);
        }
    }

    private SetAsideStore openSetAside(Path store) {
        CausalContext dealtWith = held.copy();
        folder.quarantine().givenUpWith(store).forEach(log -> dealtWith.add(log.known()));
        return new SetAsideStore(store, lineage, dealtWith);
    }

    private long printAll(long partBytes) throws IOException {
        readUnflushed();
        findWritesOfAcceptLoss();
        long heapBytes = logs.stream()
                .flatMap(log -> log.unplaced(held))
                .mapToLong(block -> 2L * block.rawBytes() + (long) HEAP_BYTES_PER_WRITE * block.writeCount())
                .sum();
        int parts = (int) (heapBytes / partBytes) + 1;
        for (int part = 0; part < parts; part++) {
            printPart(part, parts);
        }
        long lines = printer.flush();
        long doubtful = review.finish();
        for (SalvagedLog log : logs) {
            log.mark(SalvagedLog.Chore.IMPORT, lines > 0);
            log.mark(SalvagedLog.Chore.REVIEW, doubtful > 0);
        }
        if (leftOut > 0) {
            LOG.warn("{} writes are left out, since later ones have replaced all that they did", leftOut);
        }
        stores.forEach(SetAsideStore::reportDoubts);
        if (lines > 0 && present.gaps() > 0) {
            LOG.warn("parts of the replica's own store cannot be read, so some removals may be missing. Let it replace"
                    + " its store and run this again");
        }
        if (logs.stream().anyMatch(log -> log.wasRefused() && !log.isHeld(held))) {
            throw new IncompleteException(lines);
        }
        return lines;
    }

    private void printPart(int part, int parts) throws IOException {
        Predicate<Key> isWanted = key -> Math.floorMod(key.id().hashCode(), parts) == part;
        var ofLogs = new StrandedLogs(lineage, folder.name(), held, isWanted, this::inAllStores);
        logs.forEach(ofLogs::read);
        parked.forEachStranded(ofLogs::addParked);
        Map<Key, List<OldOutlines.Owed>> since = owedByBlindWrites(isWanted);

        RowCursor presentRows = present.rows();
        boolean hasPresent = !stores.isEmpty() && presentRows.next();
        // Not merged first, since an original that was given up could then oust its copy, and be left out itself.
        List<Rows> cursors = new ArrayList<>(
                stores.stream().map(store -> new Rows(store, store.rows())).toList());
        cursors.removeIf(each -> !each.cursor().next());
        boolean visitsPresent = stores.stream().anyMatch(SetAsideStore::mayImplyRemovals);
        Set<Key> onlyInOwnLog = new HashSet<>(visitsPresent ? unflushed.keySet() : Set.of());
        while (!cursors.isEmpty() || (visitsPresent && hasPresent)) {
            RowCursor lowest = Stream.concat(
                            cursors.stream().map(Rows::cursor),
                            Stream.ofNullable(visitsPresent && hasPresent ? presentRows : null))
                    .min(RowCursor::compareKeyTo)
                    .orElseThrow();
            List<Rows> rows = cursors.stream()
                    .filter(each -> each.cursor().compareKeyTo(lowest) == 0)
                    .toList();
            Key key = lowest.key();
            onlyInOwnLog.remove(key);
            boolean isDue =
                    visitsPresent || rows.stream().anyMatch(each -> each.store().hasNewsIn(each.cursor()));
            while (isDue && hasPresent && presentRows.compareKeyTo(lowest) < 0) {
                hasPresent = presentRows.next();
            }
            boolean isPresent = hasPresent && presentRows.compareKeyTo(lowest) == 0;
            if (isDue && isWanted.test(key)) {
                print(
                        key,
                        rows.stream()
                                .map(each -> each.store().lacking(each.cursor()))
                                .reduce(RecordState.EMPTY, RecordState::merge),
                        Objects.requireNonNullElseGet(ofLogs.records().remove(key), StrandedLogs.Writes::new),
                        isPresent ? presentRows.state() : RecordState.EMPTY,
                        since);
            }
            hasPresent = isPresent ? presentRows.next() : hasPresent;
            cursors.removeIf(each -> rows.contains(each) && !each.cursor().next());
        }
        onlyInOwnLog.stream()
                .filter(isWanted)
                .forEach(key -> ofLogs.records().putIfAbsent(key, new StrandedLogs.Writes()));
        for (var record : ofLogs.records().entrySet()) {
            print(record.getKey(), RecordState.EMPTY, record.getValue(), present.find(record.getKey()), since);
        }
    }

    private void print(
            Key key,
            RecordState ofStores,
            StrandedLogs.Writes ofLogs,
            StoredRecord now,
            Map<Key, List<OldOutlines.Owed>> since)
            throws IOException {
        if (now.sizeBytes() > MOST_LIVE_BYTES) {
            LOG.warn(
                    "{} is too large to be compared, so look at it after the import",
                    Problem.quote(key.collection() + "/" + key.id()));
        }
        RecordState stranded = ofStores.merge(ofLogs.state());
        RecordState live = live(key, now);
        List<SetAsideStore> unsure = new ArrayList<>();
        for (SetAsideStore store : stores) {
            if (!store.vouchesFor(key)) {
                unsure.add(store);
            } else if (store.mayImplyRemovals()) {
                stranded = stranded.merge(store.impliedRemovals(key, live.merge(stranded)));
            }
        }
        for (SetAsideStore store : unsure) {
            RecordState guessed = store.impliedRemovals(key, live.merge(stranded));
            if (!guessed.isEmpty()) {
                review.add(new SalvagedEdits(key, guessed, live, List.of(), new CachedCausalContext(held)).all());
            }
        }
        if (stranded.isEmpty() && ofLogs.count() == 0) {
            return;
        }
        List<Edit> edits = new SalvagedEdits(
                        key,
                        stranded,
                        live,
                        wouldReplace(since.getOrDefault(key, List.of()), stranded),
                        new CachedCausalContext(held))
                .all();
        leftOut += Math.max(0, ofLogs.count() - edits.size());
        Map<Boolean, List<Edit>> byDoubt = edits.stream()
                .filter(this::needsImport)
                .collect(Collectors.partitioningBy(edit -> mayHaveBeenRemoved(edit, unsure)));
        printer.add(byDoubt.getOrDefault(false, List.of()));
        review.add(byDoubt.getOrDefault(true, List.of()));
    }

    private static boolean mayHaveBeenRemoved(Edit edit, List<SetAsideStore> unsure) {
        Salvaged original = Objects.requireNonNull(edit.salvaged());
        return !original.onlyRemoves()
                && unsure.stream().anyMatch(store -> store.mayHaveForgottenRemovalOf(original.tag()));
    }

    /** The removals that a store only implies borrow the tag of some other write. */
    private boolean needsImport(Edit edit) {
        Salvaged original = Objects.requireNonNull(edit.salvaged());
        return !leftToAcceptLoss.contains(original.tag())
                || (original.onlyRemoves() && stores.stream().anyMatch(SetAsideStore::mayImplyRemovals));
    }

    private void findWritesOfAcceptLoss() {
        if (!leftToAcceptLoss.isEmpty()) {
            LOG.warn(
                    "{} writes are left out, since accept-loss will save them from the outbox",
                    leftToAcceptLoss.writeCount());
        }
        var unplaced = new TickSet();
        CausalContext known = held.copy();
        for (SalvagedLog log : logs) {
            log.unplaced(held).forEach(block -> unplaced.add(block.ranges()));
            known.add(log.known());
        }
        for (int index = 0; index < lineage.size(); index++) {
            long clock = lineage.get(index).id();
            if (known.tickOf(clock) > held.tickOf(clock)) {
                unplaced.add(clock, held.tickOf(clock) + 1, known.tickOf(clock));
            }
        }
        var copies = new CopyFinder(lineage);
        TickSet reissued = copies.withValuesCopied(copies.runsOf(unplaced, held), held);
        if (!reissued.isEmpty()) {
            LOG.warn("{} writes are left out, since accept-loss has saved them under new tags", reissued.writeCount());
        }
        leftToAcceptLoss.add(reissued);
    }

    /** Another writer's value stays where an edit set its field, as nothing says that it would have been the one shown. */
    private List<Replaced> wouldReplace(List<OldOutlines.Owed> owed, RecordState stranded) {
        return owed.stream()
                .flatMap(each -> each
                        .removals()
                        .in(stranded, new FormerWrites(lineage, folder.name(), each.former()), false)
                        .replaces()
                        .stream())
                .toList();
    }

    private Map<Key, List<OldOutlines.Owed>> owedByBlindWrites(Predicate<Key> isWanted) {
        List<Disk> disks = new ArrayList<>(List.of(new FileDisk(folder.log())));
        CausalContext saved = held.copy();
        for (SalvagedLog log : folder.quarantine().logs()) {
            disks.add(log.disk());
            saved.add(log.known());
        }
        return Stream.concat(OldOutlines.read(disks, saved).stream(), parked.owedByBlindWrites(isWanted).stream())
                .collect(Collectors.groupingBy(OldOutlines.Owed::key));
    }

    private void readUnflushed() {
        ClockMap labelled =
                StoreRemains.byLabels(TableRemains.tablesIn(folder.store())).writes();
        var flushed = new CausalContext(lineage, labelled);
        new SalvagedLog(new FileDisk(folder.log()))
                .unplaced(flushed)
                .flatMap(block -> block.writes().stream())
                .filter(write -> !flushed.covers(write.tag()))
                .forEach(this::addUnflushed);
        parked.forEachFollowingOn(this::addUnflushed);
    }

    private void addUnflushed(Write write) {
        unflushed.merge(write.key(), RecordState.of(write), RecordState::merge);
    }

    private RecordState inAllStores(Key key) {
        return stores.stream()
                .map(store -> store.lacking(key))
                .reduce(live(key, present.find(key)), RecordState::merge);
    }

    private RecordState live(Key key, StoredRecord stored) {
        RecordState flushed =
                stored.sizeBytes() > MOST_LIVE_BYTES ? RecordState.EMPTY : stateOf(stored.reduceQuickly());
        return flushed.merge(unflushed.getOrDefault(key, RecordState.EMPTY));
    }

    private static RecordState stateOf(Reduction reduction) {
        var entries = new ByteWriter();
        reduction.appendAll(entries);
        return new RecordState(entries.toBytes());
    }
}
