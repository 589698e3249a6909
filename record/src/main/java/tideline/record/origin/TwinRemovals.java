package tideline.record.origin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.Replaced;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;

/**
 * A {@linkplain Reissue reissued} write and its copies are <em>twins</em>: one write under several tags. A client that
 * replaces or deletes its values names only the tag that it saw. This finds the same values under the other tags of one
 * record. It never removes a value merely for having a twin, since two replicas could then each remove a different one.
 */
public final class TwinRemovals {
    private static final int STEP_BYTES = 256 << 10;

    private record Standing(boolean isKeep, boolean isSparing, List<EntrySlice> names) {}

    private final TickSet originals;
    private final List<CopiedRun> runs;
    private final CausalContext applied;
    private final Map<Tag, Standing> standing = new LinkedHashMap<>();
    private final List<Tombstone> tombstones = new ArrayList<>();
    private long values;

    private TwinRemovals(TickSet originals, List<CopiedRun> runs, CausalContext applied) {
        this.originals = originals;
        this.runs = runs;
        this.applied = applied;
    }

    /** @param applied exactly the writes of the view that the record is from */
    public static OwedRemovals.Removal in(
            StoredRecord record, TickSet originals, List<CopiedRun> runs, CausalContext applied) {
        var twins = new TwinRemovals(originals, runs, applied);
        Reduction entries = record.reduceQuickly();
        for (var some = new ByteWriter(); entries.appendSome(STEP_BYTES, some); some.clear()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                twins.note(entry);
            }
        }
        return twins.removal();
    }

    private void note(EntryScanner entry) {
        boolean matters = runs.stream()
                .anyMatch(run -> run.clock() == entry.clock || run.first().clock() == entry.clock);
        if (!entry.isTombstone()) {
            RecordVersion version = entry.version();
            List<EntrySlice> names = OwedRemovals.namesWithValues(version);
            values += names.size();
            if (matters && !names.isEmpty()) {
                Standing left = standing.computeIfAbsent(
                        version.tag(), _ -> new Standing(version.isKeep(), version.isSparing(), new ArrayList<>()));
                names.forEach(name -> left.names.add(name.copy()));
            }
        } else if (matters) {
            tombstones.add(new Tombstone(
                    entry.clock,
                    entry.tick,
                    entry.removerClock,
                    entry.removerTick,
                    entry.afterTick,
                    entry.tombstone().field().copy()));
        }
    }

    private OwedRemovals.Removal removal() {
        List<Replaced> replaces = new ArrayList<>();
        standing.forEach((tag, left) -> {
            List<Tag> twins = twinsOf(tag);
            List<EntrySlice> gone = left.names.stream()
                    .filter(name -> !hasTombstone(tag, name))
                    .filter(name -> twins.stream().anyMatch(twin -> hasLost(twin, name, left.isKeep)))
                    .toList();
            List<String> fields = gone.stream()
                    .filter(name -> !name.isNone())
                    .map(EntrySlice::text)
                    .sorted()
                    .toList();
            if (gone.size() == left.names.size() && isFirstOfItsClock(tag)) {
                replaces.add(new Replaced(tag, List.of(), true));
                values -= gone.size();
            } else if (!fields.isEmpty()) {
                replaces.add(Replaced.valuesOf(tag, left.isSparing, fields));
                values -= fields.size();
            }
        });
        return new OwedRemovals.Removal(replaces, values == 0);
    }

    private List<Tag> twinsOf(Tag tag) {
        Tag original = runs.stream()
                .filter(run -> run.clock() == tag.clock())
                .map(run -> new Tag(run.first().clock(), run.first().tick() + tag.tick() - 1))
                .findFirst()
                .orElse(tag);
        Stream<Tag> copies =
                runs.stream().filter(run -> run.hasCopyOf(original)).map(run -> run.lastCopyUpTo(original.tick()));
        return originals.contains(original)
                ? Stream.concat(Stream.of(original), copies)
                        .filter(twin -> !twin.equals(tag))
                        .toList()
                : List.of();
    }

    /** A tombstone may have been reclaimed. But {@code latest} twins hide each other, so their absence proves nothing. */
    private boolean hasLost(Tag twin, EntrySlice name, boolean isKeep) {
        boolean stands = standing.get(twin) instanceof Standing left && left.names.contains(name);
        return hasTombstone(twin, name) || (isKeep && !stands && applied.covers(twin));
    }

    private boolean hasTombstone(Tag tag, EntrySlice name) {
        return tombstones.stream()
                .anyMatch(each -> each.clock() == tag.clock()
                        && each.tick() >= tag.tick()
                        && each.afterTick() < tag.tick()
                        && (each.field().isNone() || each.field().equals(name)));
    }

    /** The removal of a whole write also takes the earlier values of its clock. */
    private boolean isFirstOfItsClock(Tag tag) {
        return standing.keySet().stream().noneMatch(other -> other.clock() == tag.clock() && other.tick() < tag.tick());
    }
}
