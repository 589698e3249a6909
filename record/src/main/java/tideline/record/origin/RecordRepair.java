package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.FittedWrites;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;
import tideline.record.merge.RecordState;
import tideline.record.update.ForkedTotals;

/**
 * Works out the writes that make one record alike on two replicas which hold different writes under the same tags.
 *
 * <p>A value that only one of them has is copied, unless the other has done away with it, in which case it is removed
 * again. A copy keeps its original's stamp and removes the original. So any replica ends up with the same record,
 * whichever of the two it was like. For replicas that differ only in how far they have got, there are no writes.
 */
public final class RecordRepair {
    /**
     * One replica's record.
     *
     * @param reclaimed the writes whose tombstones it may have dropped
     * @param hasHad whether it can be trusted to have had the other replica's write under a tag
     */
    public record Side(RecordState state, CausalContext reclaimed, Predicate<Tag> hasHad) {}

    /** The cells of a version that would stand in the merged record. A cell that only hides older values has no value. */
    private record Standing(RecordVersion version, Map<EntrySlice, EntrySlice> cells, boolean isLacked) {}

    private final Key key;
    private final boolean isWhole;
    private final CachedCausalContext common;
    private final LongPredicate isForked;
    private final List<Replaced> removed = new ArrayList<>();
    /** A claim that the record exists can be removed only with all the earlier values of its clock. */
    private final Map<Long, Long> wholeTicks = new HashMap<>();

    private final List<Standing> own;
    private final List<Standing> theirs;
    private final long highestStamp;

    /**
     * @param isWhole false if the sides have only some of the record's fields
     * @param common the writes that the peer holds, all of which this replica must hold too
     * @param isForked whether a clock is known to name two sets of writes. Under any other, two values with one tag and
     *     one stamp are put down to bad memory, and are left alone, since copying could spread the wrong one.
     * @param isShared whether a tag is known to come before any fork of its clock
     */
    public RecordRepair(
            Key key,
            boolean isWhole,
            Side here,
            Side peer,
            CachedCausalContext common,
            LongPredicate isForked,
            Predicate<Tag> isShared) {
        this.isWhole = isWhole;
        this.key = key;
        this.common = common;
        this.isForked = isForked;
        own = examine(here.state(), withoutRivals(peer, here.state(), isShared));
        theirs = examine(peer.state(), withoutRivals(here, peer.state(), isShared)).stream()
                .filter(Standing::isLacked)
                .toList();
        highestStamp = Math.max(here.state().highestStamp(), peer.state().highestStamp());
    }

    public boolean isNeeded() {
        return !removed.isEmpty() || !ownCopies().isEmpty() || !peersCopies().isEmpty();
    }

    /**
     * Oldest first, and still under their originals' tags. Each original's clock needs a new clock with a higher id, and so
     * does each among the next.
     */
    public List<Write> ownCopies() {
        return copiesOf(own);
    }

    public List<Write> peersCopies() {
        return copiesOf(theirs);
    }

    /** @param after their tags follow this one, whose clock must set no values */
    public List<Write> removals(Tag after) {
        boolean isGone = Stream.concat(own.stream(), theirs.stream()).noneMatch(RecordRepair::hasValue);
        List<Write> writes = new ArrayList<>();
        for (List<Replaced> share : removed.isEmpty() ? List.<List<Replaced>>of() : FittedWrites.sharesOf(removed)) {
            var tag = new Tag(after.clock(), after.tick() + writes.size() + 1);
            List<Replaced> replaces = new ArrayList<>(share);
            if (!isGone) {
                // A patch would otherwise claim that the record exists.
                replaces.add(new Replaced(tag, List.of(), true));
            }
            long stamp = Stamps.plus(highestStamp, writes.size() + 1L);
            writes.add(new Write(tag, stamp, isGone ? Op.DELETE : Op.PATCH, Merge.KEEP, key, List.of(), replaces));
        }
        return writes;
    }

