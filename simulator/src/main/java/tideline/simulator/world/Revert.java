package tideline.simulator.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
import tideline.record.range.RangeSet;
import tideline.record.update.Operators;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.WriteOutcome;

/**
 * A virtual machine that is reverted together with its memory and its wall clock, and so uses tags twice.
 *
 * <p>Memory cannot be copied, but a replica is deterministic. So the snapshot is a disk, a seed, a wall time and some
 * writes, and reverting starts the replica from those again. The writes go to a collection that the {@link Ledger} does
 * not judge, and every one of them must reach every replica in the end.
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
    private final Set<Key> deleted = new HashSet<>();
    /** The process that has each request. One that has died will never answer. */
    private final List<SimulatedProcess> unanswered = new ArrayList<>();

    /** The values that the field of {@link #writeSharedField} must show, with their clocks. */
    private final Map<Field, Long> rivals = new LinkedHashMap<>();

    private long setBackMillis;
    private long requested;
    private long confirmed;

    /** Restarts the replica, has it make so many writes, and takes the snapshot before any of them has left it. */
    public Revert(Fleet fleet, Machine machine, int writesBefore) {
        this.fleet = fleet;
        this.machine = machine;
        this.writesBefore = writesBefore;
        name = machine + "-at-" + fleet.nowMillis();
        machine.kill();
        image = machine.backUp();
        seed = fleet.random().nextLong();
        wallMillis = machine.wallMillis();
        fleet.noteRevert(this);
        fleet.listen((reporter, event) -> {
            if (reporter.equals(machine) && event instanceof ReplicaEvent.StoreGivenUp) {
                fleet.timeline().after(0, this::replaceStore);
            }
        });
        comeToSnapshot();
    }

    /** Writes that are made under different labels differ. */
    public void write(String label, int count) {
        editsOf(label, count).forEach(edit -> request(machine, List.of(edit)));
    }

    /** Sets a field that the other side of the revert sets too. Neither has seen the other, so both values must stay. */
    public void writeSharedField(String label) {
        Field value = Field.of("side", '"' + label + '"');
        request(machine, List.of(new Edit(Op.PATCH, Merge.KEEP, sharedKey(), List.of(value), List.of())), tags -> {
            // Under another clock, it may have waited for its disk until the earlier value had come back.
            rivals.values().removeIf(clock -> clock != tags.getFirst().clock());
            rivals.put(value, tags.getFirst().clock());
        });
    }

    /** Adds to a counter that the other side of the revert adds to as well. */
    public void increment() {
        long amount = 3 * requested + 1;
        Edit edit = new Edit(Op.PATCH, Merge.KEEP, counterKey(), List.of(Operators.increment("n", amount)), List.of());
        requested += amount;
        request(machine, List.of(edit), _ -> confirmed += amount);
    }

    /** Each amount is another power of four, so that one which counts twice shows. */
    public void requireExactSumAt(Machine reader) {
        long sum = reader.process().store().shown().get(counterKey()) instanceof Merged record
                        && !record.body().isEmpty()
                ? Long.parseLong(new String(
                        Objects.requireNonNull(record.body().getFirst().json()), UTF_8))
                : 0;
        Violation.unless(
                (sum & confirmed) == confirmed && (sum & ~requested) == 0,
                "%s has the sum %x, and not %x",
                counterKey(),
                sum,
                confirmed);
    }

    private Key counterKey() {
        return new Key(Ledger.FORKED_COLLECTION, name + "-counter");
    }

    public Key sharedKey() {
        return new Key(Ledger.FORKED_COLLECTION, name + "-shared");
    }

    /** Deletes, on any replica, the first record that was written under a label. It must then stay deleted. */
    public void deleteFirst(String label, Machine deleter) {
        Key key = editsOf(label, 1).getFirst().key();
        deleted.add(key);
        request(deleter, List.of(new Edit(Op.DELETE, Merge.KEEP, key, List.of(), List.of())));
    }

    public boolean areAllAnswered() {
        return Stream.concat(Stream.of(machine), fleet.machines().stream())
                .noneMatch(each -> each.isUp() && unanswered.contains(each.process()));
    }

    /** Goes back to the snapshot. */
    public void revert() {
        machine.revertTo(image);
        setBackMillis = machine.wallMillis() - wallMillis;
        machine.jumpWallClock(-setBackMillis);
        comeToSnapshot();
    }

    public void correctWallClock() {
        machine.jumpWallClock(setBackMillis);
    }

    /** Runs the action once the goal has been reached, which is looked for a few times a second. */
    public void once(BooleanSupplier goal, Runnable action) {
        fleet.timeline().after(250, () -> (goal.getAsBoolean() ? action : (Runnable) () -> once(goal, action)).run());
    }

    /** Whether a replica shows the record of every write that was saved on either side of the revert, and none that was deleted. */
    public boolean isAllShownBy(Machine reader) {
        RangeSet scope = reader.process().store().scope().held();
        return (!scope.contains(sharedKey()) || showsRivals(reader))
                && saved.stream()
                        .filter(scope::contains)
                        .allMatch(key -> deleted.contains(key)
                                == (reader.process().store().shown().get(key) == null));
    }

    private boolean showsRivals(Machine reader) {
        List<Field> shown = new ArrayList<>();
        if (reader.process().store().shown().get(sharedKey()) instanceof Merged record) {
            shown.addAll(record.body());
            record.conflicts().forEach(conflict -> shown.add(conflict.field()));
        }
        return shown.containsAll(rivals.keySet());
    }

    private void comeToSnapshot() {
        machine.startWithSeed(seed);
        Violation.unless(machine.isUp(), "%s did not start", machine);
        if (writesBefore > 0) {
            // The stamps of a second commit would depend on how long the disk took over the first.
            request(machine, editsOf("before", writesBefore));
        }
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

    public void request(Machine writer, List<Edit> edits) {
        request(writer, edits, _ -> {});
    }

    private void request(Machine writer, List<Edit> edits, Consumer<List<Tag>> whenSaved) {
        SimulatedProcess process = writer.process();
        unanswered.add(process);
        writer.loop()
                .run(() -> writer.replica().write(edits, outcome -> {
                    unanswered.remove(process);
                    if (outcome instanceof WriteOutcome.Saved answer) {
                        whenSaved.accept(answer.tags());
                        edits.forEach(edit -> saved.add(edit.key()));
                    }
                }));
    }

    /** As a server does. */
    private void replaceStore() {
        machine.loseStore();
        machine.start();
    }
}
