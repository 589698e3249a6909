package tideline.simulator;

import static java.time.Duration.ofMillis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/**
 * The words in which named cases are told. The number of a repetition is its seed. Beneath what a test asserts, every
 * invariant is still checked at every step.
 */
abstract class Script {
    static final int SEEDS = 3;
    static final SyncTuning TUNING = new SyncTuning(10, 500, 500, 0, 8, 2, 45_000, 0);
    static final Duration RETENTION = Duration.ofSeconds(30);

    /** Long enough that even what a depot keeps for its fellows is gone. */
    static final Duration BEYOND_RETENTION = RETENTION.multipliedBy(3);

    private final List<ReplicaEvent> events = new ArrayList<>();
    private final List<Machine> writers = new ArrayList<>();
    private Duration writeInterval;
    private long seed;
    Fleet fleet;

    @BeforeEach
    void chooseSeed(RepetitionInfo repetition) {
        seed = repetition.getCurrentRepetition();
        startAfresh();
    }

    /** The same world again, with nothing in it yet. */
    void startAfresh() {
        events.clear();
        writers.clear();
        writeInterval = ofMillis(250);
        fleet = new Fleet(seed);
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        fleet.tune(TUNING);
        fleet.clients().use(60, 100);
        fleet.listen((_, event) -> events.add(event));
        writeAndWait();
    }

    /** Depots that all list each other, named depot-1 and so on. */
    List<Machine> addDepots(int count) {
        List<String> names =
                IntStream.rangeClosed(1, count).mapToObj(i -> "depot-" + i).toList();
        return names.stream()
                .map(name -> fleet.addDepot(
                        name, names.stream().filter(peer -> !peer.equals(name)).toArray(String[]::new)))
                .toList();
    }

    /** A lone depot, and a train that stays with it. Writes that no peer has would never leave the log. */
    Machine addDepotWithWitness() {
        fleet.addTrain("witness", "depot-1");
        return fleet.addDepot("depot-1");
    }

    /** From now on these replicas, and no others, write steadily. */
    void keepWriting(Machine... machines) {
        writers.clear();
        writers.addAll(Arrays.asList(machines));
    }

    void writeEvery(Duration interval) {
        writeInterval = interval;
    }

    /** Stops the writes, and ends all faults. Every acknowledged write must then reach every replica. */
    void finish() {
        keepWriting();
        fleet.convergeWithNothingLost();
    }

    void keepInTunnel(Duration time, Machine... machines) {
        List<Runnable> exits =
                Arrays.stream(machines).map(fleet.network()::isolate).toList();
        fleet.runFor(time);
        exits.forEach(Runnable::run);
    }

    /** Runs until just after this many more such messages have reached a replica. */
    void runUntilReceived(Machine receiver, int count, Predicate<Message> wanted) {
        int[] left = {count};
        fleet.network().eavesdrop((_, to, message) -> left[0] -= to == receiver && wanted.test(message) ? 1 : 0);
        fleet.runUntil(() -> left[0] <= 0);
    }

    void runUntilMidDelta(Machine receiver) {
        runUntilReceived(receiver, 2, message -> message instanceof Message.Writes writes && writes.backlog());
    }

    void runSteps(long steps) {
        long goal = fleet.timeline().steps() + steps;
        fleet.runUntil(() -> fleet.timeline().steps() >= goal);
    }

    /** Runs until a replica shows every write acknowledged so far. */
    void runUntilCaughtUp(Machine machine) {
        WriteSet saved = fleet.clients().saved();
        fleet.runUntil(() -> machine.isUp() && machine.shown().containsAll(saved));
    }

    /** Saves one edit of a record, and waits for the answer. */
    void save(Machine machine, Op op, Merge merge, String id, Field... fields) {
        fleet.clients().write(machine, List.of(new Edit(op, merge, new Key("notes", id), List.of(fields), List.of())));
        fleet.runUntil(fleet.clients()::allAnswered);
    }

    /** Saves random edits, and waits for the answer. */
    void save(Machine machine, int edits) {
        fleet.clients().write(machine, edits);
        fleet.runUntil(fleet.clients()::allAnswered);
    }

    Merged read(Machine machine, String id) {
        return machine.process().store().shown().get(new Key("notes", id));
    }

    long snapshotsInstalled() {
        return fleet.tally().of(Milestone.SNAPSHOT_INSTALLED);
    }

    boolean wasReported(Class<? extends ReplicaEvent> kind) {
        return events.stream().anyMatch(kind::isInstance);
    }

    long scans() {
        return events.stream().filter(ReplicaEvent.ScanBegun.class::isInstance).count();
    }

    private void writeAndWait() {
        writers.forEach(writer -> fleet.clients().write(writer, 1));
        fleet.timeline().after(writeInterval.toMillis(), this::writeAndWait);
    }
}