    /** A clock's newer value overwrites its older, but only if one set has written both. */
    private Side withoutRivals(Side side, RecordState other, Predicate<Tag> isShared) {
        Set<Long> clocks = onlyIn(other, side.state())
                .filter(version -> !isShared.test(version.tag()))
                .map(RecordVersion::clock)
                .collect(Collectors.toSet());
        Set<RecordVersion> rivals = onlyIn(side.state(), other)
                .filter(version -> version.kind() == RecordVersion.KEEP && clocks.contains(version.clock()))
                .collect(Collectors.toCollection(TreeSet::new));
        return new Side(
                entriesOf(side.state(), entry -> entry.isTombstone() || !rivals.contains(entry.version())),
                side.reclaimed(),
                side.hasHad());
    }

    private Stream<RecordVersion> onlyIn(RecordState state, RecordState other) {
        Set<RecordVersion> others = new TreeSet<>(other.survivors());
        return state.survivors().stream()
                .filter(version -> common.covers(version.clock(), version.tick()) && !others.contains(version));
    }

    private List<Standing> examine(RecordState state, Side other) {
        var othersCells = cellsByVersion(other.state(), RecordState.EMPTY);
        var merged = cellsByVersion(state, other.state());
        var mergedInCommon = cellsByVersion(state, commonPartOf(other.state()));
        // Two branches can give one tag and stamp to writes that hide different values.
        var reversed = cellsByVersion(commonPartOf(other.state()), state);
        List<Standing> standing = new ArrayList<>();
        cellsByVersion(state, RecordState.EMPTY).forEach((version, cells) -> {
            Tag tag = version.tag();
            boolean isShared = othersCells.containsKey(version);
            Map<EntrySlice, EntrySlice> others = othersCells.getOrDefault(version, Map.of());
            List<EntrySlice> lacked = cells.keySet().stream()
                    .filter(name -> hasValue(cells, name) && !Objects.equals(cells.get(name), others.get(name)))
                    .toList();
            boolean isAltered = lacked.stream().anyMatch(name -> hasValue(others, name));
            Map<EntrySlice, EntrySlice> rest = new LinkedHashMap<>(merged.getOrDefault(version, Map.of()));
            boolean isLacked = false;
            if (common.covers(tag.clock(), tag.tick()) && (!isAltered || isForked.test(tag.clock()))) {
                isLacked = !isShared && version.kind() == RecordVersion.LATEST_WHOLE;
                for (EntrySlice name : lacked) {
                    Tag identity = version.identityOf(name);
                    if (!identity.equals(tag)) {
                        // The other side may have a twin in its place, and never reclaims the tombstone of such a
                        // value.
                        tombstoneIn(commonPartOf(other.state()), identity, name).ifPresent(removed::add);
                        isLacked |= hasValue(rest, name);
                        continue;
                    }
                    // A latest value that is removed leaves its name behind, so it never vanishes.
                    boolean mayVanish = !isLacked && (version.kind() == RecordVersion.KEEP || name.isNone());
                    boolean wasHad =
                            isShared ? !isAltered : mayVanish && other.hasHad().test(tag);
                    if (!hasValue((isShared ? mergedInCommon : reversed).getOrDefault(version, Map.of()), name)
                            || (hasValue(rest, name)
                                    && wasHad
                                    && other.reclaimed().covers(tag))) {
                        rest.remove(name);
                        removed.add(
                                tombstoneIn(other.state(), tag, name).orElseGet(() -> removalOf(tag, List.of(name))));
                    }
                    isLacked |= hasValue(rest, name);
                }
            }
            if (merged.containsKey(version)) {
                standing.add(new Standing(version, rest, isLacked));
            }
            if (isWhole && isLacked && rest.containsKey(EntrySlice.NONE)) {
                wholeTicks.merge(tag.clock(), tag.tick(), Math::max);
            }
        });
        removed.stream()
                .filter(Replaced::presence)
                .forEach(whole ->
                        wholeTicks.merge(whole.tag().clock(), whole.tag().tick(), Math::max));
        return standing.reversed();
    }

