package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;

/**
 * Keeps a client's write from being undone by values that come back after damage. A {@code keep} write replaces only what
 * the store shows, and a replica that is restoring may lack its <em>former</em> writes: those that its set-aside logs name.
 *
 * <p>Such a write is saved as ever, and its outline is kept in a {@link BlindEditFile}. As the former writes come back, a
 * {@link FollowUpPass} makes ordinary writes that remove what it would have replaced. Restoring ends only after the last.
 * The write itself must not list values that are not held, since indexes and reclaiming rely on a value coming first.
 */
public final class FollowUps {
    /** Passes but the last are only for peers and partial readers, so they leave the lane alone for most of the time. */
    private static final long LEAST_REST_MILLIS = 1_000;

    private static final int REST_TO_WORK = 4;

    /**
     * What a pass is made for.
     *
     * @param back as much of the former writes as is applied
     * @param isLast whether the rest, if any, is no longer waited for
     */
    record Stage(ClockMap back, boolean isLast) {}

    private final Environment env;
    private final ClockMap former;

    // On the commit lane.
    private final List<BlindEditFile> files = new ArrayList<>();
    private @Nullable BlindEditFile open;
    private @Nullable FollowUpPass pass;
    private List<BlindEditFile> passing = List.of();

    // On the loop.
    private boolean isWatching;
    private boolean hasEdits;
    private @Nullable Stage reached;
    private @Nullable Stage underWay;
    private @Nullable Stage passed;
    private long passStartMillis;
    private long restUntilMillis = Long.MIN_VALUE;
    private boolean isOutdated;

    /** Blocks on the disk. */
    public FollowUps(Environment env) {
        this.env = env;
        List<Tag> named = new ArrayList<>();
        env.storage().salvage().forEach(log -> {
            named.addAll(log.wasGivenUp() ? List.of() : log.known().heads());
            files.addAll(BlindEditFile.allOn(log.disk()));
        });
        former = ClockMap.of(named);
        files.addAll(BlindEditFile.allOn(env.storage().disk()));
        hasEdits = !files.isEmpty();
    }

    /**
     * Returns whether the replica must be restoring, for follow-ups that have yet to be made. It is so again if a former write
     * comes after that has ended, and from when that is logged, so as to be ahead of any reader.
     *
     * @param isOtherwiseOver whether nothing else is waited for
     */
    public boolean review(boolean isRestoring, boolean isOtherwiseOver) {
        ClockMap applied = env.store().applied();
        isWatching = isRestoring && !former.isEmpty() && !isAllIn(applied);
        if (!hasEdits) {
            return false;
        }
        var stage = new Stage(applied.meet(env.causalContext(former)), isOtherwiseOver || isAllIn(applied));
        if (!stage.equals(reached)) {
            reached = stage;
            env.changed();
        }
        return !stage.equals(passed) || !stage.back().equals(env.newest().meet(env.causalContext(former)));
    }

    /** On the loop, for a commit or a draft that is about to read its records. */
    BlindEdits watch(boolean hasRequests) {
        hasEdits |= isWatching && hasRequests;
        return new BlindEdits(env, isWatching ? former : ClockMap.EMPTY);
    }

    /** On the loop. A draft may have read its records long before the last pass, and be saved after it. */
    void noteLateEdits() {
        hasEdits = true;
        passed = null;
        isOutdated = underWay != null;
    }

    /** On the loop. What the next step is for, if one is due. */
    @Nullable
    Stage due() {
        boolean givesWay = underWay != null && !underWay.isLast() && reached != null && reached.isLast();
        if ((underWay == null || givesWay)
                && hasEdits
                && reached instanceof Stage stage
                && !stage.equals(passed)
                && (stage.isLast() || env.nowMillis() >= restUntilMillis)) {
            underWay = stage;
            passStartMillis = env.nowMillis();
        }
        return underWay;
    }

    /** On the loop. */
    void notePassOver(boolean hasFiles) {
        Stage stage = Objects.requireNonNull(underWay);
        passed = isOutdated ? null : stage;
        hasEdits = hasFiles || isOutdated || !stage.isLast();
        underWay = null;
        isOutdated = false;
        restUntilMillis =
                env.nowMillis() + Math.max(LEAST_REST_MILLIS, REST_TO_WORK * (env.nowMillis() - passStartMillis));
    }

    /** Before each commit that has clients' writes. On the commit lane, as are all the rest. */
    void write(BlindEdits blind, Tag last, long stamp, long chance) {
        if (!blind.all().isEmpty() && open == null) {
            open = new BlindEditFile(env.storage().disk(), chance, former);
            files.add(open);
        }
        if (open instanceof BlindEditFile file) {
            file.dropUnlogged();
            if (!blind.all().isEmpty()) {
                file.write(blind.all(), last, stamp);
            }
        }
    }

    /** That commit has been logged. */
    void keep() {
        if (open != null) {
            open.keep();
        }
    }

    /** @param clock for the pass, if this begins one */
    FollowUpPass passFor(Stage stage, long clock) {
        if (open != null) {
            open.dropUnlogged();
        }
        if (pass == null || pass.isLast() != stage.isLast()) {
            open = stage.isLast() ? null : open;
            passing = List.copyOf(files);
            pass = new FollowUpPass(env, passing, stage.isLast(), clock);
        }
        return pass;
    }

    /** Returns whether any files are left. An operator may end restoring, and some former write come back all the same. */
    boolean endPass(Stage stage) {
        if (stage.isLast()
                && isAllIn(stage.back())
                && !Objects.requireNonNull(pass).hasMetDamage()
                && passing.stream().noneMatch(BlindEditFile::isRefused)) {
            passing.forEach(BlindEditFile::delete);
            files.removeAll(passing);
        }
        pass = null;
        return !files.isEmpty();
    }

    private boolean isAllIn(ClockMap applied) {
        return env.causalContext(applied).covers(former);
    }
}
