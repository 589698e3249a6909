package tideline.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.Operators;
import tideline.record.update.PartName;
import tideline.record.update.SetElement;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.model.Role;
import tideline.sync.model.WriteOutcome;

/**
 * Changes counters and sets anywhere in a fleet. Each increment of a counter is another power of four, so each digit of the
 * sum says how often one increment has counted. The same update adds that digit's number to a set. Some records are
 * reset once, by a patch, a put or a delete.
 */
final class CounterTraffic {
    private static final int DIGITS = 30;
    private static final int LONGEST_GAP_MILLIS = 900;
    private static final int WATCH_MILLIS = 100;

    private static final class Request {
        final Edit edit;

        /** The number of its write, once that is confirmed. */
        int write = -1;

        String writer = "";
        boolean isBlind;
        boolean isRefused;

        /** Whether the replicas that admitted it still had all that it had not seen in their logs. */
        boolean hadHistory;

        Request(Edit edit) {
            this.edit = edit;
        }
    }

    private static final class Counted {
        final Key key;
        final List<Request> increments = new ArrayList<>();

        @Nullable
        Request reset;

        Counted(Key key) {
            this.key = key;
        }
    }

    private final Fleet fleet;
    private final RandomGenerator random;
    private final List<Counted> records = new ArrayList<>();
    private final List<Revert> reverts = new ArrayList<>();

    CounterTraffic(Fleet fleet) {
        this.fleet = fleet;
        this.random = fleet.random();
    }

    void runUntilStopOf(Nemesis nemesis) {
        nemesis.onEachBranch(revert -> {
            reverts.add(revert);
            IntStream.range(0, random.nextInt(4)).forEach(_ -> revert.increment());
        });
        nemesis.later(random.nextInt(LONGEST_GAP_MILLIS), () -> {
            Machine machine = fleet.anyMachine();
            for (int left = 1 + random.nextInt(2); left > 0 && machine.isUp(); left--) {
                send(nextRequest(), machine);
            }
            runUntilStopOf(nemesis);
        });
    }

    /** Once all replicas show the same records. */
    void requireExactSums() {
        fleet.machinesThatAre(Role.DEPOT).forEach(this::requireExactSumsAt);
    }

    private void requireExactSumsAt(Machine reader) {
        reverts.forEach(revert -> revert.requireExactSumAt(reader));
        for (Counted counted : records) {
            Merged record = reader.process().store().shown().get(counted.key);
            long sum = Long.parseLong(valueOf(record, "n", "0"));
            List<String> members = List.of(valueOf(record, "s", "[]").split("[\\[,\\]]", -1));
            Violation.unless(sum >>> (2 * counted.increments.size()) == 0, "%s has a sum that nobody made", record);
            for (int digit = 0; digit < counted.increments.size(); digit++) {
                Request increment = counted.increments.get(digit);
                long times = (sum >> (2 * digit)) & 3;
                int least = mustCount(increment, counted.reset, reader.shown()) ? 1 : 0;
                int most = increment.isRefused || isCancelled(increment, counted, reader.shown()) ? 0 : 1;
                Violation.unless(
                        least <= times && times <= most, "increment %d counts %d times in %s", digit, times, record);
                int added = members.contains(Integer.toString(digit)) ? 1 : 0;
                Violation.unless(least <= added && added <= most, "element %d is wrong in %s", digit, record);
            }
        }
    }

    /** Whether a write may be lost at all is judged as for any other write. */
    private boolean mustCount(Request increment, @Nullable Request reset, WriteSet surviving) {
        return increment.write >= 0
                && surviving.contains(increment.write)
                && (reset == null || reset.isRefused || (reset.write >= 0 && !mayReach(reset, increment)));
    }

    /** The ledger's past of a blind write leaves out its own clock, and that write's stamp may be raised when it is admitted. */
    private boolean mayReach(Request reset, Request increment) {
        Ledger ledger = fleet.ledger();
        Write resetting = ledger.write(reset.write);
        Write adding = ledger.write(increment.write);
        if (resetting.tag().clock() == adding.tag().clock()) {
            return resetting.tag().tick() > adding.tag().tick();
        }
        if (reset.isBlind && reset.writer.equals(increment.writer) && increment.write < reset.write) {
            // It also follows a clone's writes that it has only parked.
            return true;
        }
        boolean mayOutrank = reset.isBlind
                ? !ledger.pastOf(increment.write).contains(reset.write)
                : !adding.rank().isAbove(resetting.rank());
        // The ledger drops a write from every past once an operator has given it up, though it may yet turn up.
        return ledger.pastOf(reset.write).contains(increment.write)
                || ledger.givenUp().contains(increment.write)
                || (resetting.merge() == Merge.LATEST && mayOutrank);
    }

