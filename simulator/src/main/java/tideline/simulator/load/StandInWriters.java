package tideline.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.wire.ParcelMessage.Unsettled;

/** One depot's trains, reduced to their clocks, their entries in the roster, and uploads that go straight to the committer. */
final class StandInWriters implements RemoteBatch.Origin {
    private final MeteredReplica depot;
    private final GroupCommitter committer;
    private final Lineage lineage = new Lineage();
    private final List<Clock> clocks = new ArrayList<>();
    private final SplittableRandom random;

    /** When the depot had logged each tick of the first clock. */
    private final List<Long> loggedMillis = new ArrayList<>();

    private long untilMillis;

    StandInWriters(MeteredReplica depot, int count, long seed) {
        this.depot = depot;
        committer = depot.committer();
        random = new SplittableRandom(seed);
        for (int i = 0; i < count; i++) {
            String name = nameOf(depot.name, i);
            clocks.add(new Clock(Clock.idFor(name, random.nextLong()), name, List.of()));
            lineage.add(clocks.getLast());
        }
    }

    static String nameOf(String depot, int number) {
        return "train-" + depot + "-" + number;
    }

    void start(long intervalMillis, long endMillis) {
        untilMillis = endMillis;
        long nowMillis = depot.loop.nowMillis();
        clocks.forEach(clock -> plan(clock, 1, nowMillis + random.nextLong(intervalMillis), intervalMillis));
    }

    /** How old the first write is that the depot has logged and this map lacks. */
    long lagMillis(ClockMap shown, long nowMillis) {
        long tick = shown.headTick(clocks.getFirst().id());
        return tick >= loggedMillis.size() ? 0 : nowMillis - loggedMillis.get((int) tick);
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    private void plan(Clock clock, long tick, long atMillis, long intervalMillis) {
        depot.loop.beside(atMillis * 1_000, () -> {
            if (atMillis >= untilMillis) {
                return;
            }
            var write = new Write(
                    new Tag(clock.id(), tick),
                    Stamps.next(0, depot.loop.wallMillis()),
                    Op.PATCH,
                    Merge.LATEST,
                    new Key("assets", "A" + random.nextInt(1_000_000)),
                    List.of(Field.of("wear_um", Integer.toString(random.nextInt(10_000)))),
                    List.of());
            List<Block> blocks = Blocks.encode(List.of(write), lineage);
            depot.loop.schedule(
                    0,
                    () -> committer.deliver(new RemoteBatch(this, blocks, Unsettled.ALL, false, outcome -> {
                        if (outcome instanceof RemoteBatch.Rejected(var reason)) {
                            throw new IllegalStateException(reason);
                        }
                        if (clock.equals(clocks.getFirst())) {
                            loggedMillis.add(depot.loop.nowMillis());
                        }
                    })));
            plan(clock, tick + 1, atMillis + intervalMillis, intervalMillis);
        });
    }
}
