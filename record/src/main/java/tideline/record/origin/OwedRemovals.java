package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.merge.RecordState;

/**
 * What the {@link BlindEdit}s of one record would have replaced, had the {@link FormerWrites} been there. The edits may be
 * added in any order, and more than once. No value of any other write is ever named.
 *
 * <p><b>It names only values that the same edits would have replaced on an undamaged replica, and in doubt none.</b> Where an
 * edit removed a field, those are all the former values. Where it set one, they are those that it
 * resolves, and the one that would have been shown to the first such edit. That is the field's highest value now, if
 *
 * <ol>
 *   <li>all the former writes are back, and it is one of theirs,
 * <li>that edit found no value there itself, and
 *   <li>no later write can have removed a higher one.
 * </ol>
 *
 * Otherwise it stays, as a conflict under the edit's value. {@code BlindTwinTest} holds this to such a replica.
 */
public final class OwedRemovals {
    private static final int STEP_BYTES = 256 << 10;

    /** More values than this are named by their clocks where that can be done. */
    private static final int MOST_LISTED = 256;

    /** @param isGone whether the record has no value left after it */
    public record Removal(List<Replaced> replaces, boolean isGone) {}

    /** Whether the first edit to set a field found a value there. */
    private record Finding(long editStamp, boolean foundValue) {}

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
    private long lowestStamp = Long.MAX_VALUE;

    /** @param stamp of the edit's commit */
    public void add(BlindEdit edit, long stamp) {
        lowestStamp = Math.min(lowestStamp, stamp);
        Set<EntrySlice> named = new HashSet<>();
        for (BlindEdit.Touch field : edit.fields()) {
            EntrySlice name = EntrySlice.of(field.name());
            named.add(name);
            if (!field.isSet()) {
                set.remove(name);
                removed.add(name);
            } else if (!isRemoved(name)) {
                var finding = new Finding(stamp, field.foundValue());
                Setting setting = set.computeIfAbsent(name, _ -> new Setting(finding));
                setting.first = stamp < setting.first.editStamp() ? finding : setting.first;
                setting.resolves.addAll(edit.resolves());
            }
        }
        if (edit.op() != Op.PATCH) {
            set.keySet().retainAll(named);
            removesOthers = true;
        }
        isDeleted |= edit.op() == Op.DELETE;
    }

    /** @param choosesShown only if all the former writes are back, and no later write's tombstone may have been reclaimed */
    public Removal in(StoredRecord record, FormerWrites former, boolean choosesShown) {
        return in(record, former, choosesShown, true);
    }

    /** For the latest writes of a record alone. Their clocks may have earlier values that must stay. */
    Removal inLatestPart(RecordState part, FormerWrites former) {
        return in(part, former, false, false);
    }

