package tideline.sync.custody;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;

/**
 * What this replica has shown, or has acknowledged to its clients, and cannot show now. Until all of that is back the
 * replica is restoring, and its writes are <em>blind</em>: they are parked in the outbox, behind all that it has shown.
 * On the loop.
 *
 * <pre>
 * Refilling -> Draining   the shown map is readable again, or has been given up
 * Draining  -> Whole      so are the replica's own parked writes</pre>
 *
 * Only a start finds writes lost, so there is no way back.
 */
public final class LostWrites {
    /** Under a steady load some blind write would always be parked. So clients wait this long, in turns, for the last. */
    private static final long HOLD_MILLIS = 600;

    private sealed interface Phase {}

    private record Refilling(ClockMap lost) implements Phase {}

    private record Draining(boolean holdsClients) implements Phase {}

    private record Whole() implements Phase {}

    private final Environment env;
    private final ClockMap shownAtStart;
    private volatile Phase phase;

    /** The last of this replica's own writes in the outbox, by clock. */
    private volatile ClockMap own;

    private volatile boolean isGivenUp;
    private @Nullable ClockMap reviewed;

    /** Reads the outbox, if that has parked parcels. */
    public LostWrites(Environment env) {
        this.env = env;
        shownAtStart = OutboxRebuild.shownIn(env.storage());
        phase = new Refilling(shownAtStart);
        if (!env.causalContext(env.newest()).covers(env.outbox().lastTags())) {
            // The lineage learns of a blind clock only when its first write is logged.
            env.outbox()
                    .forEach(entry -> entry.parcel().blocks().getFirst().ranges().openings().stream()
                            .filter(clock -> clock.writer().equals(env.name())
                                    && clock.parents().isEmpty())
                            .filter(clock -> !env.lineage().knows(clock.id()))
                            .forEach(env.lineage()::add));
        }
        own = env.outbox().lastTags().writtenBy(env.name(), env.lineage());
        review();
    }

    /** From any thread, as are the next three. */
    public boolean areAllBack() {
        return phase instanceof Whole;
    }

    /** The heads of the shown map that were unreadable at the last review. */
    public ClockMap lost() {
        return !isGivenUp && phase instanceof Refilling(ClockMap lost) ? lost : ClockMap.EMPTY;
    }

    public ClockMap shownAtStart() {
        return shownAtStart;
    }

    /** All that a blind write must follow. */
    public ClockMap needs() {
        ClockMap shown = env.outbox().shown();
        // The store shows a snapshot before the shown map has it.
        CausalContext noted = env.causalContext(shown);
        ClockMap installed = env.store().applied().where(head -> !noted.covers(head));
        return shown.union(installed).union(lost()).union(ownStillKept());
    }

    /** The shown map has been lowered, and own parked writes may have other tags now. On the commit lane. */
    public void giveUp(ClockMap ownNow) {
        own = ownNow;
        isGivenUp = true;
    }

    /** On the commit lane. */
    public void noteParked(Tag last) {
        own = own.union(ClockMap.of(List.of(last)));
    }

    public boolean holdsClientsBack() {
        return phase instanceof Draining(boolean holdsClients) && holdsClients;
    }

    /** Only between commits, or a blind one could still be under way. */
    public void review() {
        ClockMap applied = env.store().applied();
        if (areAllBack() || (!lost().isEmpty() && Objects.equals(applied, reviewed))) {
            return;
        }
        // The store shows a snapshot a moment before the log has it.
        boolean isLogged = env.causalContext(env.newest()).covers(applied);
        if (!isLogged) {
            return;
        }
        reviewed = applied;
        CausalContext readable = env.causalContext(applied);
        if (phase instanceof Refilling) {
            ClockMap lost = lost().where(head -> !readable.covers(head));
            phase = lost.isEmpty() ? takeTurn(true) : new Refilling(lost);
        }
        if (phase instanceof Draining && readable.covers(ownStillKept())) {
            phase = new Whole();
            env.changed();
        }
    }

    private Phase takeTurn(boolean holdsClients) {
        env.loop().schedule(HOLD_MILLIS, () -> {
            if (phase instanceof Draining) {
                phase = takeTurn(!holdsClients);
                env.changed();
            }
        });
        return new Draining(holdsClients);
    }

    /** A parcel that has left the outbox is either logged or dropped for good, as when another replica has reissued it. */
    private ClockMap ownStillKept() {
        ClockMap kept = env.outbox().lastTags();
        return ClockMap.of(own.heads().stream()
                .filter(head -> kept.headTick(head.clock()) > 0)
                .map(head -> new Tag(head.clock(), Math.min(head.tick(), kept.headTick(head.clock()))))
                .toList());
    }
}
