package tideline.record.origin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Rank;
import tideline.clock.Tag;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Replaced;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.merge.RecordState;
import tideline.record.update.PartName;

/**
 * What the {@link BlindEdit}s of one record would have replaced, had the {@link FormerWrites} been there. The edits may be
 * added in any order, and more than once. No value of any other write is ever named.
 *
 * <p><b>It names only values that the same edits would have replaced on an undamaged replica, and in doubt none.</b> Where an
 * edit removed a field, those are all the former values. Where it set one, they are the writer's own, those that it
 * resolves, and the one that would have been shown to the first such edit. That is the field's highest former value, if
 *
 * <ol>
 *   <li>all the former writes are back,
 *   <li>that edit found no value there itself, and
 *   <li>no later write can have done away with a higher one, by the record itself or by its {@link FieldHistory}.
 * </ol>
 *
 * Otherwise it stays, as a conflict under the edit's value. {@code BlindTwinTest} holds this to such a replica.
 */
public final class OwedRemovals {
    /** More values than this are named by their clocks where that can be done. */
    private static final int MOST_LISTED = 256;

    /** @param isGone whether the record has no value left after it */
    public record Removal(List<Replaced> replaces, boolean isGone) {}

    /** Whether the first edit to set a field found a value there. */
    private record Finding(Rank editRank, boolean foundValue) {}

    /** A field that some edits set, and that none removed. */
    private static final class Setting {
        final Set<Tag> resolves = new HashSet<>(0);
        Finding first;

        Setting(Finding first) {
            this.first = first;
        }
    }

    private final Map<EntrySlice, Setting> set = new HashMap<>();
    private final Set<EntrySlice> removed = new HashSet<>(0);
    private boolean removesOthers;
    private boolean isDeleted;
    private Rank lowest = Rank.of(Long.MAX_VALUE);
    private @Nullable Tag madeAs;

    /** @param stamp of the edit's commit */
    public void add(BlindEdit edit, long stamp) {
        add(edit, Rank.of(stamp));
    }

    public void add(BlindEdit edit, Rank rank) {
        lowest = lowest.isAbove(rank) ? rank : lowest;
        Set<EntrySlice> named = new HashSet<>();
        for (BlindEdit.Touch field : edit.fields()) {
            EntrySlice name = EntrySlice.of(field.name());
            PartName part = PartName.parse(field.name());
            if (part != null && part.isOfCounter()) {
                // It was written without the former totals being read, and one of those may be higher.
                continue;
            }
            named.add(name);
            if (!field.isSet() || part != null) {
                set.remove(name);
                removed.add(name);
            } else if (!isRemoved(name)) {
                var finding = new Finding(rank, field.foundValue());
                Setting setting = set.computeIfAbsent(name, _ -> new Setting(finding));
                setting.first = setting.first.editRank().isAbove(rank) ? finding : setting.first;
                setting.resolves.addAll(edit.resolves());
            }
        }
        if (edit.op() != Op.PATCH) {
            set.keySet().retainAll(named);
            removesOthers = true;
        }
        isDeleted |= edit.op() == Op.DELETE;
    }

    /** The edits have been given ranks above all the former values. */
    public void noteRaised() {
        lowest = Rank.of(Long.MAX_VALUE);
    }

    /**
     * The only edit has this identity. Its clock's earlier values may be of a fork's other set, which it never saw. So they are left to
     * be overwritten, or named by the tick before this one, and {@link ForkedSet} can undo either.
     */
    void noteMadeAs(Tag tag) {
        madeAs = tag;
    }

    /** @param choosesShown only if all the former writes are back, and no later write's tombstone may have been reclaimed */
    public Removal in(StoredRecord record, FormerWrites former, boolean choosesShown) {
        return in(record, former, choosesShown, null);
    }

    /** @param history only if all the former writes are back, and it has every later write that the record has */
    public Removal in(StoredRecord record, FormerWrites former, boolean choosesShown, @Nullable FieldHistory history) {
        if (record instanceof RecordState state && !hasAnyValueOf(former, state)) {
            return new Removal(List.of(), state.survivors().isEmpty());
        }
        var scan = new Scan(record, former);
        if ((choosesShown || history != null) && !set.isEmpty()) {
            scan.chooseShown(choosesShown, history);
        }
        return scan.removal();
    }

    /** Whether a value would stay for want of the record's history. */
    public boolean needsHistory(StoredRecord record, FormerWrites former, boolean choosesShown) {
        return !set.isEmpty() && new Scan(record, former).chooseShown(choosesShown, null);
    }

