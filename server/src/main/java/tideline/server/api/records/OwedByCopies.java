package tideline.server.api.records;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.record.origin.OwedRemovals;
import tideline.record.origin.SalvagedCopies;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.commit.CopyNotes;

/**
 * The removals that {@link Salvaged} copies could not make, since a tombstone must not come before its value: of values that
 * their originals had replaced, and of those originals themselves. Should an absent peer bring such a value after all, a
 * write removes it. Usually none ever comes. Thread-safe, with one {@link Round} at a time.
 *
 * <pre>a file for each batch   CRC-32C | its last tag | what was held before it | (key | (tag | scope | names)...)...</pre>
 */
public final class OwedByCopies implements CopyNotes {
    private static final Logger LOG = LoggerFactory.getLogger(OwedByCopies.class);

    /**
     * The files of the originals that set no value, and only say that their record exists. Such a claim can be removed only
     * with all the earlier values of its clock, so these come last by name, and remove nothing if one of those stands.
     */
    private static final String CLAIMS = "record-claims-";

    /** The scope of a span, which its after tick follows. The others are 1 for all fields, and 0 for those named. */
    private static final int SPAN = 2;

    /** @param done to be run once the removals, if there are any, are saved */
    public record Round(List<Edit> removals, Runnable done) {}

    private record Debt(Key key, List<Replaced> replaces) {}

    /** @param held of each clock that the debts name, if any of it was held */
    private record Batch(Tag lastCopy, List<Tag> held, List<Debt> debts) {}

    /**
     * What is kept of a file in memory.
     *
     * @param owed the last tick that is named of each clock
     * @param settled and the last that has been seen to
     */
    private record Account(Tag lastCopy, Map<Long, Long> owed, Map<Long, Long> settled) {
        boolean isDue(CausalContext held) {
            return held.covers(lastCopy)
                    && owed.entrySet().stream()
                            .anyMatch(last -> Math.min(last.getValue(), held.tickOf(last.getKey()))
                                    > settled.getOrDefault(last.getKey(), 0L));
        }
    }

    private final Path folder;
    private final ImportedOriginals imported;
    private final Store store;
    private final Lineage lineage;
    private final Map<Path, Account> accounts = new ConcurrentSkipListMap<>();

    /** The files that earlier runs left, and that have yet to be read. Null until the folder has been listed. */
    private volatile @Nullable List<Path> unread;

    public OwedByCopies(Path folder, Path importedFolder, Store store, Lineage lineage) {
        imported = new ImportedOriginals(importedFolder);
        this.folder = folder;
        this.store = store;
        this.lineage = lineage;
    }

    @Override
    public List<Edit> leftToCopy(List<Edit> edits, CausalContext logged) {
        imported.catchUpWith(logged);
        return SalvagedCopies.without(edits, imported::contains);
    }

    @Override
    public void note(List<Edit> edits, CausalContext heldBefore, Tag lastCopy) {
        List<Debt> values = new ArrayList<>();
        List<Debt> claims = new ArrayList<>();
        List<Tag> withValues = new ArrayList<>();
        for (Edit edit : edits) {
            Salvaged original = Objects.requireNonNull(edit.salvaged());
            if (heldBefore.covers(original.tag())) {
                continue;
            }
            if (!original.onlyRemoves()) {
                withValues.add(original.tag());
            }
            List<Replaced> unheld = SalvagedCopies.replacedBy(edit).stream()
                    .filter(entry -> !heldBefore.covers(entry.tag()))
                    .toList();
            if (!unheld.isEmpty()) {
                values.add(new Debt(edit.key(), unheld));
            }
            if (edit.op() == Op.PATCH
                    && !original.onlyRemoves()
                    && edit.fields().stream().allMatch(field -> field.json() == null)) {
                claims.add(new Debt(edit.key(), List.of(new Replaced(original.tag(), List.of(), true))));
            }
        }
        save("", values, heldBefore, lastCopy);
        save(CLAIMS, claims, heldBefore, lastCopy);
        imported.note(withValues, lastCopy);
    }

    private void save(String prefix, List<Debt> debts, CausalContext heldBefore, Tag lastCopy) {
        if (debts.isEmpty()) {
            return;
        }
        List<Tag> held = lastTicksIn(debts).keySet().stream()
                .filter(clock -> heldBefore.covers(clock, 1))
                .map(clock -> new Tag(clock, heldBefore.tickOf(clock)))
                .toList();
        var batch = new Batch(lastCopy, held, debts);
        String name = nameOf(prefix, lastCopy.clock());
        accounts.put(folder.resolve(name), accountOf(batch));
        new FileDisk(folder).replace(name, ChecksummedFile.toBytes(bytesOf(batch)));
    }

    @Override
    public boolean withdraw(long clock) {
        boolean wasBegun = imported.withdraw(clock);
        for (String prefix : List.of("", CLAIMS)) {
            Path file = folder.resolve(nameOf(prefix, clock));
            if (accounts.remove(file) != null) {
                wasBegun = true;
                try {
                    FileTrees.delete(file);
                } catch (UncheckedIOException _) {
                    // It never falls due, since its copies will never be held.
                }
            }
        }
        return wasBegun;
    }

