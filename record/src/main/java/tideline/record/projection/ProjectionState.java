package tideline.record.projection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.CachedCausalContext;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.record.Field;
import tideline.record.Merged;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/**
 * The merge state of a {@link FieldProjection} of one record, for an index, which must learn what a patch does to those
 * fields without reading the record. It follows the {@code EntryReducer}'s rules, on bit masks. One thread uses it for one
 * record after another.
 *
 * <p>Unlike the store, it forgets a tombstone as soon as it has applied it. That is safe on three conditions, and
 * {@code ProjectionStateTest} shows what happens without each:
 *
 * <ul>
 *   <li>No tombstone comes in an earlier step than a value that it removes. Causal order sees to that, except for a forged
 *       write or the copy of a forked one. So the caller keeps {@link #tombstoneReach}, and asks {@link #mayBeRemovedBy}.
 *   <li>All that one step has for the record is merged at once, since there is no order within a step.
 *   <li>No version is taken twice, though a snapshot may bring it again.
 * </ul>
 */
public final class ProjectionState {
    /** Turns a field's JSON into whatever the caller keeps of it. */
    public interface ValueKeeper {
        int keep(int place, byte[] json, int from, int to);
    }

    /** The stamp of a version whose values were worked out from the whole record, and cannot be merged. */
    private static final long COMPUTED = -1;

    private record Span(long clock, long afterTick, long tick, int places) {}

    private final FieldProjection fields;
    private final ValueKeeper keeper;
    private final LongTable reach = new LongTable(0);
    private final List<Span> spans = new ArrayList<>();
    private ProjectionVersion[] versions = {};
    private int size;

    /** For each clock that has been met, one more than where its ticks lie in {@link #goneThrough}. */
    private @Nullable LongTable clocks;

    /** For each such clock and each place, the last tick whose value there is gone. */
    private long[] goneThrough = new long[4 * FieldProjection.MAX_PLACES];

    private int goneThroughSize;
    private boolean hasMetParts;

    public ProjectionState(FieldProjection fields, ValueKeeper keeper) {
        this.fields = fields;
        this.keeper = keeper;
    }

    public void clear() {
        size = 0;
        clocks = null;
        goneThroughSize = 0;
        spans.clear();
        hasMetParts = false;
    }

    /** Whether it has been given nothing that bears on the fields. */
    public boolean isEmpty() {
        return size == 0 && clocks == null && spans.isEmpty() && !hasMetParts;
    }

    /** Whether it has met a counter or a set, whose value only the whole record can give. Old versions must be added last. */
    public boolean needsWholeRecord() {
        return hasMetParts || (size > 0 && versions[size - 1].stamp == COMPUTED);
    }

    /** Starts again with what readers see. There is always a version, so that the record's next change is noticed. */
    public void takeWhole(@Nullable Merged record) {
        clear();
        ProjectionVersion shown = addComputed();
        if (record != null) {
            record.body().forEach(field -> keep(field, shown));
            record.conflicts().forEach(conflict -> keep(conflict.field(), addComputed()));
        }
    }

