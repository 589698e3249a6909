package tideline.lab.rig.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.rig.history.Entry;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Ended;
import tideline.lab.rig.history.Entry.Failed;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Joined;
import tideline.lab.rig.history.Entry.Request;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.Entry.Saved;
import tideline.lab.rig.history.Entry.Scanned;
import tideline.lab.rig.history.Entry.Settled;
import tideline.lab.rig.history.Entry.Wired;
import tideline.lab.rig.history.History;
import tideline.lab.rig.history.Probes;
import tideline.lab.rig.scenario.Action;

/** Each test adds to a sound history what a faulty replica would, or what a sound one may. Times are in seconds. */
class CheckerTest {
    private static final String DEPOT = "depot-1";
    private static final String TRAIN = "train-1";
    private static final String SCENARIO = "trains 1\nduration 100s\nprobe-every 1s";
    private static final Fingerprint DATA = new Fingerprint("aa", 6, 600);

    private final List<Entry> entries = new ArrayList<>();

    CheckerTest() {
        entries.add(new Joined("host-0", 0, new Run("test", SCENARIO, 1, 0, 1), ""));
        for (String replica : List.of(DEPOT, TRAIN)) {
            did(replica, -1, Action.START);
            glanced(replica, 0, "current", 0);
            for (int probe = 1; probe <= 3; probe++) {
                saved(replica, probe, probe, false);
            }
            entries.add(new Ended(replica, 100_000));
            entries.add(new Settled(replica, 101_000, DATA));
            entries.add(new Scanned(replica, 102_000, 102_010, replica, Probes.parse("1-3"), true));
        }
    }

    @Test
    void aSoundHistoryPasses() {
        assertBroken();
    }

    @Test
    void aCrashMustNotForgetAWriteEvenIfAPeerBringsItBack() {
        did(TRAIN, 10, Action.KILL);
        did(TRAIN, 11, Action.START);
        scanned(TRAIN, 12, TRAIN, "1-2");
        assertBroken(1);
    }

    @Test
    void aWipeMayLoseAWriteThatNobodyElseHad() {
        saved(TRAIN, 5, 4, false);
        wipe(TRAIN, 10);
        assertBroken();
    }

    @Test
    void aWipeMustNotLoseAWriteThatAPeerConfirmed() {
        saved(TRAIN, 5, 4, true);
        wipe(TRAIN, 10);
        assertBroken(1);
    }

    @Test
    void aWipeMustNotLoseAWriteThatAPeerShowed() {
        scanned(DEPOT, 6, TRAIN, "1-3,5-5");
        wipe(TRAIN, 10);
        assertBroken(1);
    }

    @Test
    void aWriteThatWasShownMustNotVanishForAWhile() {
        scanned(DEPOT, 5, TRAIN, "1-3");
        scanned(DEPOT, 6, TRAIN, "1-2");
        assertBroken(1);
    }

    @Test
    void aHoleIsCaughtEvenIfItIsFilledLater() {
        scanned(DEPOT, 5, TRAIN, "1-1,3-3");
        assertBroken(2);
    }

    @Test
    void writesAfterAWipeNeedNotWaitForForgottenOnes() {
        wipe(TRAIN, 2);
        scanned(DEPOT, 5, TRAIN, "1-1,3-3");
        assertBroken();
    }

    @Test
    void aTickMustNotBeReused() {
        saved(TRAIN, 5, 3, false);
        wipe(TRAIN, 10);
        assertBroken(2);
    }

    @Test
    void aWriteMustNotArriveTwice() {
        entries.add(new Entry.Followed(DEPOT, 5_000, 40, "train-1:c:2 came after tick 3"));
        assertBroken(3);
    }

    @Test
    void aReturningTrainIsNotCurrentUntilItHasWhatItsDepotHad() {
        tunnel(10, 40);
        glanced(DEPOT, 38, "current", 38);
        glanced(TRAIN, 41, "catching-up", 20);
        assertBroken();

        glanced(TRAIN, 42, "current", 37);
        assertBroken(3);
    }

    @Test
    void aTrainMayTakeTenSecondsToNoticeATunnelAndNoLonger() {
        tunnel(10, 40);
        glanced(DEPOT, 15, "current", 15);
        glanced(TRAIN, 20, "current", 10);
        assertBroken();

        glanced(TRAIN, 23, "current", 10);
        assertBroken(3);
    }

    @Test
    void aLinkedTrainThatFallsFarBehindIsNotCurrent() {
        glanced(DEPOT, 10, "current", 10);
        glanced(TRAIN, 30, "current", 9);
        assertBroken(3);
    }

    @Test
    void onlyADeadOrPausedReplicaMayFailToAnswer() {
        did(TRAIN, 10, Action.KILL);
        did(TRAIN, 20, Action.START);
        entries.add(new Failed(TRAIN, 10_490, 10_505, Request.WRITE, false, "reset"));
        assertBroken();

        entries.add(new Failed(TRAIN, 30_000, 30_005, Request.WRITE, false, "reset"));
        entries.add(new Failed(TRAIN, 10_490, 10_505, Request.READ, true, "HTTP 500"));
        assertBroken(3, 5);
    }

    @Test
    void everyReplicaMustSettleInTimeOnTheSameData() {
        entries.removeIf(entry -> entry instanceof Settled && entry.who().equals(TRAIN));
        assertBroken(4);

        entries.add(new Settled(TRAIN, 160_001, DATA));
        assertBroken(4);

        entries.set(entries.size() - 1, new Settled(TRAIN, 101_000, new Fingerprint("bb", 6, 600)));
        assertBroken(4);
    }

    @Test
    void aScopedTrainMustHoldWhatAFullReplicaHoldsOfItsScope() {
        entries.set(0, new Joined("host-0", 0, new Run("test", SCENARIO + "\nscoped train-1", 1, 0, 1), ""));
        assertBroken(4);

        entries.add(new Entry.SettledInScope(DEPOT, 101_000, TRAIN, DATA));
        assertBroken();

        entries.set(entries.size() - 1, new Entry.SettledInScope(DEPOT, 101_000, TRAIN, new Fingerprint("bb", 6, 600)));
        assertBroken(4);
    }

    private void assertBroken(Integer... promises) {
        List<Finding> broken = Checker.check(new History(entries)).stream()
                .filter(finding -> finding.violations() > 0)
                .toList();
        assertEquals(
                List.of(promises),
                broken.stream().map(Finding::promise).distinct().toList(),
                broken::toString);
    }

    private void saved(String writer, int second, long tick, boolean onPeer) {
        entries.add(new Saved(writer, second * 1000L, second * 1000L + 10, second, writer + ":c", tick, tick, onPeer));
    }

    private void scanned(String reader, long second, String writer, String probes) {
        entries.add(new Scanned(reader, second * 1000, second * 1000 + 10, writer, Probes.parse(probes), false));
    }

    private void glanced(String reader, long second, String state, long beaconSecond) {
        entries.add(new Glanced(reader, second * 1000, second * 1000 + 10, state, List.of(beaconSecond * 1000)));
    }

    private void tunnel(long fromSecond, long toSecond) {
        entries.add(new Wired(TRAIN, fromSecond * 1000, DEPOT, true));
        entries.add(new Wired(TRAIN, toSecond * 1000, DEPOT, false));
    }

    private void wipe(String replica, long second) {
        List.of(Action.KILL, Action.WIPE, Action.START).forEach(action -> did(replica, second, action));
    }

    private void did(String replica, long second, Action action) {
        entries.add(new Did(replica, second * 1000 + 500, second * 1000 + 600, action));
    }
}
