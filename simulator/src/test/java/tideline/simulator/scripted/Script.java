package tideline.simulator.scripted;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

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
import tideline.simulator.model.Milestone;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/**
 * The words in which named cases are told. The number of a repetition is its seed. Beneath what a test asserts, every
 * invariant is still checked at every step.
 */
public abstract class Script {
    public static final int SEEDS = 3;
    public static final SyncTuning TUNING = new SyncTuning(10, 500, 500, 0, 8, 2, 45_000, 0);
    public static final Duration RETENTION = Duration.ofSeconds(30);

    /** Long enough that even what a depot keeps for its peer depots is gone. */
    public static final Duration BEYOND_RETENTION = RETENTION.multipliedBy(3);

    private final List<ReplicaEvent> events = new ArrayList<>();
    private final List<Machine> writers = new ArrayList<>();
    private Duration writeInterval;
    private long seed;
    public Fleet fleet;

    @BeforeEach
    void chooseSeed(RepetitionInfo repetition) {
        seed = repetition.getCurrentRepetition();
        startAfresh();
    }

    /** The same world again, with nothing in it yet. */
    public void startAfresh() {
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
    public List<Machine> addDepots(int count) {
        List<String> names =
                IntStream.rangeClosed(1, count).mapToObj(i -> "depot-" + i).toList();
        return names.stream()
                .map(name -> fleet.addDepot(
                        name, names.stream().filter(peer -> !peer.equals(name)).toArray(String[]::new)))
                .toList();
    }

    /** A lone depot, and a train that stays with it. Writes that no peer has would never leave the log. */
    public Machine addDepotWithWitness() {
        fleet.addTrain("witness", "depot-1");
        return fleet.addDepot("depot-1");
    }

    /** A depot that lists only this one, so that writes settle while the others are away, and can leave every outbox. */
    public Machine addSettlingDepot(String peer) {
        return fleet.addDepot("settling-depot", peer);
    }

    /** As {@code --new-name}, with which a member can join while some depot is out of reach. */
    public Machine sayNameIsNew(Machine machine) {
        machine.restartWith(machine.settings().withNewName(true));
        return machine;
    }

    /** Runs until a replica has released every parcel. */
    public void runUntilOutboxIsEmpty(Machine machine) {
        fleet.runUntil(() -> machine.status().outbox().outboxBytes() == 0);
    }

    /** From now on these replicas, and no others, write steadily. */
    public void keepWriting(Machine... machines) {
        writers.clear();
        writers.addAll(Arrays.asList(machines));
    }

    public void writeEvery(Duration interval) {
        writeInterval = interval;
    }

    /** Stops the writes, and ends all faults. Every acknowledged write must then reach every replica. */
    public void finish() {
        keepWriting();
        fleet.convergeWithNothingLost();
    }

    /** Runs until a depot has noticed that these members are away, and retires them there. */
    public void retireAt(Machine depot, String... absent) {
        fleet.runFor(ofSeconds(20));
        Arrays.stream(absent).forEach(name -> fleet.retire(name, depot));
        fleet.runFor(ofSeconds(1));
    }

    public void keepInTunnel(Duration time, Machine... machines) {
        List<Runnable> exits =
                Arrays.stream(machines).map(fleet.network()::isolate).toList();
        fleet.runFor(time);
        exits.forEach(Runnable::run);
    }

    /** Runs until just after this many more such messages have reached a replica. */
    public void runUntilReceived(Machine receiver, int count, Predicate<Message> wanted) {
        int[] left = {count};
        fleet.network().eavesdrop((_, to, message) -> left[0] -= to == receiver && wanted.test(message) ? 1 : 0);
        fleet.runUntil(() -> left[0] <= 0);
    }

    public void runUntilMidDelta(Machine receiver) {
        runUntilReceived(receiver, 2, message -> message instanceof Message.Writes writes && writes.backlog());
    }

    public void runSteps(long steps) {
        long goal = fleet.timeline().steps() + steps;
        fleet.runUntil(() -> fleet.timeline().steps() >= goal);
    }

    /** Runs until a replica shows every write acknowledged so far. */
    public void runUntilCaughtUp(Machine machine) {
        WriteSet saved = fleet.clients().saved();
        fleet.runUntil(() -> machine.isUp() && machine.shown().containsAll(saved));
    }

    /** Saves one edit of a record, and waits for the answer. */
    public void save(Machine machine, Op op, Merge merge, String id, Field... fields) {
        fleet.clients().write(machine, List.of(new Edit(op, merge, new Key("notes", id), List.of(fields), List.of())));
        fleet.runUntil(fleet.clients()::allAnswered);
    }

    /** Saves random edits, and waits for the answer. */
    public void save(Machine machine, int edits) {
        fleet.clients().write(machine, edits);
        fleet.runUntil(fleet.clients()::allAnswered);
    }

    public Merged read(Machine machine, String id) {
        return machine.process().store().shown().get(new Key("notes", id));
    }

    public long snapshotsInstalled() {
        return fleet.milestones().of(Milestone.SNAPSHOT_INSTALLED);
    }

    public boolean wasReported(Class<? extends ReplicaEvent> kind) {
        return events.stream().anyMatch(kind::isInstance);
    }

    public long scans() {
        return events.stream().filter(ReplicaEvent.ScanBegun.class::isInstance).count();
    }

    private void writeAndWait() {
        writers.forEach(writer -> fleet.clients().write(writer, 1));
        fleet.timeline().after(writeInterval.toMillis(), this::writeAndWait);
    }
}
