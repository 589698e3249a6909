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
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OwedRemovals;
import tideline.sync.commit.Applier;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.OutboxRebuild;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.refill.CopyFinder;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Release 0.3.0 logged a write that it made after damage at once, and kept an outline of it in a file, so that it could
 * remove the record's old values once they were back. This makes the removals that an upgraded folder is still owed, and
 * then deletes those files. On the loop.
 *
 * <pre>
 * blind-ID-0, blind-ID-1   two copies: a frame with the map of the former writes, and then some for each commit
 * frame                    the commit's last tag | its stamp | (hash of the id:4 | size | edit)...</pre>
 */
public final class OldOutlines {
    private static final String PREFIX = "blind-";
    private static final int STEP_RECORDS = 1_000;

    /** What one record is owed for the outlines that follow one map. */
    public record Owed(ClockMap former, Key key, OwedRemovals removals) {}

    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final CopyFinder copies;
    private final List<Disk> disks = new ArrayList<>();
    private final List<Owed> owed;
    private long removedThrough;
    private boolean isOver;
    private boolean isWorking;

    /** Blocks on the disk. */
    public OldOutlines(
            Environment env,
            GroupCommitter committer,
            Applier applier,
            Confirmations confirmations,
            CopyFinder copies) {
        this.applier = applier;
        this.env = env;
        this.committer = committer;
        this.confirmations = confirmations;
        this.copies = copies;
        disks.add(env.storage().disk());
        env.storage().salvage().forEach(log -> disks.add(log.disk()));
        isOver = disks.stream().allMatch(disk -> filesOn(disk).isEmpty());
        owed = new ArrayList<>(
                isOver
                        ? List.of()
                        : read(
                                disks,
                                env.causalContext(
                                        OutboxRebuild.shownIn(env.storage()).union(env.newest()))));
    }

    /** @param saved the writes that were ever logged. An outline was written before its write, which may have failed. */
    public static List<Owed> read(List<Disk> disks, CausalContext saved) {
        Map<ClockMap, Map<Key, OwedRemovals>> byFormer = new LinkedHashMap<>();
        for (Disk disk : disks) {
            // Adding an edit twice changes nothing, so each copy is simply read as far as it goes.
            for (String file : filesOn(disk)) {
                if (disk.readIfAble(file) instanceof byte[] bytes
                        && FramedFile.frameAt(bytes, 0) instanceof byte[] head) {
                    var records = byFormer.computeIfAbsent(
                            ClockMap.readFrom(new ByteReader(head)), _ -> new LinkedHashMap<>());
                    for (long at = FramedFile.offsetAfter(0, head);
                            FramedFile.frameAt(bytes, (int) at) instanceof byte[] frame;
                            at = FramedFile.offsetAfter(at, frame)) {
                        readFrame(new ByteReader(frame), saved, records);
                    }
                }
            }
        }
        List<Owed> all = new ArrayList<>();
        byFormer.forEach(
                (former, records) -> records.forEach((key, removals) -> all.add(new Owed(former, key, removals))));
        return all;
    }

    /** Whether nothing is owed any more, and readers see that. */
    public boolean isOver() {
        return isOver;
    }

    /** @param areFormerBack whether the former writes are readable, or have been given up */
    public void advance(boolean areFormerBack) {
        if (isOver || isWorking || !areFormerBack || !applier.hasApplied(removedThrough)) {
            return;
        }
        isWorking = true;
        List<Owed> step = List.copyOf(owed.subList(0, Math.min(STEP_RECORDS, owed.size())));
        if (step.isEmpty()) {
            Runnable delete = () -> disks.forEach(disk -> filesOn(disk).forEach(disk::delete));
            env.runRetryable(Lane.UPKEEP, "deleting old outlines", delete, _ -> {
                isOver = true;
                env.changed();
            });
            return;
        }
        var batch = new RemoteBatch(() -> false, List.of(), Unsettled.NONE, false, outcome -> {
            isWorking = false;
            if (outcome instanceof RemoteBatch.Logged logged) {
                confirmations.tookBack(confirmations.ownPartOf(logged.fresh()));
                owed.subList(0, step.size()).clear();
                removedThrough = logged.logEnd();
            }
        });
        committer.deliverBlind(batch, (removals, _) -> {
            Map<ClockMap, FormerWrites> formers = new LinkedHashMap<>();
            step.forEach(each -> add(each, formers.computeIfAbsent(each.former, this::withCopies), removals));
        });
    }

    /** A former write that {@code accept-loss} has reissued is back under a tag that no outline's map has. */
    private FormerWrites withCopies(ClockMap former) {
        CausalContext applied = env.causalContext(env.store().applied());
        ClockMap reissued = copies.copiesOfMissing(former, applied);
        CausalContext originals = env.causalContext(former);
        // An outline has whatever tags its client gave, even impossible ones.
        return new FormerWrites(
                env.lineage(),
                env.name(),
                former.union(reissued),
                tag -> tag.tick() > 0 && originals.covers(tag) ? copies.copiesOf(tag, applied) : List.of());
    }

    private void add(Owed each, FormerWrites former, BlindRemovals removals) {
        boolean choosesShown = env.causalContext(env.store().applied()).covers(each.former)
                && env.causalContext(each.former).covers(env.store().reclaimed());
        removals.add(each.key, each.removals, former, choosesShown);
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

    private static BlindEdit readEdit(ByteReader in) {
        return new BlindEdit(
                List.of(Op.PUT, Op.PATCH, Op.DELETE).get((int) in.upTo(2)),
                new Key(in.string(), in.string()),
                in.list(_ -> new BlindEdit.Touch(in.string(), in.bool(), in.varLong() != 0)),
                in.list(Tag::readFrom));
    }
}