    /** Null if nothing is due, or the disk will not say. */
    public @Nullable Round nextRound() {
        try {
            readEarlierFiles();
            var held = new CausalContext(lineage, accounts.isEmpty() ? ClockMap.EMPTY : store.applied());
            for (var account : List.copyOf(accounts.entrySet())) {
                if (account.getValue().settled().equals(account.getValue().owed())) {
                    FileTrees.delete(account.getKey());
                    accounts.remove(account.getKey());
                } else if (account.getValue().isDue(held)
                        && read(account.getKey()).orElse(null) instanceof Batch batch) {
                    return roundOf(account.getKey(), batch, held);
                }
            }
        } catch (UncheckedIOException | StoreDamagedException _) {
            // A later round may find the file readable, or the store replaced.
        }
        return null;
    }

    /** One that cannot be read is tried again in each round, since many refusals pass. */
    private void readEarlierFiles() {
        List<Path> files = unread instanceof List<Path> left ? left : FileTrees.children(folder);
        List<Path> refused = new ArrayList<>();
        for (Path file : files) {
            if (file.toString().endsWith(Disk.DRAFT)) {
                continue;
            }
            if (read(file).orElse(null) instanceof Batch batch) {
                accounts.putIfAbsent(file, accountOf(batch));
            } else if (!Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
                refused.add(file);
            }
        }
        if (unread == null && !refused.isEmpty()) {
            LOG.warn("cannot read {}; until that passes, the values named there stay if they arrive", refused);
        }
        unread = refused;
    }

    private static String nameOf(String prefix, long clock) {
        return prefix + "%016x".formatted(clock);
    }

    private Round roundOf(Path file, Batch batch, CausalContext held) {
        Account account = accountOf(batch);
        account.owed().forEach((clock, tick) -> account.settled().put(clock, Math.min(tick, held.tickOf(clock))));
        List<Edit> removals = new ArrayList<>();
        try (View view = store.view()) {
            boolean areClaims = String.valueOf(file.getFileName()).startsWith(CLAIMS);
            for (Debt debt : batch.debts()) {
                StoredRecord record = view.find(debt.key());
                if (!areClaims || hasOnlyClaimsUpTo(debt.replaces().getFirst().tag(), record)) {
                    addRemoval(debt, held, record, removals);
                }
            }
        }
        return new Round(removals, () -> accounts.put(file, account));
    }

    private static boolean hasOnlyClaimsUpTo(Tag last, StoredRecord stored) {
        return stored instanceof RecordState record
                && record.survivors().stream()
                        .filter(version -> version.clock() == last.clock() && version.tick() <= last.tick())
                        .flatMap(version -> OwedRemovals.namesWithValues(version).stream())
                        .allMatch(EntrySlice::isNone);
    }

    /** A large record is not read to see whether it needs one. */
    private static void addRemoval(Debt debt, CausalContext held, StoredRecord stored, List<Edit> removals) {
        List<Replaced> due = SalvagedCopies.heldPartOf(debt.replaces(), held);
        boolean isGone = false;
        if (stored instanceof RecordState record) {
            var tombstones = new ByteWriter();
            Entries.appendTombstones(0, 1, due, tombstones);
            RecordState after = record.merge(new RecordState(tombstones.toBytes()));
            due = after.survivors().equals(record.survivors()) ? List.of() : due;
            isGone = after.visible(debt.key()) == null;
        }
        if (!due.isEmpty()) {
            removals.add(
                    new Edit(isGone ? Op.DELETE : Op.PATCH, Merge.KEEP, debt.key(), List.of(), Salvaged.removing(due)));
        }
    }

    private static Account accountOf(Batch batch) {
        Map<Long, Long> settled = new HashMap<>();
        batch.held().forEach(last -> settled.put(last.clock(), last.tick()));
        return new Account(batch.lastCopy(), lastTicksIn(batch.debts()), settled);
    }

    private static Map<Long, Long> lastTicksIn(List<Debt> debts) {
        Map<Long, Long> lastTicks = new HashMap<>();
        debts.stream()
                .flatMap(debt -> debt.replaces().stream())
                .forEach(entry ->
                        lastTicks.merge(entry.tag().clock(), entry.tag().tick(), Math::max));
        return lastTicks;
    }

    private static ByteWriter bytesOf(Batch batch) {
        var out = new ByteWriter();
        batch.lastCopy().writeTo(out);
        out.list(batch.held(), Tag::writeTo);
        return out.list(batch.debts(), (debt, _) -> {
            out.string(debt.key().collection()).string(debt.key().id());
            out.list(debt.replaces(), (entry, _) -> {
                entry.tag().writeTo(out);
                if (entry.afterTick() > 0) {
                    out.oneByte(SPAN).varLong(entry.afterTick());
                } else {
                    out.bool(entry.presence());
                }
                out.list(entry.fields(), (name, _) -> out.string(name));
            });
        });
    }

    private static Optional<Batch> read(Path file) {
        return ChecksummedFile.load(
                file,
                in -> new Batch(
                        Tag.readFrom(in),
                        in.list(Tag::readFrom),
                        in.list(_ -> new Debt(new Key(in.string(), in.string()), in.list(OwedByCopies::readEntry)))));
    }

    private static Replaced readEntry(ByteReader in) {
        Tag last = Tag.readFrom(in);
        int scope = in.oneByte();
        long afterTick = scope == SPAN ? in.varLong() : 0;
        return new Replaced(last, in.list(ByteReader::string), scope == 1, afterTick);
    }
}
