package tideline.lab.workload;

import java.util.random.RandomGenerator;
import tideline.lab.workload.CrewAction.Kind;
import tideline.record.Edit;

/** One client's endless edits: half to records popular across the fleet, half along its track. For one thread. */
public final class Writer {
    private final Workload workload;
    private final RandomGenerator random;
    private int assetOnTrack;
    private int defectOnTrack;

    Writer(Workload workload, RandomGenerator random) {
        this.workload = workload;
        this.random = random;
        this.assetOnTrack = random.nextInt(workload.assets());
        this.defectOnTrack = random.nextInt(workload.defects());
    }

    public Edit next(long wallMillis) {
        return workload.bodies().edit(nextAction(), random, wallMillis);
    }

    CrewAction nextAction() {
        Kind kind = Kind.draw(random);
        boolean popular = random.nextBoolean();
        if (kind == Kind.READING) {
            return new CrewAction(kind, popular ? workload.popularAsset(random) : stepToNextAsset());
        }
        return new CrewAction(kind, popular ? workload.popularDefect(random) : stepToNextDefect());
    }

    private int stepToNextAsset() {
        assetOnTrack = (assetOnTrack + 1) % workload.assets();
        return assetOnTrack;
    }

    private int stepToNextDefect() {
        defectOnTrack = (defectOnTrack + 1) % workload.defects();
        return defectOnTrack;
    }
}
