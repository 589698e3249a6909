package tideline.simulator.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.PartName;
import tideline.record.update.WrongTypeException;
import tideline.simulator.audit.RandomIndexQueries;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.BlindOutsideScopeException;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.WriteOutcome;

/** Makes edits of every kind to a few contended records, and checks each answer. No two strings are the same. */
public final class Clients {

    /** Catch-ups and installs must not hold up a local write. Only a pause, or a slow disk, may. */
    private static final long PROMPT_MILLIS = 1_000;

    private static final int RECORDS_LINGERING = 12;
    private static final int FIRST_DEFINITIONS = 3;
    private static final int EDITS_TO_A_DEFINITION = 150;

    private final Fleet fleet;
    private final Ledger ledger;
    private final RandomGenerator random;
    private final FileClients files;
    private final Set<Field> refused = new HashSet<>();
    private final List<SimulatedProcess> awaited = new ArrayList<>();
    private List<String> fieldNames = List.of("a", "b", "c");
    private boolean usesIndexes;
    private int editsToADelete = 10;
    private int records = 12;
    private int longestValue = 20;
    private int editsToANewRecord = Integer.MAX_VALUE;
    private int editsMade;
    private int definitions;
    private long values;
    private WriteSet saved = WriteSet.EMPTY;

    Clients(Fleet fleet) {
        this.fleet = fleet;
        this.ledger = fleet.ledger();
        this.random = fleet.random();
        this.files = new FileClients(fleet);
    }

    public FileClients files() {
        return files;
    }

    public void use(int records, int longestValue) {
        this.records = records;
        this.longestValue = longestValue;
    }

    public void shapeEdits(int fields, int editsToADelete) {
        this.editsToADelete = editsToADelete;
        fieldNames = IntStream.range(0, fields)
                .mapToObj(i -> Character.toString('a' + i))
                .toList();
    }

    /** From now on records come and go, as in a queue, so that no later write covers up what went wrong with one. */
    public void moveOn(int editsToANewRecord) {
        this.editsToANewRecord = editsToANewRecord;
    }

    /** From now on edits have some values that repeat, and now and then one defines or drops an index. */
    public void useIndexes() {
        usesIndexes = true;
    }

    /** Sends one batch of random edits, unless the replica is down. */
    public void write(Machine machine, int edits) {
        if (machine.isUp()) {
            write(
                    machine,
                    Stream.generate(() -> allowedAt(machine, anyEdit(machine)))
                            .limit(edits)
                            .toList());
        }
    }

    public void write(Machine machine, List<Edit> edits) {
        write(machine, edits, _ -> {});
    }

    /** @param then is given the answer, once that has been checked */
    public void write(Machine machine, List<Edit> edits, Consumer<WriteOutcome> then) {
        SimulatedProcess process = machine.process();
        long sentAtMillis = fleet.nowMillis();
        boolean wasRestoring = machine.state() == ReplicaState.RESTORING;
        awaited.add(process);
        process.loop()
                .run(() -> process.replica().write(edits, outcome -> {
                    awaited.remove(process);
                    long waitedMillis = fleet.nowMillis() - sentAtMillis;
                    Violation.unless(
                            waitedMillis < PROMPT_MILLIS || process.loop().wasHeldUpSince(sentAtMillis),
                            "a write waited %d ms",
                            waitedMillis);
                    switch (outcome) {
                        case WriteOutcome.Saved(List<Tag> tags) -> onSaved(machine, edits, tags);
                        case WriteOutcome.DiskFull() -> onRefused(machine, edits, sentAtMillis);
                        case WriteOutcome.PreconditionFailed _ -> throw new IllegalStateException("none was given");
                        case WriteOutcome.Failed(WrongTypeException wrong) ->
                            Violation.unless(
                                    wrong.key().collection().equals("defects"), "%s has the wrong type", wrong.key());
                        case WriteOutcome.Failed(BlindOutsideScopeException _) -> {
                            fleet.milestones().count(Milestone.REFUSED_OUTSIDE_SCOPE);
                            boolean isRestoring = machine.state() == ReplicaState.RESTORING;
                            List<Edit> allowed = allowedWhileBlind(machine, edits, wasRestoring || isRestoring);
                            awaited.add(process);
                            process.loop().schedule(0, () -> {
                                awaited.remove(process);
                                write(machine, allowed, then);
                            });
                            return;
                        }
                        case WriteOutcome.Failed(var cause) -> throw cause;
                    }
                    then.accept(outcome);
                }));
    }

    /** Every write that was ever acknowledged. */
    public WriteSet saved() {
        return saved;
    }

    public boolean allAnswered() {
        return awaited.stream().allMatch(SimulatedProcess::hasEnded);
    }

    void requireNoneRefused(WriteSet held) {
        held.numbers()
                .mapToObj(ledger::write)
                .forEach(write -> Violation.unless(
                        write.fields().stream().noneMatch(refused::contains), "%s was refused, yet saved", write));
    }

