package tideline.simulator.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.update.Operators;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.Role;
import tideline.sync.model.WriteOutcome;
import tideline.sync.wire.Message.ProbeWrites;

/**
 * A virtual machine that is reverted together with its memory and its wall clock, and so uses tags twice, unless its
 * hypervisor gives it a signal.
 *
 * <p>Memory cannot be copied, but a replica is deterministic. So the snapshot is a disk, a seed, a wall time and some
 * writes, and reverting starts the replica from those again. Each write has a record of its own, in a collection that the
 * {@link Ledger} does not judge, and every one of those records must reach every replica in the end.
 */
public final class Revert {
    private final Fleet fleet;
    private final Machine machine;
    private final String name;
    private final DiskImage image;
    private final long seed;
    private final long wallMillis;
    private final int writesBefore;
    private final List<Key> saved = new ArrayList<>();
    private final List<Key> deleted = new ArrayList<>();
    private WriteSet acknowledged = WriteSet.EMPTY;
    private final List<SimulatedProcess> awaited = new ArrayList<>();
    private final Map<Tag, Key> tagged = new HashMap<>();
    private final boolean usesCounter;

    /** Now and then a replica comes to its snapshot under another clock. Its writes are then new ones, and count again. */
    private final Set<Long> clocksBefore = new HashSet<>();

    private long requestedSum;
    private long savedSum;
    private long savedBeforeRevert;
    private boolean hasProbed;
    private long setBackMillis;
    private boolean isSignalled;

    /** Restarts the replica, has it make so many writes, and takes the snapshot before any of them has left it. */
    public Revert(Fleet fleet, Machine machine, int writesBefore) {
        this(fleet, machine, writesBefore, false);
    }

    /** @param usesCounter whether it has a counter, to which it adds 1 and 4 before the snapshot */
    public Revert(Fleet fleet, Machine machine, int writesBefore, boolean usesCounter) {
        this.usesCounter = usesCounter;
        requestedSum = usesCounter ? 1 + 4 : 0;
        this.fleet = fleet;
        this.machine = machine;
        this.writesBefore = writesBefore;
        name = machine + "-at-" + fleet.nowMillis();
        machine.kill();
        image = machine.backUp();
        seed = fleet.random().nextLong();
        wallMillis = machine.wallMillis();
        fleet.noteRevert(this);
        machine.replaceStoreWhenGivenUp();
        comeToSnapshot();
    }

    /** Writes that are made under different labels differ. */
    public void write(String label, int count) {
        editsOf(label, count).forEach(edit -> request(machine, List.of(edit)));
    }

    public void put(Key key, Field field) {
        request(machine, List.of(new Edit(Op.PUT, Merge.KEEP, key, List.of(field), List.of())));
    }

    /** Deletes the first record that was written under a label. It must then stay deleted. */
    public void deleteFirst(String label) {
        deleteFirst(label, machine);
    }

    public void deleteFirst(String label, Machine writer) {
        Key key = editsOf(label, 1).getFirst().key();
        deleted.add(key);
        request(writer, List.of(new Edit(Op.DELETE, Merge.KEEP, key, List.of(), List.of())));
    }

    public boolean usesCounter() {
        return usesCounter;
    }

    /** Adds to a counter that the other side of the revert adds to as well. Each amount is the next power of four. */
    public void increment() {
        long amount = 3 * requestedSum + 1;
        requestedSum += amount;
        request(machine, List.of(incrementBy(amount)), _ -> savedSum |= amount);
    }

