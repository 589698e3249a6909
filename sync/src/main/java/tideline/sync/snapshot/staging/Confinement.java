package tideline.sync.snapshot.staging;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.OwnClocks;
import tideline.store.api.SnapshotInstaller;
import tideline.sync.host.Environment;

/**
 * Keeps a snapshot that is taken on a train's own word from doing more than that train's writes could. The installer refuses
 * entries that the snapshot's map does not cover, and drops those of writes that the store holds. So it is enough that the map
 * stands for no other new writes, that the snapshot changes no user and removes no value by leaving it out, and that its tombstones reach no
 * write of another's that the store has yet to get.
 */
final class Confinement {
    /** An honest train's snapshot may do more too, so this is no reason to end its link. */
    static final class ExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Environment env;
    private final SnapshotInstaller installer;
    private final String writer;
    private final CausalContext held;
    private final ClockMap lacking;

    Confinement(Environment env, SnapshotInstaller installer, String writer, ClockMap claimed, ClockMap dropped) {
        this.env = env;
        this.installer = installer;
        this.writer = writer;
        held = env.causalContext(dropped);
        lacking = claimed.where(head -> !held.covers(head));
        var ownClocks = new OwnClocks(env.lineage());
        installer.checkClocksWith(
                clock -> require(env.lineage().knows(clock.id()) || ownClocks.isOwn(writer, clock.id(), clock)));
        installer.checkTombstonesWith(this::checkTombstone);
        installer.refuseUsersWith(() -> require(false));
    }

    /** After each chunk. */
    void checkChunk() {
        require(installer.impliedAtSource().isEmpty() && installer.joinedBelow().isEmpty());
    }

    /** Before any of the snapshot's rows come to count. */
    void checkHeads() {
        require(lacking.writtenBy(writer, env.lineage()).equals(lacking));
    }

    private synchronized void checkTombstone(long clock, long tick) {
        require(held.covers(clock, tick) || new OwnClocks(env.lineage()).isOwn(writer, clock, null));
    }

    private static void require(boolean isConfined) {
        if (!isConfined) {
            throw new ExceededException();
        }
    }
}