    private List<Write> copiesOf(List<Standing> side) {
        List<Write> copies = side.stream()
                .filter(each -> each.isLacked()
                        || each.version().tick()
                                <= wholeTicks.getOrDefault(each.version().clock(), 0L))
                .filter(each -> hasValue(each) || each.version().kind() == RecordVersion.LATEST_WHOLE)
                .map(this::copyOf)
                .toList();
        return Stream.concat(copies.stream(), ForkedTotals.untracedIn(copies).stream())
                .toList();
    }

    private Write copyOf(Standing standing) {
        RecordVersion version = standing.version();
        List<Field> fields = new ArrayList<>();
        standing.cells().forEach((name, value) -> {
            if (!name.isNone()) {
                fields.add(new Field(name.text(), value.isNone() ? null : value.content()));
            }
        });
        Op op = version.kind() != RecordVersion.LATEST_WHOLE ? Op.PATCH : hasValue(standing) ? Op.PUT : Op.DELETE;
        Merge merge = version.kind() == RecordVersion.KEEP ? Merge.KEEP : Merge.LATEST;
        List<EntrySlice> names = List.copyOf(standing.cells().keySet());
        List<Replaced> replaces = names.isEmpty() ? List.of() : List.of(removalOf(version.tag(), names));
        return new Write(version.tag(), version.stamp(), op, merge, key, fields, replaces, version.byline());
    }

    private RecordState commonPartOf(RecordState state) {
        return entriesOf(state, entry -> entry.isKnownTo(common));
    }

    private static RecordState entriesOf(RecordState state, Predicate<EntryScanner> isKept) {
        var out = new ByteWriter();
        for (var entry = new EntryScanner(state.bytes(), 0, state.bytes().length); entry.next(); ) {
            if (isKept.test(entry)) {
                out.raw(state.bytes(), entry.from, entry.end - entry.from);
            }
        }
        return new RecordState(out.toBytes());
    }

    /** A tombstone that reaches less far than the one which a side has would be dropped there, and be in none of its snapshots. */
    private Optional<Replaced> tombstoneIn(RecordState other, Tag tag, EntrySlice name) {
        for (var entry = new EntryScanner(other.bytes(), 0, other.bytes().length); entry.next(); ) {
            if (entry.isTombstone()
                    && entry.clock == tag.clock()
                    && entry.tick >= tag.tick()
                    && (entry.tombstone().field().isNone()
                            ? isWhole
                            : entry.tombstone().field().equals(name))) {
                return Optional.of(RebuiltWrites.replacedBy(entry.tombstone()));
            }
        }
        return Optional.empty();
    }

    private Replaced removalOf(Tag tag, List<EntrySlice> names) {
        return isWhole && names.contains(EntrySlice.NONE)
                ? new Replaced(tag, List.of(), true)
                : new Replaced(
                        tag,
                        names.stream()
                                .map(name -> name.isNone() ? Tombstone.CLAIM : name.text())
                                .toList(),
                        false);
    }

    /** What stands of both together, highest stamp first. Of a version that both have, only the first's cells count. */
    private static SortedMap<RecordVersion, Map<EntrySlice, EntrySlice>> cellsByVersion(
            RecordState first, RecordState second) {
        var both = new RecordState(
                new ByteWriter().raw(first.bytes()).raw(second.bytes()).toBytes());
        SortedMap<RecordVersion, Map<EntrySlice, EntrySlice>> versions = new TreeMap<>();
        for (RecordVersion version : both.survivors()) {
            Map<EntrySlice, EntrySlice> cells = new LinkedHashMap<>();
            Iterator<EntrySlice> values = version.values().parts().iterator();
            version.names().parts().forEach(name -> cells.put(name, values.next()));
            versions.put(version, cells);
        }
        return versions;
    }

    private static boolean hasValue(Map<EntrySlice, EntrySlice> cells, EntrySlice name) {
        return !cells.getOrDefault(name, EntrySlice.NONE).isNone();
    }

    private static boolean hasValue(Standing standing) {
        return !standing.cells().values().stream().allMatch(EntrySlice::isNone);
    }
}