    /** The sum that a replica shows, and then any that are in conflict with it. */
    public List<Long> sumsAt(Machine reader) {
        if (!(reader.process().store().shown().get(counterKey()) instanceof Merged record)) {
            return List.of(0L);
        }
        return Stream.concat(record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field))
                .map(field -> Long.parseLong(new String(Objects.requireNonNull(field.json()), UTF_8)))
                .map(sum -> sum - (1 + 4) * Math.max(0L, clocksBefore.size() - 1))
                .toList();
    }

    /** Whether a sum has each saved increment once, and nothing that was not sent. */
    public boolean isExact(long sum) {
        return (sum & savedSum) == savedSum && (sum & ~requestedSum) == 0;
    }

    /**
     * Whether one exact sum is shown. Only if a peer's log could not say where the two sides part may there be a conflict, and
     * the increment of 4 from before the snapshot may then count twice in the sum that is shown. The conflict may lack only
     * increments that were made after the revert.
     */
    public boolean isExactOrSaysWhy(List<Long> sums) {
        long shown = sums.getFirst();
        long lower = sums.getLast();
        return sums.size() == 1
                ? isExact(shown)
                : sums.size() == 2
                        && hasProbed
                        && (isExact(shown) || isExact(shown - 4))
                        && isExact(lower | (savedSum & ~savedBeforeRevert));
    }

    /** A process that another fault has ended will never answer. */
    public boolean areAllAnswered() {
        return awaited.stream().allMatch(SimulatedProcess::hasEnded);
    }

    /** The machine's own writes. A damaged replica parks its new ones, so its log need not have them all. */
    public WriteSet ownWrites() {
        return fleet.ledger().writtenBy(machine.toString(), machine.held()).plus(acknowledged);
    }

    /** Until then, going back would destroy the only copy of a write, or leave depots with different branches. */
    public boolean isAtEveryDepot() {
        WriteSet own = ownWrites();
        return fleet.machinesThatAre(Role.DEPOT).stream()
                .allMatch(depot -> depot.held().containsAll(own));
    }

    /** Goes back to the snapshot. */
    public void revert() {
        savedBeforeRevert = savedSum;
        fleet.network().eavesdrop((from, _, message) -> hasProbed |= from == machine && message instanceof ProbeWrites);
        machine.restore(image);
        setBackMillis = machine.wallMillis() - wallMillis;
        machine.jumpWallClock(-setBackMillis);
        comeToSnapshot();
    }

    /** Goes back to the snapshot with a signal, and runs {@code then} before the replica's loop can have seen that. */
    public void revertWithSignal(Runnable then) {
        revert();
        isSignalled = true;
        Runnable signal = () -> {
            machine.signalRevert();
            then.run();
        };
        if (areAllAnswered()) {
            signal.run();
        } else {
            once(this::areAllAnswered, signal);
        }
    }

    boolean isOf(Machine other) {
        return machine.equals(other);
    }

    public void correctWallClock() {
        machine.jumpWallClock(setBackMillis);
    }

    /** Runs the action once the goal has been reached, which is looked for a few times a second. */
    public void once(BooleanSupplier goal, Runnable action) {
        fleet.timeline().after(250, () -> (goal.getAsBoolean() ? action : (Runnable) () -> once(goal, action)).run());
    }

    /** Whether a replica shows the record of every write that was saved on either side of the revert, unless it was deleted. */
    public boolean isAllShownBy(Machine reader) {
        return saved.stream()
                .filter(reader.scope()::contains)
                .allMatch(key -> deleted.contains(key)
                        == (reader.process().store().shown().get(key) == null));
    }

    private void comeToSnapshot() {
        machine.startWithSeed(seed);
        Violation.unless(machine.isUp(), "%s did not start", machine);
        List<Edit> before = new ArrayList<>(editsOf("before", writesBefore));
        if (usesCounter) {
            before.addAll(List.of(incrementBy(1), incrementBy(4)));
        }
        if (!before.isEmpty()) {
            // The stamps of a second commit would depend on how long the disk took over the first.
            request(machine, before, first -> {
                savedSum |= usesCounter ? 1 + 4 : 0;
                clocksBefore.add(first.clock());
            });
        }
    }

    private void noteSaved(Key key, Tag tag) {
        saved.add(key);
        Key earlier = tagged.put(tag, key);
        Violation.unless(
                !isSignalled || earlier == null || earlier.equals(key), "%s was used again in spite of a signal", tag);
    }

    private List<Edit> editsOf(String label, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> new Edit(
                        Op.PUT,
                        number % 3 == 2 ? Merge.LATEST : Merge.KEEP,
                        new Key(Ledger.FORKED_COLLECTION, "%s-%s-%d".formatted(name, label, number)),
                        List.of(Field.of("n", Integer.toString(number))),
                        List.of()))
                .toList();
    }

    private Key counterKey() {
        return new Key(Ledger.FORKED_COLLECTION, name + "-counter");
    }

    private Edit incrementBy(long amount) {
        return new Edit(Op.PATCH, Merge.KEEP, counterKey(), List.of(Operators.increment("n", amount)), List.of());
    }

    private void request(Machine writer, List<Edit> edits) {
        request(writer, edits, _ -> {});
    }

    private void request(Machine writer, List<Edit> edits, Consumer<Tag> onSaved) {
        SimulatedProcess process = writer.process();
        awaited.add(process);
        writer.loop()
                .run(() -> writer.replica().write(edits, outcome -> {
                    awaited.remove(process);
                    if (outcome instanceof WriteOutcome.Saved(var tags)) {
                        acknowledged =
                                acknowledged.plus(WriteSet.of(tags.stream().mapToInt(fleet.ledger()::numberOf)));
                        for (int i = 0; i < edits.size(); i++) {
                            noteSaved(edits.get(i).key(), tags.get(i));
                        }
                        onSaved.accept(tags.getFirst());
                    }
                }));
    }
}
