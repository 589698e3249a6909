package tideline.sync.migration;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.OwedRemovals;
import tideline.sync.commit.OutboxRebuild;
import tideline.sync.host.Environment;

/**
 * Release 0.3.0 logged a write that it made after damage at once, and kept an outline of it in a file, so that it could
 * remove the record's old values once they were back. This reads what an upgraded folder is still owed. Blocks.
 *
 * <pre>
 * blind-ID-0, blind-ID-1   two copies: a frame with the map of the former writes, and then some for each commit
 * frame                    the commit's last tag | its stamp | (hash of the id:4 | size | edit)...</pre>
 */
public final class OldOutlines {
    private static final String PREFIX = "blind-";

    /** What one record is owed for the outlines that follow one map. */
    public record Owed(ClockMap former, Key key, OwedRemovals removals) {}

    private final List<Disk> disks = new ArrayList<>();

    /** Read at the start, since the files in {@code salvage/} go with their logs. */
    private volatile List<Owed> owed;

    public OldOutlines(Environment env) {
        disks.add(env.storage().disk());
        env.storage().salvage().forEach(log -> disks.add(log.disk()));
        owed = read(
                disks, env.causalContext(OutboxRebuild.shownIn(env.storage()).union(env.newest())));
    }

    public List<Owed> owed() {
        return owed;
    }

    public void delete() {
        disks.forEach(disk -> filesOn(disk).forEach(disk::delete));
        owed = List.of();
    }

    /** @param saved the writes that were ever logged. An outline was written before its write, which may have failed. */
    public static List<Owed> read(List<Disk> disks, CausalContext saved) {
        Map<ClockMap, Map<Key, OwedRemovals>> byFormer = new LinkedHashMap<>();
        for (Disk disk : disks) {
            // Adding an edit twice changes nothing, so each copy is simply read as far as it goes.
            for (String file : filesOn(disk)) {
                if (disk.readIfAble(file) instanceof byte[] bytes
                        && FramedFile.framesIn(bytes) instanceof List<byte[]> frames
                        && !frames.isEmpty()) {
                    var records = byFormer.computeIfAbsent(
                            ClockMap.readFrom(new ByteReader(frames.getFirst())), _ -> new LinkedHashMap<>());
                    frames.stream().skip(1).forEach(frame -> readFrame(new ByteReader(frame), saved, records));
                }
            }
        }
        List<Owed> all = new ArrayList<>();
        byFormer.forEach(
                (former, records) -> records.forEach((key, removals) -> all.add(new Owed(former, key, removals))));
        return all;
    }

    private static List<String> filesOn(Disk disk) {
        return disk.list().stream().filter(file -> file.startsWith(PREFIX)).toList();
    }

    private static void readFrame(ByteReader in, CausalContext saved, Map<Key, OwedRemovals> records) {
        try {
            boolean wasSaved = saved.covers(Tag.readFrom(in));
            long stamp = in.fixedLong();
            while (wasSaved && in.remaining() > 0) {
                in.skip(Integer.BYTES);
                BlindEdit edit = readEdit(new ByteReader(in.sized()));
                records.computeIfAbsent(edit.key(), _ -> new OwedRemovals()).add(edit, stamp);
            }
        } catch (MalformedException _) {
            // That release skipped such a frame too.
        }
    }

    public static BlindEdit readEdit(ByteReader in) {
        return new BlindEdit(
                List.of(Op.PUT, Op.PATCH, Op.DELETE).get((int) in.upTo(2)),
                new Key(in.string(), in.string()),
                in.list(_ -> new BlindEdit.Touch(in.string(), in.bool(), in.varLong() != 0)),
                in.list(Tag::readFrom));
    }
}
