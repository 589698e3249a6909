package tideline.sync.commit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.origin.StampChooser;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Chooses the stamps of blind writes. Each must outrank all that its replica has shown of its record. Outranking the highest
 * stamp of all does that, but would spread one from far ahead to every record, where it would hide others' later writes.
 * So the {@link FarStamps} are asked, if they account for all the lost writes. On the commit lane.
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

    long[] choose(List<Edit> edits, View view, long wallMillis) {
        long highest = Math.max(view.highestStamp(), env.outbox().highestStamp());
        var now = new WallTime(wallMillis);
        if (now.isFarBehind(highest)
                && listed instanceof FarStamps stamps
                && env.causalContext(stamps.writes()).covers(lost.shownAtStart())) {
            return chooser.outrankingEach(
                    edits, key -> Math.max(stamps.highestIn(key), storedIn(view, key, highest)), now);
        }
        return chooser.outrankingAll(edits.size(), highest, wallMillis);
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

    private static long storedIn(View view, Key key, long ifDamaged) {
        try {
            return view.find(key).highestStamp();
        } catch (StoreDamagedException _) {
            return ifDamaged;
        }
    }
}
