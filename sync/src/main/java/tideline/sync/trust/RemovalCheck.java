package tideline.sync.trust;

import java.util.List;
import java.util.function.LongPredicate;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.sync.host.Environment;

/**
 * Checks that the writes which one train removes have been made. A tombstone removes a clock's values up to a tick, so a thief
 * could otherwise remove what a train in a tunnel has yet to save.
 *
 * <p>Only the train's own writes are checked. The first replica to take any other has checked that, or has had an operator's
 * word for it, which a carrier could not show. On the loop.
 */
final class RemovalCheck {
    private final Environment env;
    private final LongPredicate isOwnClock;
    private final ShownMaps shown;

    /** Other writers' writes that have come signed on this link. Those of the present offer are not in the outbox yet. */
    private ClockMap carried = ClockMap.EMPTY;

    RemovalCheck(Environment env, ShownMaps shown, LongPredicate isOwnClock) {
        this.env = env;
        this.isOwnClock = isOwnClock;
        this.shown = shown;
    }

    /** The only blocks that are not yet decoded are a snapshot's tail, which is checked as it is staged. */
    static ClockMap removedBy(Block block) {
        // A blind write removes whatever its clock's parents stand for.
        List<Tag> parents = block.ranges().openings().stream()
                .flatMap(clock -> clock.parents().stream())
                .toList();
        return block.lastReplaced().orElse(ClockMap.EMPTY).union(ClockMap.of(parents));
    }

    static ClockMap removedBy(Parcel parcel) {
        return parcel.blocks().stream()
                .map(RemovalCheck::removedBy)
                .reduce(parcel.isBlind() ? parcel.needs() : ClockMap.EMPTY, ClockMap::union);
    }

    void noteCarried(TickRanges signed) {
        carried = carried.where(last -> !env.logged().covers(last)).union(ClockMap.of(signed.lastTags()));
    }

    boolean allows(ClockMap removed) {
        ClockMap lacking = removed.where(tag -> !env.logged().covers(tag) && !isOwnClock.test(tag.clock()));
        // Signed maps leave out old clocks, so a replica that is behind cannot tell. It must take the train's writes
        // all the
        // same, since its refill may be waiting for them.
        if (lacking.isEmpty() || shown.proveThisIsBehind()) {
            return true;
        }
        ClockMap unproven = lacking.notPlainlyIn(carried)
                .notPlainlyIn(shown.counted().byAnybody())
                .notPlainlyIn(env.outbox().lastTags());
        return shown.arePending(unproven);
    }
}
