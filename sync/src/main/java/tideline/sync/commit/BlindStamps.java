package tideline.sync.commit;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.origin.StampChooser;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.custody.LostWrites;
import tideline.sync.host.Environment;

/**
 * Chooses the stamps of blind writes. Each must outrank all that its replica has shown of its record. Outranking the highest
 * stamp of all does that, but would spread one from far ahead to every record, where it would hide others' later writes.
 * So the {@link FarStamps} are asked, if they account for all the lost writes. If they do not, a {@code latest} write is saved
 * as {@code keep}, which hides nothing. On the commit lane.
 */
final class BlindStamps {
    private final Environment env;
    private final LostWrites lost;
    private final StampChooser chooser = new StampChooser();
    private final @Nullable FarStamps listed;

    /** Blocks on the disk, if writes are lost. */
    BlindStamps(Environment env, LostWrites lost) {
        this.env = env;
        this.lost = lost;
        var now = new WallTime(env.loop().wallMillis());
        listed = lost.areAllBack() || !now.isFarBehind(env.outbox().highestStamp()) ? null : recover(env, now);
    }

    /** The edits as they are to be saved, each with its stamp. */
    record Stamped(List<Edit> edits, long[] stamps) {}

    Stamped choose(List<Edit> edits, View view, long wallMillis) {
        long highest = Math.max(view.highestStamp(), env.outbox().highestStamp());
        var now = new WallTime(wallMillis);
        if (!now.isFarBehind(highest)) {
            return new Stamped(edits, chooser.outrankingAll(edits.size(), highest, wallMillis));
        }
        if (listed instanceof FarStamps stamps
                && stamps.listsAll(now)
                && env.causalContext(stamps.writes()).covers(lost.shownAtStart())) {
            try {
                ToLongFunction<Edit> highestIn = edit -> isToldAhead(edit.key())
                        ? highest
                        : Math.max(
                                stamps.highestIn(edit.key()),
                                view.find(edit.key()).highestStamp());
                return new Stamped(edits, chooser.outrankingEach(edits, highestIn, now));
            } catch (StoreDamagedException _) {
                // Nothing says what that record has had since the start.
            }
        }
        if (env.isScoped()) {
            // Outside the scope a write has seen nothing, so it must replace nothing.
            Predicate<Key> isInScope = env.store().scope()::contains;
            return new Stamped(
                    edits.stream()
                            .map(edit -> isInScope.test(edit.key()) ? asKeep(edit) : edit)
                            .toList(),
                    chooser.outrankingEach(
                            edits, edit -> isInScope.test(edit.key()) || isToldAhead(edit.key()) ? highest : 0, now));
        }
        return new Stamped(
                edits.stream().map(BlindStamps::asKeep).toList(),
                chooser.outrankingAll(edits.size(), highest, wallMillis));
    }

    private boolean isToldAhead(Key key) {
        return !env.store().scope().contains(key) && env.recordsAhead().keys().mayHave(key);
    }

    private static Edit asKeep(Edit edit) {
        return new Edit(edit.op(), Merge.KEEP, edit.key(), edit.fields(), edit.resolves()).withAuthor(edit.author());
    }

    /** The file is a few seconds behind. The logs that were set aside have the rest, and the outbox has the parked writes. */
    private static @Nullable FarStamps recover(Environment env, WallTime now) {
        FarStamps stamps = FarStamps.load(env.outbox().folder()).orElse(null);
        if (stamps != null) {
            CausalContext known = env.causalContext(stamps.writes());
            env.storage().salvage().forEach(log -> stamps.advance(log.unplaced(known.copy()), known, now));
            env.outbox().forEach(entry -> entry.parcel().blocks().forEach(block -> stamps.note(block, now)));
        }
        return stamps;
    }
}
