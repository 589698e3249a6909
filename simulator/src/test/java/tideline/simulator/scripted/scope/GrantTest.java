package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.simulator.world.Machine;
import tideline.store.api.View;
import tideline.sync.grant.ForbiddenWrites;
import tideline.sync.grant.UserList;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;

class GrantTest extends RangeScript {
    private static final RangeSet OURS = RangeSet.parse(List.of("notes/ours"));
    private static final RangeSet NOTES = RangeSet.parse(List.of("notes"));

    @RepeatedTest(SEEDS)
    void aHolderThatWantsEverythingHoldsJustItsGrantAndFollowsItsCertificate() {
        startHolderOf(NARROW);
        train.grant(WIDE);
        runUntilCurrentWith(WIDE);
        train.grant(NARROW);
        finishWith(NARROW);
    }

    @RepeatedTest(SEEDS)
    void aNarrowedGrantLetsThePermittedUnsentWritesThroughAndKeepsTheRest() {
        writeInATunnelAndNarrow();
        train.replaceStore();
        requireOnlyPermittedWritesArrive();
    }

    @RepeatedTest(30)
    void aPowerCutDuringTheReissueLosesAndRepeatsNothing() {
        writeInATunnelAndNarrow();
        train.loseStore();
        train.cutPowerAfter(1 + fleet.random().nextInt(70));
        train.start();
        requireOnlyPermittedWritesArrive();
    }

    @RepeatedTest(SEEDS)
    void aForbiddenWriteDoesNotUndoThePermittedWritesBeforeIt() {
        startHolderOf(NOTES);
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.PUT, Merge.KEEP, "theirs", Field.of("a", "0"));
        save(train, Op.PUT, Merge.KEEP, "ours", Field.of("a", "1"));
        save(train, Op.PUT, Merge.KEEP, "theirs", Field.of("a", "2"));
        narrowAndLeave(exit);
        train.replaceStore();
        runUntilCurrentWith(OURS);
        fleet.runFor(ofSeconds(20));

