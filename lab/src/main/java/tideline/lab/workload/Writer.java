package tideline.lab.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.lab.workload.CrewAction.Kind;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;

/** One client's endless edits: half to records popular across the fleet, half along its track. For one thread. */
public final class Writer {
    /** Ten alerts a second at the fleet's full rate. */
    private static final int WRITES_PER_ALERT = Workload.WRITES_PER_SECOND / 10;

    private final Bodies bodies;
    private final RandomGenerator random;
    private final TrackWalk assets;
    private final TrackWalk defects;
    private final LineTraffic.@Nullable Region region;

    /** @param region where it raises alerts, or null in a workload without lines */
    Writer(
            Bodies bodies,
            RandomGenerator random,
            TrackWalk assets,
            TrackWalk defects,
            LineTraffic.@Nullable Region region) {
        this.bodies = bodies;
        this.random = random;
        this.assets = assets;
        this.defects = defects;
        this.region = region;
    }

    public Edit next(long wallMillis) {
        Edit edit = bodies.edit(nextAction(), random, wallMillis);
        // A scoped train refuses a keep delete of a record that it does not hold, and suggests this.
        return edit.op() == Op.DELETE && region != null && !region.has(edit.key())
                ? new Edit(Op.DELETE, Merge.LATEST, edit.key(), edit.fields(), List.of())
                : edit;
    }

    CrewAction nextAction() {
        if (region != null && random.nextInt(WRITES_PER_ALERT) == 0) {
            return new CrewAction(Kind.ALERT, region.drawLine(random));
        }
        Kind kind = Kind.draw(random);
        TrackWalk walk = kind == Kind.READING ? assets : defects;
        return new CrewAction(kind, random.nextBoolean() ? walk.popular() : walk.step());
    }
}
