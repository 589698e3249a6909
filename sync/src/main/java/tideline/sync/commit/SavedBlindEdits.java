package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.Replaced;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OwedRemovals;

/**
 * The {@link BlindEditFile}s of a stopped replica. No {@link FollowUpPass} will meet a former write that is stranded, so
 * whoever copies one must leave out what such a pass would have removed.
 */
public final class SavedBlindEdits {
    private record Owed(FormerWrites former, Map<Key, OwedRemovals> records) {}

    private final Map<ClockMap, Owed> byFormer = new LinkedHashMap<>();

    /**
     * Reads the edits of the records whose ids hash to one part in so many.
     *
     * @param saved the writes that were ever logged
     */
    public SavedBlindEdits(List<Disk> disks, Lineage lineage, String writer, CausalContext saved, int part, int parts) {
        disks.stream().flatMap(disk -> BlindEditFile.allOn(disk).stream()).forEach(file -> {
            Owed owed = byFormer.computeIfAbsent(
                    file.former(), former -> new Owed(new FormerWrites(lineage, writer, former), new HashMap<>()));
            for (var frames = file.new Reader(part, parts); frames.next() instanceof BlindEditFile.Frame frame; ) {
                if (saved.covers(frame.last())) {
                    frame.edits()
                            .forEach(edit -> owed.records()
                                    .computeIfAbsent(edit.key(), _ -> new OwedRemovals())
                                    .add(edit, frame.stamp()));
                }
            }
        });
    }

    /** Another writer's value stays where an edit set its field, as nothing says that it would have been the one shown. */
    public List<Replaced> wouldReplace(Key key, StoredRecord stranded) {
        List<Replaced> replaced = new ArrayList<>();
        for (Owed owed : byFormer.values()) {
            if (owed.records().get(key) instanceof OwedRemovals removals) {
                replaced.addAll(
                        removals.in(stranded, owed.former(), true, false).replaces());
            }
        }
        return replaced;
    }
}