    /** The claim that the record exists is among them, under no name. */
    public static List<EntrySlice> namesWithValues(RecordVersion version) {
        List<EntrySlice> names = version.names().parts();
        List<EntrySlice> values = version.values().parts();
        return IntStream.range(0, names.size())
                .filter(i -> !values.get(i).isNone())
                .mapToObj(names::get)
                .toList();
    }

    /** Most records that are written blind are new. */
    private static boolean hasAnyValueOf(FormerWrites former, RecordState state) {
        for (var entry = new EntryScanner(state.bytes(), 0, state.bytes().length); entry.next(); ) {
            if (!entry.isTombstone()
                    && (former.include(new Tag(entry.clock, entry.tick))
                            || entry.version().hasOrigin())) {
                return true;
            }
        }
        return false;
    }

    private boolean isRemoved(EntrySlice name) {
        if (PartName.parse(name) instanceof PartName part && !part.kind().isMark()) {
            EntrySlice field = EntrySlice.of(part.field());
            if (removed.contains(field) || set.containsKey(field)) {
                return true;
            }
        }
        return name.isNone() ? isDeleted : removed.contains(name) || (removesOthers && !set.containsKey(name));
    }

    /** A record may be of any size, so it is read more than once and never kept. */
    private final class Scan {
        private record Standing(Rank rank, Tag tag) {
            boolean isAbove(Standing other) {
                return rank.equals(other.rank) ? tag.compareTo(other.tag) > 0 : rank.isAbove(other.rank);
            }
        }

        private final StoredRecord record;
        private final FormerWrites former;

        private final Map<EntrySlice, Standing> shown = new HashMap<>();
        private final Map<Long, Long> firstKeptTicks = new HashMap<>();
        /** The fields whose history could only confirm the doubt. */
        private final Set<EntrySlice> overwritten = new HashSet<>();

        private @Nullable ClockMap receipted;

        private long owedValues;
        private boolean keepsAny;

        Scan(StoredRecord record, FormerWrites former) {
            this.record = record;
            this.former = former;
        }

        /** Returns whether that is in doubt for any field, and a history might end the doubt. */
        boolean chooseShown(boolean hasAllTombstones, @Nullable FieldHistory history) {
            forEachValue((version, name) -> {
                if (set.get(name) instanceof Setting setting && !setting.first.foundValue() && isFormer(version)) {
                    shown.merge(
                            name.copy(),
                            new Standing(version.rank(), version.identity()),
                            (one, other) -> one.isAbove(other) ? one : other);
                }
            });
            Set<EntrySlice> doubtful = hasAllTombstones ? doubtfulByRecord() : new HashSet<>(shown.keySet());
            boolean mayBeEnded = doubtful.stream().anyMatch(name -> !overwritten.contains(name));
            return shown.entrySet()
                            .removeIf(each -> doubtful.contains(each.getKey())
                                    && (history == null
                                            || !history.tookNoHigher(
                                                    each.getKey().text(),
                                                    each.getValue().tag,
                                                    each.getValue().rank.stamp(),
                                                    former)))
                    && mayBeEnded;
        }

        private Set<EntrySlice> doubtfulByRecord() {
            Set<EntrySlice> doubtful = new HashSet<>();
            // A later value has overwritten any former one of its own clock.
            forEachValue((version, name) -> {
                if (shown.get(name) instanceof Standing highest
                        && new Standing(version.rank(), version.identity()).isAbove(highest)
                        && former.includeSomeOf(version.identity().clock())) {
                    doubtful.add(name.copy());
                    if (version.kind() == RecordVersion.KEEP
                            && version.identity().clock() != highest.tag().clock()) {
                        overwritten.add(name.copy());
                    }
                }
            });
            RecordScan.forEachEntry(record, entry -> {
                if (entry.isTombstone() && isLaterAndReachesFormer(entry.tombstone())) {
                    Tombstone tombstone = entry.tombstone();
                    Collection<EntrySlice> reached =
                            tombstone.field().isNone() ? shown.keySet() : List.of(tombstone.field());
                    reached.stream()
                            .filter(name -> mayHaveTakenHigher(tombstone, name))
                            .forEach(name -> doubtful.add(name.copy()));
                }
            });
            return doubtful;
        }

