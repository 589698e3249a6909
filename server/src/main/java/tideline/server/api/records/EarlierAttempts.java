package tideline.server.api.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.record.origin.CopiedRun;
import tideline.server.http.Problem;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.refill.CopyFinder;

/** Decides whether any attempt that left an idempotency record was saved, and refuses the retry while nobody can tell. Thread-safe. */
final class EarlierAttempts {
    /** @param tags all of the commit's, as they are now */
    record Saved(IdempotencyRecord attempt, List<Tag> tags) {}

    private final Lineage lineage;
    private final Outbox outbox;
    private final CopyFinder copies;

    EarlierAttempts(Lineage lineage, Outbox outbox) {
        this.lineage = lineage;
        this.outbox = outbox;
        copies = new CopyFinder(lineage);
    }

    /** A crash may have come between an idempotency record and its writes. They may also be lost for now, and come back. */
    @Nullable
    Saved savedAmong(List<IdempotencyRecord> attempts, ClockMap logged, boolean mayRegainWrites) {
        var held = new CausalContext(lineage, logged);
        // A blind write is saved once it is parked, unless a power cut could still take its parcel.
        boolean mayLoseParcels = outbox.mayLoseLastChange();
        if (!mayLoseParcels) {
            held.add(outbox.lastTags());
        }
        Saved saved = attempts.stream()
                .flatMap(idempotencyRecord ->
                        heldTagsOf(idempotencyRecord, held).map(tags -> new Saved(idempotencyRecord, tags)).stream())
                .findFirst()
                .orElse(null);
        if (saved == null && mayRegainWrites) {
            throw Problem.unavailable(
                    "This replica is restoring, or has writes in salvage/ that are not back, so it cannot tell yet whether it had saved this.");
        }
        if (saved == null && mayLoseParcels) {
            throw Problem.unavailable("This replica cannot tell whether it had saved this until its disk has room.");
        }
        return saved;
    }

    /** Empty unless all its writes are held. One that {@code accept-loss} has reissued goes by its copy's tag. */
    private Optional<List<Tag>> heldTagsOf(IdempotencyRecord idempotencyRecord, CausalContext held) {
        List<CopiedRun> reissued = List.of();
        if (!held.covers(idempotencyRecord.lastTag())) {
            var originals = new TickSet();
            idempotencyRecord.runs().forEach(run -> originals.add(idempotencyRecord.clock(), run.first(), run.last()));
            reissued = copies.runsOf(originals, held);
        }
        List<Tag> tags = new ArrayList<>(idempotencyRecord.tags());
        for (CopiedRun run : reissued) {
            tags.replaceAll(tag -> run.hasCopyOf(tag) ? run.lastCopyUpTo(tag.tick()) : tag);
        }
        // A parcel that a peer has brought may be parked before its clock is known.
        boolean areHeld = tags.stream().allMatch(tag -> held.covers(tag) && lineage.knows(tag.clock()));
        return areHeld ? Optional.of(tags) : Optional.empty();
    }
}
