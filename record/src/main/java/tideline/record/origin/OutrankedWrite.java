package tideline.record.origin;

import java.util.List;
import java.util.Optional;
import tideline.base.bytes.ByteWriter;
import tideline.clock.WallTime;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/**
 * What stood of a write before former values came back to its record. The record may have dropped it for one of those, but
 * still has whatever else has replaced it since.
 */
public record OutrankedWrite(Key key, RecordVersion saved, StoredRecord record) {
    /** The write without the values that have been replaced. Empty if that is all of them. */
    public Optional<Write> rest(FormerWrites former, WallTime now) {
        var entries = new ByteWriter();
        saved.writeTo(entries);
        var rank = new BlindRank(writeIn(entries).orElseThrow(), former, now);
        RecordScan.forEachEntry(record, entry -> {
            if (entry.isTombstone()) {
                if (entry.clock == saved.clock()
                        || entry.clock == saved.identity().clock()) {
                    entry.tombstone().writeTo(entries);
                }
            } else if (entry.version().compareTo(saved) < 0 && !rank.mustOutrank(entry.version())) {
                entry.version().writeTo(entries);
            }
        });

        RecordVersion left = new RecordState(entries.toBytes())
                .survivors().stream()
                        .filter(version -> version.tag().equals(saved.tag()))
                        .findFirst()
                        .orElse(null);
        if (left == null) {
            return Optional.empty();
        } else if (left.countValues() > 0) {
            return writeIn(entries);
        }
        return writeIn(entries)
                .filter(_ -> saved.kind() == RecordVersion.LATEST_WHOLE && saved.countValues() == 0)
                .map(write -> write.withBody(Op.DELETE, List.of()));
    }

    private Optional<Write> writeIn(ByteWriter entries) {
        Reduction left = new RecordState(entries.toBytes()).reduceQuickly();
        return RebuiltWrites.of(key, left, saved.clock(), tick -> tick == saved.tick()).stream()
                .findFirst();
    }
}