    private Removal in(StoredRecord record, FormerWrites former, boolean choosesShown, boolean hasOldest) {
        if (record instanceof RecordState state && !hasAnyValueOf(former, state)) {
            return new Removal(List.of(), state.survivors().isEmpty());
        }
        var scan = new Scan(record, former);
        if (choosesShown && !set.isEmpty()) {
            scan.chooseShown();
        }
        return scan.removal(hasOldest);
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
            if (!entry.isTombstone() && former.include(new Tag(entry.clock, entry.tick))) {
                return true;
            }
        }
        return false;
    }

    private boolean isRemoved(EntrySlice name) {
        return name.isNone() ? isDeleted : removed.contains(name) || (removesOthers && !set.containsKey(name));
    }

    /** A record may be of any size, so it is read a piece at a time, and more than once. */
    private final class Scan {
        private record Rank(long stamp, Tag tag) {
            boolean isAbove(Rank other) {
                return stamp != other.stamp ? stamp > other.stamp : tag.compareTo(other.tag) > 0;
            }
        }

        private final StoredRecord record;
        private final FormerWrites former;

        private final Map<EntrySlice, Rank> shown = new HashMap<>();
        private final Map<Long, Long> firstKeptTicks = new HashMap<>();
        private long owedValues;
        private boolean keepsAny;

        Scan(StoredRecord record, FormerWrites former) {
            this.record = record;
            this.former = former;
        }

        /** What the record would show, were it not for the edits. A peer's later value may have replaced the one that it did. */
        void chooseShown() {
            forEachValue((version, name) -> {
                if (set.get(name) instanceof Setting setting
                        && !setting.first.foundValue()
                        && !former.isOwnAndLater(version.tag())) {
                    shown.merge(
                            name.copy(),
                            new Rank(version.stamp(), version.tag()),
                            (one, other) -> one.isAbove(other) ? one : other);
                }
            });
            forEachEntry(entry -> {
                if (entry.isTombstone() && isLaterAndReachesFormer(entry.tombstone())) {
                    Tombstone tombstone = entry.tombstone();
                    List<EntrySlice> reached =
                            tombstone.field().isNone() ? List.copyOf(shown.keySet()) : List.of(tombstone.field());
                    reached.stream()
                            .filter(name -> mayHaveTakenHigher(tombstone, name))
                            .forEach(shown::remove);
                }
            });
        }

        Removal removal(boolean hasOldest) {
            forEachValue((version, name) -> {
                if (isOwed(version, name)) {
                    owedValues++;
                } else {
                    keepsAny = true;
                    firstKeptTicks.merge(version.clock(), version.tick(), Math::min);
                }
            });
            boolean isShortened = isDeleted || (hasOldest && owedValues > MOST_LISTED);
            if (owedValues == 0) {
                return new Removal(List.of(), !keepsAny);
            }
            Map<Long, Long> wholeTicks = new TreeMap<>();
            Map<Tag, List<String>> listed = new TreeMap<>();
            Set<Tag> sparing = new HashSet<>();
            forEachValue((version, name) -> {
                if (!isOwed(version, name)) {
                    return;
                }
                if (isShortened && version.tick() < firstKeptTicks.getOrDefault(version.clock(), Long.MAX_VALUE)) {
                    wholeTicks.merge(version.clock(), version.tick(), Math::max);
                } else if (!name.isNone()) {
                    listed.computeIfAbsent(version.tag(), _ -> new ArrayList<>())
                            .add(name.text());
                    if (version.isSparing()) {
                        sparing.add(version.tag());
                    }
                }
            });
            List<Replaced> replaces = new ArrayList<>();
            wholeTicks.forEach((clock, tick) -> replaces.add(new Replaced(new Tag(clock, tick), List.of(), true)));
            listed.forEach((tag, names) -> replaces.add(Replaced.valuesOf(
                    tag, sparing.contains(tag), names.stream().sorted().toList())));
            return new Removal(replaces, !keepsAny);
        }

        private boolean isOwed(RecordVersion version, EntrySlice name) {
            Tag tag = version.tag();
            // A latest write from a clock that was ahead may hide the edits' values, and would go on doing so.
            boolean mayHideThem = !version.isKeep() && version.stamp() >= lowestStamp;
            if (!former.include(tag) || (mayHideThem && !isDeleted)) {
                return false;
            }
            return isRemoved(name)
                    || (set.get(name) instanceof Setting setting
                            && (setting.resolves.contains(tag)
                                    || former.isCopyOfAny(tag, setting.resolves)
                                    || (shown.get(name) instanceof Rank rank
                                            && rank.tag().equals(tag))));
        }

        /** Whose it is makes no difference: a peer's, a client's here, or a removal for some unknown blind write. */
        private boolean isLaterAndReachesFormer(Tombstone tombstone) {
            return former.includeSomeOf(tombstone.clock())
                    && !former.accountFor(new Tag(tombstone.removerClock(), tombstone.removerTick()));
        }

        /** Of the highest value's own clock it can have reached only earlier ones, whose stamps are lower. */
        private boolean mayHaveTakenHigher(Tombstone tombstone, EntrySlice name) {
            return shown.get(name) instanceof Rank highest && highest.tag().clock() != tombstone.clock();
        }

        private void forEachValue(BiConsumer<RecordVersion, EntrySlice> action) {
            forEachEntry(entry -> {
                if (!entry.isTombstone()) {
                    RecordVersion version = entry.version();
                    namesWithValues(version).forEach(name -> action.accept(version, name));
                }
            });
        }

        private void forEachEntry(Consumer<EntryScanner> action) {
            Reduction entries = record.reduceQuickly();
            for (var some = new ByteWriter(); entries.appendSome(STEP_BYTES, some); some.clear()) {
                for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                    action.accept(entry);
                }
            }
        }
    }
}
