package tideline.sync.receive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.MalformedException;
import tideline.record.DiskFullException;
import tideline.store.SnapshotInstaller;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/** A snapshot on its way in. It outlives the link, so that a cut costs only the chunks that were in flight. */
final class StagedSnapshot {
    enum Outcome {
        DONE,
        DISK_FULL,
        MALFORMED
    }

    private record Step(Lane lane, Consumer<SnapshotInstaller> work, Consumer<Outcome> then) {}

    private final Context context;
    private final long id;
    private final ClockMap map;
    private final Deque<Step> steps = new ArrayDeque<>();
    private long chunks;
    private long activeMillis;
    private Outcome outcome = Outcome.DONE;

    /** Touched only by steps, which run one at a time. */
    private @Nullable SnapshotInstaller installer;

    StagedSnapshot(Context context, long id, ClockMap map) {
        this.context = context;
        this.id = id;
        this.map = map;
        this.activeMillis = context.nowMillis();
    }

    long id() {
        return id;
    }

    ClockMap map() {
        return map;
    }

    long chunks() {
        return chunks;
    }

    long idleMillis() {
        return context.nowMillis() - activeMillis;
    }

    /** Once a step has failed, every later one fails in the same way. */
    boolean isSound() {
        return outcome == Outcome.DONE;
    }

    boolean isBusy() {
        return !steps.isEmpty();
    }

    void add(byte[] chunk, Consumer<Outcome> then) {
        chunks++;
        activeMillis = context.nowMillis();
        enqueue(new Step(Lane.BULK, staged -> staged.add(chunk), then));
    }

    /** The lineage goes to disk first: after a crash, the store must not hold a clock that nobody can place. */
    void install(Consumer<Outcome> then) {
        enqueue(new Step(Lane.COMMIT, _ -> context.log().saveLineage(), _ -> {}));
        enqueue(new Step(Lane.APPLY, staged -> staged.install(map), then));
    }

    void discard() {
        enqueue(new Step(Lane.BULK, _ -> {}, _ -> context.loop().offload(Lane.UPKEEP, this::closeInstaller)));
    }

    private void enqueue(Step step) {
        steps.add(step);
        if (steps.size() == 1) {
            runFirst();
        }
    }

    private void runFirst() {
        Step step = steps.element();
        Outcome before = outcome;
        Supplier<Outcome> work = () -> before == Outcome.DONE ? attempt(step) : before;
        context.loop().offload(step.lane(), work, after -> {
            outcome = after;
            steps.remove();
            if (!steps.isEmpty()) {
                runFirst();
            }
            step.then().accept(after);
            context.changed();
        });
    }

    private Outcome attempt(Step step) {
        try {
            if (installer == null) {
                installer = context.store().stageSnapshot();
                installer.begin(map);
            }
            step.work().accept(installer);
            return Outcome.DONE;
        } catch (DiskFullException _) {
            return Outcome.DISK_FULL;
        } catch (MalformedException _) {
            return Outcome.MALFORMED;
        }
    }

    private void closeInstaller() {
        if (installer != null) {
            installer.discard();
        }
    }
}