    private boolean isCancelled(Request increment, Counted counted, WriteSet surviving) {
        Request reset = counted.reset;
        return reset != null
                && reset.write >= 0
                && increment.write >= 0
                && !(reset.isBlind && !reset.hadHistory && hasGrownUnseen(increment, reset, counted))
                && surviving.contains(reset.write)
                && fleet.ledger().pastOf(reset.write).contains(increment.write);
    }

    /** Without the log, nothing says how far a blind write had seen a total that has since grown. */
    private boolean hasGrownUnseen(Request increment, Request reset, Counted counted) {
        Ledger ledger = fleet.ledger();
        long clock = ledger.write(increment.write).tag().clock();
        return counted.increments.stream()
                .filter(other -> other.writer.equals(increment.writer) && !other.isRefused)
                .anyMatch(other -> other.write < 0
                        || (ledger.write(other.write).tag().clock() == clock
                                && !ledger.pastOf(reset.write).contains(other.write)));
    }

    private Request nextRequest() {
        if (records.isEmpty() || records.getLast().increments.size() == DIGITS) {
            records.add(new Counted(new Key("stock", "S" + records.size())));
        }
        Counted counted = records.getLast();
        if (counted.reset == null && random.nextInt(DIGITS) == 0) {
            Op op = Op.values()[random.nextInt(Op.values().length)];
            List<Field> fields = op == Op.DELETE ? List.of() : List.of(Field.of("n", "0"), Field.of("s", "[]"));
            Merge merge = random.nextInt(3) == 0 ? Merge.LATEST : Merge.KEEP;
            counted.reset = new Request(new Edit(op, merge, counted.key, fields, List.of()));
            return counted.reset;
        }
        int digit = counted.increments.size();
        List<Field> changes = List.of(
                Operators.increment("n", 1L << (2 * digit)),
                Operators.add("s", SetElement.of(Integer.toString(digit))));
        counted.increments.add(new Request(new Edit(Op.PATCH, Merge.KEEP, counted.key, changes, List.of())));
        return counted.increments.getLast();
    }

    private void send(Request request, Machine machine) {
        request.writer = machine.toString();
        fleet.clients().write(machine, List.of(request.edit), outcome -> {
            request.isRefused = outcome instanceof WriteOutcome.DiskFull;
            if (outcome instanceof WriteOutcome.Saved(var tags)) {
                request.write = fleet.ledger().numberOf(tags.getFirst());
                request.isBlind = !machine.shown().contains(request.write)
                        || !machine.process().store().scope().held().contains(request.edit.key());
                fleet.tell(() -> machine + " saves " + fleet.ledger().write(request.write));
                if (request.isBlind && !PartName.isAmong(request.edit.fields())) {
                    awaitAdmission(request);
                }
            }
        });
    }

    private void awaitAdmission(Request reset) {
        Ledger ledger = fleet.ledger();
        List<Machine> holders = fleet.machines().stream()
                .filter(machine -> machine.heldWhole().contains(reset.write))
                .toList();
        if (holders.isEmpty()) {
            fleet.timeline().after(WATCH_MILLIS, () -> awaitAdmission(reset));
            return;
        }
        reset.hadHistory = ledger.givenUp().isEmpty()
                && holders.stream()
                        .allMatch(holder -> holder.isUp()
                                && ledger.pastOf(reset.write)
                                        .containsAll(ledger.claimedBy(holder.process()
                                                .log()
                                                .servable()
                                                .oldest())));
    }

    private static String valueOf(@Nullable Merged record, String name, String absent) {
        return Stream.ofNullable(record)
                .flatMap(each -> each.body().stream())
                .filter(field -> field.name().equals(name))
                .map(field -> new String(Objects.requireNonNull(field.json()), UTF_8))
                .findFirst()
                .orElse(absent);
    }
}
