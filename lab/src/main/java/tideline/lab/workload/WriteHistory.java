package tideline.lab.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.lab.workload.CrewAction.Kind;
import tideline.record.Edit;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * The tagged writes of a whole fleet, in the order in which they would reach a depot, 30,000 to each second.
 *
 * <p>Wall clocks are skewed, and a write takes a quarter of a second to reach the other writers, so stamps arrive out
 * of order and popular records have real conflicts. The caller's thread decides who writes when, a second what, and a third looks up what each write replaces, and the stretches that are returned make their bodies on any number more.
 */
public final class WriteHistory {
    private static final int MAX_SKEW_MILLIS = 100;
    private static final int MAX_JITTER_MILLIS = 20;

    /** Longer than any two wall clocks differ, so every stamp outranks the writes that its writer has seen. */
    private static final int SPREAD_MILLIS = 250;

    private record Turn(Writer writer, Tag tag, long stamp, long arrivalMillis) {
        Planned plan() {
            return new Planned(writer.nextAction(), tag, stamp, arrivalMillis);
        }
    }

    private record Planned(CrewAction action, Tag tag, long stamp, long arrivalMillis) {}

    private record Spreading(Planned write, List<Replaced> replaces, KeptValues into) {}

    private final Workload workload;
    private final Lineage lineage;
    private final long startMillis;
    private final int writesPerSecond;
    private final SplittableRandom random;
    private final List<Origin> origins;
    private final KeptValues defects;
    private final @Nullable KeptValues assets;
    private final Queue<Spreading> spreading = new ArrayDeque<>();
    private CompletableFuture<?> planning = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lookingUp = CompletableFuture.completedFuture(null);
    private long count;

    /** @param lineage learns the writers' clocks as they open */
    public WriteHistory(Workload workload, int writers, Lineage lineage, long startMillis) {
        this(workload, writers, lineage, startMillis, Workload.WRITES_PER_SECOND);
    }

    /** A history at another pace than the workload's. */
    public WriteHistory(Workload workload, int writers, Lineage lineage, long startMillis, int writesPerSecond) {
        this.writesPerSecond = writesPerSecond;
        this.workload = workload;
        this.lineage = lineage;
        this.startMillis = startMillis;
        this.random = workload.random(Long.MIN_VALUE);
        this.origins = IntStream.range(0, writers).mapToObj(Origin::new).toList();
        this.defects = new KeptValues(
                workload.defects(),
                List.of("severity", "status"),
                workload.shape().locatesDefects()
                        ? List.of("asset", "crew", "kind", "lat", "line", "logged_at", "lon", "note")
                        : List.of("asset", "crew", "kind", "lat", "lon", "note"));
        this.assets = workload.shape() == RecordShape.ALL_KEEP
                ? new KeptValues(workload.assets(), List.of("gauge_um", "seen_at", "wear_um"), List.of())
                : null;
    }

    /** Has its writes replace the values that an importer gave every defect. Call it before the first write. */
    public void followPreloadOfDefects(Preload preload) {
        defects.startWith(preload::tagOf);
    }

    public static String writerName(int index) {
        return "fleet-" + index;
    }

    /** When the next write reaches the depot. */
    public long nowMillis() {
        return startMillis + count * 1000 / writesPerSecond;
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
        List<Turn> turns = new ArrayList<>(writes);
        for (int i = 0; i < writes; i++) {
            turns.add(turnOf(origins.get(writerAt.applyAsInt(i))));
        }
        long bodySeed = random.nextLong();
        Executor ownThread = Thread.ofPlatform().daemon()::start;
        CompletableFuture<List<Planned>> plan =
                planning.thenApplyAsync(_ -> turns.stream().map(Turn::plan).toList(), ownThread);
        CompletableFuture<List<List<Replaced>>> replaces = lookingUp.thenCombineAsync(
                plan, (_, planned) -> planned.stream().map(this::lookUpReplaced).toList(), ownThread);
        planning = plan;
        lookingUp = replaces;
        return () -> withBodies(plan.join(), replaces.join(), new SplittableRandom(bodySeed));
    }

    private Turn turnOf(Origin origin) {
        long nowMillis = nowMillis();
        count++;
        long stamp = origin.nextStamp(nowMillis - random.nextInt(MAX_JITTER_MILLIS));
        return new Turn(origin.writer, origin.nextTag(), stamp, nowMillis);
    }

    private List<Replaced> lookUpReplaced(Planned write) {
        KeptValues kept = write.action().kind() == Kind.READING ? assets : defects;
        if (kept == null || write.action().kind() == Kind.ALERT) {
            return List.of();
        }
        while (!spreading.isEmpty()
                && spreading.peek().write().arrivalMillis() + SPREAD_MILLIS <= write.arrivalMillis()) {
            Spreading spread = spreading.remove();
            Planned earlier = spread.write();
            spread.into().spread(earlier.action(), earlier.tag(), earlier.stamp(), spread.replaces());
        }
        List<Replaced> replaces = kept.replacedBy(write.action(), write.tag().clock());
        spreading.add(new Spreading(write, replaces, kept));
        return replaces;
    }

    private List<Write> withBodies(List<Planned> plan, List<List<Replaced>> replaces, SplittableRandom values) {
        List<Write> writes = new ArrayList<>(plan.size());
        for (Planned planned : plan) {
            // The client read its watch a moment before its replica did.
            long seenMillis = Stamps.millis(planned.stamp()) - values.nextInt(4);
            Edit edit = workload.bodies().edit(planned.action(), values, seenMillis);
            List<Replaced> replaced = replaces.get(writes.size());
            writes.add(new Write(
                    planned.tag(), planned.stamp(), edit.op(), edit.merge(), edit.key(), edit.fields(), replaced));
        }
        return writes;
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
            name = writerName(index);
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
