package tideline.log.outbox;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;

/** Makes up parcels of a fleet of writers, each of which needs all that came before it. */
final class MadeUpParcels {
    final Lineage lineage = new Lineage();

    private final Random random;
    private final int writers;
    private ClockMap made = ClockMap.EMPTY;
    private long stamp;

    MadeUpParcels(long seed, int writers) {
        this.random = new Random(seed);
        this.writers = writers;
        for (int writer = 1; writer <= writers; writer++) {
            lineage.add(new Clock(clockOf(writer), "train-" + writer, List.of()));
        }
    }

    ClockMap made() {
        return made;
    }

    Parcel next(int writeCount) {
        ClockMap needs = made;
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < writeCount; i++) {
            long clock = clockOf(1 + random.nextInt(writers));
            var tag = new Tag(clock, made.headTick(clock) + 1);
            made = made.union(ClockMap.of(List.of(tag)));
            var field = new Field("mm", Integer.toString(random.nextInt()).getBytes(StandardCharsets.UTF_8));
            var key = new Key("wheels", "w" + random.nextInt(1000));
            writes.add(new Write(tag, ++stamp, Op.PATCH, Merge.LATEST, key, List.of(field), List.of()));
        }
        boolean hasOneClock =
                writes.stream().map(write -> write.tag().clock()).distinct().count() == 1;
        return Parcel.ofCommit(
                needs, Blocks.encode(writes, lineage), random.nextLong(), random.nextInt(5) == 0 && hasOneClock);
    }

    private static long clockOf(int writer) {
        return new Random(writer).nextLong();
    }
}