    /** @param known the writes that earlier steps have brought, if there were any */
    public void addEntries(byte[] bytes, int offset, int length, @Nullable CachedCausalContext known) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (entry.isTombstone()) {
                // Even a known write's: the tombstones that a snapshot's join makes up carry old tags.
                int places = fields.placesRemovedBy(bytes, entry.namesFrom, entry.end);
                hasMetParts |= places != 0 && FieldProjection.partAt(bytes, entry.namesFrom, entry.end) != null;
                noteGone(entry.clock, entry.afterTick, entry.tick, places);
            } else if (known == null || !known.covers(entry.clock, entry.tick)) {
                addVersion(entry);
            }
        }
    }

    /** For each clock, the last tick that any tombstone has named, in this record or those before it. */
    public ClockMap tombstoneReach() {
        return reach.toMap();
    }

    /** Whether a tombstone of an earlier step may have named one of the versions that it has been given. */
    public boolean mayBeRemovedBy(ClockMap earlierReach) {
        for (int i = 0; i < size; i++) {
            if (versions[i].tick <= earlierReach.headTick(versions[i].clock)) {
                return true;
            }
        }
        return false;
    }

    /** A version that an earlier merge left, for the caller to fill in. */
    public ProjectionVersion addOldVersion() {
        ProjectionVersion version = nextVersion();
        version.isOld = true;
        size++;
        return version;
    }

    /** Leaves only what survives, highest stamp first. Returns whether that differs from the old versions. */
    public boolean reduce() {
        if (size == 1 && clocks == null && spans.isEmpty()) {
            return !versions[0].isOld;
        }
        Arrays.sort(versions, 0, size);
        boolean hasChanged = false;
        int survivors = 0;
        int hidden = 0;
        boolean isAllHidden = false;
        ProjectionVersion previous = null;
        for (int i = 0; i < size; i++) {
            ProjectionVersion version = versions[i];
            int valued = version.valued;
            int blank = version.blank;
            boolean survives = !isAllHidden && (previous == null || previous.compareTo(version) != 0);
            if (survives) {
                hidden = reduce(version, hidden);
                isAllHidden = version.kind == RecordVersion.LATEST_WHOLE;
                survives = isAllHidden || (version.valued | version.blank) != 0;
            }
            hasChanged |= version.isOld ? !survives || valued != version.valued || blank != version.blank : survives;
            if (survives) {
                versions[i] = versions[survivors];
                versions[survivors++] = version;
            }
            previous = version;
        }
        size = survivors;
        return hasChanged;
    }

    public int size() {
        return size;
    }

    /** Once it is reduced, the first version with a value in some place is the one shown, and the rest are conflicts. */
    public ProjectionVersion version(int index) {
        return versions[index];
    }

    /** Takes out of a version what newer ones have done away with. Returns the places in which older ones are hidden. */
    private int reduce(ProjectionVersion version, int hidden) {
        int named = (version.valued | version.blank) & ~hidden;
        int ticksFrom = ticksOf(version.clock);
        boolean isSparing = version.kind == RecordVersion.SPARING;
        version.valued &= isSparing ? named & ~placesSpanned(version) : named;
        for (int left = version.valued; left != 0; left &= left - 1) {
            int place = Integer.numberOfTrailingZeros(left);
            if (goneThrough[ticksFrom + place] >= version.tick) {
                version.valued &= ~(1 << place);
            } else if (!isSparing) {
                // A clock's value replaces its own earlier ones.
                goneThrough[ticksFrom + place] = version.tick;
            }
        }
        version.blank = version.kind == RecordVersion.LATEST ? named & ~version.valued : 0;
        return RecordVersion.isKeep(version.kind) ? hidden : hidden | named;
    }

    private int placesSpanned(ProjectionVersion version) {
        int places = 0;
        for (Span span : spans) {
            if (span.clock == version.clock && span.afterTick < version.tick && version.tick <= span.tick) {
                places |= span.places;
            }
        }
        return places;
    }

    private void addVersion(EntryScanner entry) {
        ProjectionVersion version = nextVersion();
        version.valued = 0;
        version.blank = 0;
        byte[] bytes = entry.bytes;
        int value = entry.valuesFrom;
        FieldProjection.Layout layout = fields.layoutOf(entry);
        hasMetParts |= layout.hasParts();
        for (byte named : layout.places()) {
            EntrySlice json = new EntrySlice(bytes, value, EntrySlice.endOf(bytes, value));
            int places = Byte.toUnsignedInt(named);
            if (json.isNone()) {
                version.blank |= places;
            } else {
                version.valued |= places;
                for (; places != 0; places &= places - 1) {
                    int place = Integer.numberOfTrailingZeros(places);
                    version.values[place] = keeper.keep(place, bytes, json.contentFrom(), json.to());
                }
            }
            value = json.to();
        }
        // A latest put or delete hides older values in these fields too, whichever it names.
        if ((version.valued | version.blank) != 0 || entry.kind == RecordVersion.LATEST_WHOLE) {
            version.kind = entry.kind;
            version.stamp = entry.stamp;
            version.clock = entry.clock;
            version.tick = entry.tick;
            version.isOld = false;
            size++;
        }
    }

    private ProjectionVersion addComputed() {
        ProjectionVersion version = addOldVersion();
        version.kind = RecordVersion.KEEP;
        version.stamp = COMPUTED;
        version.valued = version.blank = 0;
        version.clock = version.tick = 0;
        return version;
    }

    private void keep(Field field, ProjectionVersion version) {
        byte[] json = Objects.requireNonNull(field.json());
        for (int places = fields.placesOf(field.name()); places != 0; places &= places - 1) {
            int place = Integer.numberOfTrailingZeros(places);
            version.valued |= 1 << place;
            version.values[place] = keeper.keep(place, json, 0, json.length);
        }
    }

    private ProjectionVersion nextVersion() {
        if (size == versions.length) {
            versions = Arrays.copyOf(versions, 2 * size + 2);
            for (int i = size; i < versions.length; i++) {
                versions[i] = new ProjectionVersion();
            }
        }
        return versions[size];
    }

    private void noteGone(long clock, long afterTick, long tick, int places) {
        if (places == 0) {
            return;
        }
        reach.raise(clock, tick);
        if (afterTick > 0) {
            spans.add(new Span(clock, afterTick, tick, places));
            return;
        }
        for (int ticksFrom = ticksOf(clock); places != 0; places &= places - 1) {
            int at = ticksFrom + Integer.numberOfTrailingZeros(places);
            goneThrough[at] = Math.max(goneThrough[at], tick);
        }
    }

    private int ticksOf(long clock) {
        clocks = clocks == null ? new LongTable(size) : clocks;
        int from = (int) clocks.get(clock) - 1;
        if (from < 0) {
            from = goneThroughSize;
            goneThroughSize += fields.size();
            if (goneThroughSize > goneThrough.length) {
                goneThrough = Arrays.copyOf(goneThrough, 2 * goneThroughSize);
            }
            Arrays.fill(goneThrough, from, goneThroughSize, 0);
            clocks.raise(clock, from + 1);
        }
        return from;
    }
}
