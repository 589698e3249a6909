package tideline.lab.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.lab.workload.Action.Kind;
import tideline.record.Edit;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * The tagged writes of a whole fleet, in the order in which they would reach a depot, 30,000 to each second.
 *
 * <p>Wall clocks are skewed, and a write takes a quarter of a second to reach the other writers, so stamps arrive out
 * of order and popular records have real conflicts. One thread decides who writes what, which is cheap; the stretches
 * that it returns make their bodies on any thread.
 */
public final class History {
    private static final int MAX_SKEW_MILLIS = 100;
    private static final int MAX_JITTER_MILLIS = 20;

    /** Longer than any two wall clocks differ, so every stamp outranks the writes that its writer has seen. */
    private static final int SPREAD_MILLIS = 250;

    private record Planned(Action action, Tag tag, long stamp, List<Replaced> replaces) {}

    private record Spreading(Planned write, KeptValues into, long arrivalMillis) {}

    private final Workload workload;
    private final Lineage lineage;
    private final long startMillis;
    private final SplittableRandom random;
    private final List<Origin> origins;
    private final KeptValues defects;
    private final @Nullable KeptValues assets;
    private final Queue<Spreading> spreading = new ArrayDeque<>();
    private long count;

    /** @param lineage learns the writers' clocks as they open */
    public History(Workload workload, int writers, Lineage lineage, long startMillis) {
        this.workload = workload;
        this.lineage = lineage;
        this.startMillis = startMillis;
        this.random = workload.random(Long.MIN_VALUE);
        this.origins = IntStream.range(0, writers).mapToObj(Origin::new).toList();
        this.defects = new KeptValues(
                workload.defects(),
                List.of("severity", "status"),
                List.of("asset", "crew", "kind", "lat", "lon", "note"));
        this.assets = workload.shape() == RecordShape.ALL_KEEP
                ? new KeptValues(workload.assets(), List.of("gauge_um", "seen_at", "wear_um"), List.of())
                : null;
    }

    /** When the next write reaches the depot. */
    public long nowMillis() {
        return startMillis + count * 1000 / Workload.WRITES_PER_SECOND;
    }

    public Supplier<List<Write>> next(int writes) {
        return stretch(writes, _ -> Workload.drawWriter(random, origins.size()));
    }

    /** Restarts every writer, and has each make one write, which opens its new clock. */
    public Supplier<List<Write>> restartEveryWriter() {
        origins.forEach(origin -> origin.restarted = true);
        return stretch(origins.size(), writer -> writer);
    }

    private Supplier<List<Write>> stretch(int writes, IntUnaryOperator writerAt) {
        List<Planned> plan = new ArrayList<>(writes);
        for (int i = 0; i < writes; i++) {
            plan.add(plan(origins.get(writerAt.applyAsInt(i))));
        }
        long bodySeed = random.nextLong();
        return () -> {
            SplittableRandom values = new SplittableRandom(bodySeed);
            return plan.stream().map(planned -> withBody(planned, values)).toList();
        };
    }

    private Planned plan(Origin origin) {
        long nowMillis = nowMillis();
        count++;
        Action action = origin.writer.nextAction();
        Tag tag = origin.nextTag();
        long stamp = origin.nextStamp(nowMillis - random.nextInt(MAX_JITTER_MILLIS));
        KeptValues kept = action.kind() == Kind.READING ? assets : defects;
        if (kept == null) {
            return new Planned(action, tag, stamp, List.of());
        }
        while (!spreading.isEmpty() && spreading.peek().arrivalMillis() <= nowMillis) {
            Spreading arrived = spreading.remove();
            Planned write = arrived.write();
            arrived.into().spread(write.action(), write.tag(), write.stamp(), write.replaces());
        }
        Planned planned = new Planned(action, tag, stamp, kept.replacedBy(action, tag.clock()));
        spreading.add(new Spreading(planned, kept, nowMillis + SPREAD_MILLIS));
        return planned;
    }

    private Write withBody(Planned planned, SplittableRandom values) {
        // The client read its watch a moment before its replica did.
        long seenMillis = Stamps.millis(planned.stamp()) - values.nextInt(4);
        Edit edit = workload.bodies().edit(planned.action(), values, seenMillis);
        return new Write(
                planned.tag(), planned.stamp(), edit.op(), edit.merge(), edit.key(), edit.fields(), planned.replaces());
    }

    /** One writer's replica. */
    private final class Origin {
        private final String name;
        private final Writer writer;
        private final long skewMillis;
        private @Nullable Tag last;
        private boolean restarted;
        private long stamp;

        Origin(int index) {
            name = "fleet-" + index;
            writer = workload.writer(index);
            skewMillis = Math.clamp(Math.round(random.nextGaussian(0, 30)), -MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
        }

        Tag nextTag() {
            if (last == null || restarted) {
                Clock clock = new Clock(random.nextLong(), name, last == null ? List.of() : List.of(last));
                lineage.add(clock);
                restarted = false;
                last = new Tag(clock.id(), 1);
            } else {
                last = new Tag(last.clock(), last.tick() + 1);
            }
            return last;
        }

        long nextStamp(long trueMillis) {
            stamp = Stamps.next(stamp, trueMillis + skewMillis);
            return stamp;
        }
    }
}