        Removal removal() {
            forEachValue((version, name) -> {
                if (isOwed(version, name)) {
                    owedValues++;
                } else {
                    keepsAny = true;
                    Tag kept = version.identityOf(name);
                    firstKeptTicks.merge(kept.clock(), kept.tick(), Math::min);
                }
            });
            boolean isShortened = isDeleted || owedValues > MOST_LISTED;
            if (owedValues == 0) {
                return new Removal(List.of(), !keepsAny);
            }
            Map<Long, Long> wholeTicks = new TreeMap<>();
            Map<Tag, List<String>> listed = new TreeMap<>();
            forEachValue((version, name) -> {
                if (!isOwed(version, name)) {
                    return;
                }
                Tag value = version.identityOf(name);
                long lastOwedTick = firstKeptTicks.getOrDefault(value.clock(), Long.MAX_VALUE) - 1;
                if ((Origin.isLasting(value.clock()) ? isDeleted : isShortened) && value.tick() <= lastOwedTick) {
                    wholeTicks.merge(
                            value.clock(), Math.min(nameFor(version, name).tick(), lastOwedTick), Math::max);
                } else if (!name.isNone()) {
                    listed.computeIfAbsent(nameFor(version, name), _ -> new ArrayList<>())
                            .add(name.text());
                }
            });
            List<Replaced> replaces = new ArrayList<>();
            wholeTicks.forEach((clock, tick) -> replaces.add(new Replaced(new Tag(clock, tick), List.of(), true)));
            listed.forEach((tag, names) ->
                    replaces.add(new Replaced(tag, names.stream().sorted().toList(), false)));
            return new Removal(replaces, !keepsAny);
        }

        private boolean isOwed(RecordVersion version, EntrySlice name) {
            Tag tag = version.tag();
            // A latest write from a clock that was ahead may hide the edits' values, and would go on doing so.
            boolean mayHideThem = version.kind() != RecordVersion.KEEP && !lowest.isAbove(version.rank());
            if (!isFormer(version) || (mayHideThem && !isDeleted)) {
                return false;
            }
            return isRemoved(name)
                    || (set.get(name) instanceof Setting setting
                            && !isEarlierInOwnClock(version)
                            && (former.isOwn(tag)
                                    || former.isOwn(FormerWrites.originalOf(version))
                                    || setting.resolves.contains(tag)
                                    || (shown.get(name) instanceof Standing rank
                                            && rank.tag().equals(version.identity()))));
        }

        /** A twin may stand in the place of a former write, whose receipt then tells. The edit's own twin is never former. */
        private boolean isFormer(RecordVersion version) {
            if (!version.hasOrigin()) {
                return former.include(version.tag());
            }
            Tag identity = version.identity();
            if (madeAs != null && madeAs.clock() == identity.clock() && madeAs.tick() <= identity.tick()) {
                return false;
            }
            receipted = Objects.requireNonNullElseGet(
                    receipted, () -> RecordReceipts.editsShownBy(record, former::include));
            return former.include(version) || identity.tick() <= receipted.headTick(identity.clock());
        }

        private boolean isEarlierInOwnClock(RecordVersion version) {
            return madeAs != null
                    && !version.hasOrigin()
                    && version.clock() == madeAs.clock()
                    && version.tick() < madeAs.tick()
                    && lowest.isAbove(version.rank());
        }

        private Tag nameFor(RecordVersion version, EntrySlice name) {
            return madeAs != null && isEarlierInOwnClock(version)
                    ? new Tag(madeAs.clock(), madeAs.tick() - 1)
                    : version.identityOf(name);
        }

        /** Whose it is makes no difference: a peer's, a client's here, or an earlier removal. */
        private boolean isLaterAndReachesFormer(Tombstone tombstone) {
            return former.includeSomeOf(tombstone.clock())
                    && !former.include(new Tag(tombstone.removerClock(), tombstone.removerTick()));
        }

        /** Of the highest value's own clock it can have reached only earlier ones, whose stamps are lower. */
        private boolean mayHaveTakenHigher(Tombstone tombstone, EntrySlice name) {
            return shown.get(name) instanceof Standing highest && highest.tag().clock() != tombstone.clock();
        }

        private void forEachValue(BiConsumer<RecordVersion, EntrySlice> action) {
            RecordScan.forEachEntry(record, entry -> {
                if (!entry.isTombstone()) {
                    RecordVersion version = entry.version();
                    namesWithValues(version).forEach(name -> action.accept(version, name));
                }
            });
        }
    }
}