        for (Machine machine : List.of(train, depot, otherDepot)) {
            assertNotNull(read(machine, "ours"));
            assertEquals(
                    List.of(Field.of("a", "1")),
                    List.copyOf(read(machine, "ours").body()));
        }
    }

    @RepeatedTest(SEEDS)
    void aRemovedUserIsGoneOnceASliceMakesTheRemovalReadable() {
        removeAUserWhileAwayFor(Duration.ZERO);
    }

    @RepeatedTest(SEEDS)
    void aRemovedUserIsGoneOnceASnapshotMakesTheRemovalReadable() {
        assertTrue(removeAUserWhileAwayFor(BEYOND_RETENTION) > 0);
    }

    @RepeatedTest(SEEDS)
    void usersThatAFullDiskRefusedAreSavedOnceItHasRoom() {
        startHolderOf(NOTES);
        train.disk().capacity(0);
        List.of(depot, otherDepot).forEach(each -> each.replica().grantedUsers().takeFrom(new SlowUsers()));
        fleet.runUntil(() -> !usersOnTrain().isEmpty());
        Set<String> users = usersOnTrain();
        Runnable exit = fleet.network().isolate(train);

        train.disk().capacity(Long.MAX_VALUE);
        fleet.runFor(Duration.ofSeconds(2));
        train.cutPower();
        train.start();
        fleet.runUntil(train::isUp);

        assertEquals(users, usersOnTrain());
        exit.run();
        finish();
    }

    private Set<String> usersOnTrain() {
        return train.replica().grantedUsers().held() instanceof UserList list
                ? list.users().keySet()
                : Set.of();
    }

    /** The depots are slow to list their users afterwards. Returns how many snapshots the holder took meanwhile. */
    private long removeAUserWhileAwayFor(Duration absence) {
        startHolderOf(NOTES);
        var users = new SlowUsers();
        List.of(depot, otherDepot).forEach(each -> each.replica().grantedUsers().takeFrom(users));
        fleet.runUntil(() -> !usersOnTrain().isEmpty());
        long snapshots = snapshotsInstalled();

        Runnable exit = fleet.network().isolate(train);
        users.listedMillis = fleet.nowMillis() + absence.toMillis() + 15_000;
        save(depot, Op.PUT, Merge.KEEP, "stands-for-the-removal", Field.of("a", "0"));
        keepWriting(depot);
        fleet.runFor(absence);
        exit.run();
        fleet.runUntil(() -> read(train, "stands-for-the-removal") != null);

        assertEquals(Set.of(), usersOnTrain());
        finish();
        return snapshotsInstalled() - snapshots;
    }

    private final class SlowUsers implements UserList.Source {
        /** When the list without the user can be made, or 0 until the removal. */
        long listedMillis;

        @Override
        public long revision() {
            return listedMillis + 1;
        }

        @Override
        public UserList within(RangeSet grant, View view) {
            if (fleet.nowMillis() < listedMillis) {
                throw new UncheckedIOException(new IOException("the disk is busy"));
            }
            return listedMillis == 0
                    ? new UserList(new TreeMap<>(Map.of("bob", RecordState.EMPTY)), ClockMap.EMPTY)
                    : UserList.EMPTY;
        }
    }

    private void startHolderOf(RangeSet grant) {
        fleet.issueCertificates();
        startDepots();
        train = fleet.addTrain("train-1", "depot-1", "depot-2");
        train.grant(grant);
        runUntilCurrentWith(grant);
    }

    private void writeInATunnelAndNarrow() {
        startHolderOf(NOTES);
        save(depot, Op.PUT, Merge.KEEP, "ours-old", Field.of("a", "0"));
        save(depot, Op.PUT, Merge.KEEP, "theirs", Field.of("a", "0"));
        save(train, Op.PUT, Merge.KEEP, "ours", Field.of("a", "0"));
        finish();
        Runnable exit = fleet.network().isolate(train);
        save(train, Op.PATCH, Merge.KEEP, "ours", Field.of("a", "1"));
        save(train, Op.PATCH, Merge.KEEP, "theirs", Field.of("a", "2"));
        save(train, Op.PATCH, Merge.KEEP, "ours", Field.of("a", "3"));
        train.kill();
        train.start();
        save(train, Op.DELETE, Merge.KEEP, "theirs");
        save(train, Op.DELETE, Merge.KEEP, "ours-old");
        save(train, Op.PATCH, Merge.KEEP, "ours", Field.of("a", "4"));
        narrowAndLeave(exit);
    }

    private void narrowAndLeave(Runnable exit) {
        train.grant(OURS);
        fleet.runFor(ofSeconds(15));
        exit.run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
        fleet.ledger().giveUp(train.held().minus(depot.held()));
    }

    private void requireOnlyPermittedWritesArrive() {
        runUntilCurrentWith(OURS);
        train.repair();
        save(train, Op.PATCH, Merge.KEEP, "ours", Field.of("b", "5"));
        fleet.runFor(ofSeconds(20));
        for (Machine machine : List.of(train, depot, otherDepot)) {
            assertEquals(
                    List.of(Field.of("a", "4"), Field.of("b", "5")),
                    List.copyOf(read(machine, "ours").body()));
            assertTrue(read(machine, "ours").conflicts().isEmpty());
            assertNull(read(machine, "ours-old"));
            assertEquals(0, machine.status().outbox().parkedWrites(), fleet::toString);
            assertEquals(0, machine.status().unsentWrites(), fleet::toString);
            assertEquals(ReplicaState.CURRENT, machine.state());
        }
        assertEquals(
                List.of(Field.of("a", "0")), List.copyOf(read(depot, "theirs").body()));
        assertEquals(
                List.of(Op.PATCH, Op.DELETE),
                ForbiddenWrites.allIn(train.process().outbox().folder(), new Lineage()).stream()
                        .map(Write::op)
                        .toList());
    }
}