    private void onSaved(Machine machine, List<Edit> edits, List<Tag> tags) {
        Violation.unless(tags.size() == edits.size(), "%d edits got %d tags", edits.size(), tags.size());
        for (int i = 0; i < tags.size(); i++) {
            Write write = ledger.write(ledger.numberOf(tags.get(i)));
            Edit edit = edits.get(i);
            Violation.unless(
                    write.key().equals(edit.key())
                            && plainFieldsOf(write.fields()).equals(plainFieldsOf(edit.fields())),
                    "%s got the tag of %s",
                    edit,
                    write);
        }
        WriteSet written = WriteSet.of(tags.stream().mapToInt(ledger::numberOf));
        if (machine.process().isBlind(written)) {
            Violation.unless(machine.state() == ReplicaState.RESTORING, "a write was made blind by a sound replica");
            Violation.unless(
                    written.numbers()
                            .mapToObj(ledger::write)
                            .allMatch(write -> write.merge() == Merge.LATEST
                                    || machine.scope().contains(write.key())),
                    "a blind write outside the scope will replace values that were never seen");
            fleet.milestones().count(Milestone.BLIND_WRITE);
        } else {
            ledger.requireWithin(written, machine.held(), "a write was acknowledged before it was durable");
            ledger.requireWithin(written, machine.shown(), "a write was acknowledged before it was readable");
        }
        saved = saved.plus(written);
        machine.process().noteSaved(written);
        if (random.nextInt(4) == 0) {
            waitFor(machine, tags.getLast(), written);
        }
    }

    private void waitFor(Machine origin, Tag last, WriteSet written) {
        origin.replica()
                .whenOnPeer(
                        last, () -> ledger.requireWithin(written, ledger.onSecondDisk(), "no peer has these writes"));
        Machine reader = fleet.anyMachine();
        if (reader.isUp()) {
            SimulatedProcess process = reader.process();
            Runnable read = () -> ledger.requireWithin(written, reader.shown(), "wait_for ended early");
            process.loop().schedule(0, () -> process.replica().whenReadable(last, read));
        }
    }

    private void onRefused(Machine machine, List<Edit> edits, long sentAtMillis) {
        Violation.unless(machine.diskWasLimitedSince(sentAtMillis), "a write was refused, though the disk had room");
        edits.forEach(edit -> edit.fields().stream().filter(Clients::isUnique).forEach(refused::add));
        fleet.milestones().count(Milestone.WRITE_REFUSED);
    }

    /** A replica makes its own parts for counters and sets, which are judged by what they add up to. */
    private static List<Field> plainFieldsOf(List<Field> fields) {
        return fields.stream()
                .filter(field -> PartName.parse(field.name()) == null)
                .toList();
    }

    private static boolean isUnique(Field field) {
        return field.json() instanceof byte[] json && json[0] == '"';
    }

    /** The API refuses a {@code keep} edit outside the scope if it would need the record, and the client then asks for {@code latest}. */
    public static Edit allowedAt(Machine machine, Edit edit) {
        boolean isRefused = !machine.scope().contains(edit.key())
                && (edit.op() == Op.DELETE || edit.fields().stream().anyMatch(field -> field.json() == null));
        return isRefused ? asLatest(edit) : edit;
    }

    private static Edit asLatest(Edit edit) {
        return new Edit(edit.op(), Merge.LATEST, edit.key(), edit.fields(), List.of());
    }

    /** Only a train that writes blind may refuse a {@code keep} edit outside its scope. */
    private static List<Edit> allowedWhileBlind(Machine machine, List<Edit> refused, boolean wasRestoring) {
        List<Edit> edits = refused.stream()
                .map(edit ->
                        edit.merge() == Merge.KEEP && !machine.scope().contains(edit.key()) ? asLatest(edit) : edit)
                .toList();
        Violation.unless(wasRestoring && !edits.equals(refused), "%s were refused for no cause", refused);
        return edits;
    }

    private Edit anyEdit(Machine machine) {
        if (usesIndexes && (definitions < FIRST_DEFINITIONS || random.nextInt(EDITS_TO_A_DEFINITION) == 0)) {
            definitions++;
            return new RandomIndexQueries(random).anyDefinition();
        }
        if (editsToANewRecord < Integer.MAX_VALUE && random.nextInt(editsToANewRecord) == 0) {
            Key old = new Key(
                    "defects", "D" + Math.max(0, editsMade / editsToANewRecord - random.nextInt(RECORDS_LINGERING)));
            return new Edit(Op.DELETE, Merge.KEEP, old, List.of(), List.of());
        }
        // A draw within a draw, so that the first records are hot.
        Key key = new Key(
                "defects", "D" + (editsMade++ / editsToANewRecord + random.nextInt(1 + random.nextInt(records))));
        Op op = random.nextInt(editsToADelete) == 0 ? Op.DELETE : random.nextInt(4) == 0 ? Op.PUT : Op.PATCH;
        Merge merge = random.nextInt(4) == 0 ? Merge.LATEST : Merge.KEEP;
        List<Field> fields = Stream.concat(
                        fieldNames.stream(), usesIndexes ? RandomIndexQueries.CODE_FIELDS.stream() : Stream.empty())
                .filter(_ -> op != Op.DELETE && random.nextBoolean())
                .map(name -> op == Op.PATCH && random.nextInt(8) == 0
                        ? Field.tombstone(name)
                        : Field.of(
                                name,
                                RandomIndexQueries.CODE_FIELDS.contains(name)
                                        ? new RandomIndexQueries(random).anyCode()
                                        : value()))
                .toList();
        Merged shown = machine.process().store().shown().get(key);
        List<Tag> resolves = shown != null && random.nextInt(4) == 0
                ? shown.conflicts().stream().map(Merged.Conflict::tag).toList()
                : List.of();
        return new Edit(op, merge, key, fields, resolves);
    }

    private String value() {
        StringBuilder text = new StringBuilder("\"").append(values++);
        for (int i = random.nextInt(longestValue); i > 0; i--) {
            text.append((char) random.nextInt('a', 'z' + 1));
        }
        return text.append('"').toString();
    }
}
