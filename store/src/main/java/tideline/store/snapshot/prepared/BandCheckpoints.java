package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;

/**
 * The checkpoints that a shard's bands are cut at, oldest first. A train is sent the whole of the band in which it left,
 * so no band may be more than a small share of all that follows it. They therefore thin out geometrically with age,
 * which is measured in bytes written since.
 */
record BandCheckpoints(List<BandCheckpoint> all) {
    /** The most by which a checkpoint may be older than the next, unless none was ever taken between them. */
    private static final double AGE_RATIO = 1.25;

    static BandCheckpoints startingAt(ClockMap map, long wallMillis) {
        return new BandCheckpoints(List.of(new BandCheckpoint(0, map, 0, wallMillis)));
    }

    BandCheckpoint oldest() {
        return all.getFirst();
    }

    BandCheckpoint newest() {
        return all.getLast();
    }

    /** @param bytes applied since the newest */
    BandCheckpoints adding(ClockMap map, long bytes, long wallMillis) {
        BandCheckpoint added =
                new BandCheckpoint(newest().number() + 1, map, newest().appliedBytes() + bytes, wallMillis);
        List<BandCheckpoint> kept = new ArrayList<>(List.of(oldest()));
        for (int i = 1; i < all.size(); i++) {
            long ageOfPrevious = added.appliedBytes() - kept.getLast().appliedBytes();
            if (i == all.size() - 1
                    || ageOfPrevious
                            > AGE_RATIO * (added.appliedBytes() - all.get(i + 1).appliedBytes())) {
                kept.add(all.get(i));
            }
        }
        kept.add(added);
        return new BandCheckpoints(List.copyOf(kept));
    }

    /** Without those that no train needs which left at or after this time. */
    BandCheckpoints reachingBackTo(long wallMillis) {
        return all.size() > 1 && all.get(1).wallMillis() <= wallMillis
                ? withoutOldest().reachingBackTo(wallMillis)
                : this;
    }

    BandCheckpoints withoutOldest() {
        return new BandCheckpoints(List.copyOf(all.subList(1, all.size())));
    }

    long appliedBytes() {
        return newest().appliedBytes() - oldest().appliedBytes();
    }
}
