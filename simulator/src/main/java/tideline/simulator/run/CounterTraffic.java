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
import tideline.record.update.SetElement;
import tideline.simulator.audit.RandomIndexQueries;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ProtocolVersions;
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
    private static final int LONGEST_UPGRADE_GAP_MILLIS = 3_000;

    private static final class Request {
        final Edit edit;

        /** The number of its write, once that is confirmed. */
        int write = -1;

        String writer = "";
        boolean isBlind;
        boolean isRefused;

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

    /** As the server's gate decides. */
    static boolean isAllowedAt(Machine machine, Fleet fleet) {
        return fleet.usesCounters() && machine.isUp() && machine.status().featureLevel() >= FeatureLevel.COUNTERS;
    }

    void runUntilStopOf(Nemesis nemesis) {
        nemesis.onEachBranch(revert -> {
            reverts.add(revert);
            IntStream.range(0, revert.usesCounter() ? random.nextInt(5) : 0).forEach(_ -> revert.increment());
        });
        upgradeOneByOne(List.copyOf(fleet.machines()));
        sendNow(nemesis);
    }

    /** A machine that is being reverted is out of the fleet's list, and must wait. */
    private void upgradeOneByOne(List<Machine> known) {
        List<Machine> old = Stream.concat(known.stream(), fleet.machines().stream())
                .distinct()
                .filter(machine -> machine.settings().linkVersion() < ProtocolVersions.APPLICATIONS)
                .toList();
        if (!old.isEmpty()) {
            fleet.timeline().after(random.nextInt(LONGEST_UPGRADE_GAP_MILLIS), () -> {
                Machine next = old.get(random.nextInt(old.size()));
                if (next.isUp() && fleet.machines().contains(next)) {
                    fleet.tell(() -> next + " is upgraded");
                    next.restartSpeaking(ProtocolVersions.NEWEST);
                }
                upgradeOneByOne(old);
            });
        }
    }

    private void sendNow(Nemesis nemesis) {
        nemesis.later(random.nextInt(LONGEST_GAP_MILLIS), () -> {
            Machine machine = fleet.anyMachine();
            for (int left = 1 + random.nextInt(2); left > 0 && isAllowedAt(machine, fleet); left--) {
                if (machine.scope().isAll()) {
                    send(nextRequest(), machine);
                }
                Edit contended = anyContendedUpdate();
                if (machine.scope().contains(contended.key())) {
                    fleet.clients().write(machine, List.of(contended));
                }
            }
            sendNow(nemesis);
        });
    }

    /** Once all replicas show the same records. */
    void requireExactSums() {
        fleet.machinesThatAre(Role.DEPOT).forEach(this::requireExactSumsAt);
    }

    private void requireExactSumsAt(Machine reader) {
        for (Revert revert : reverts) {
            List<Long> sums = revert.sumsAt(reader);
            Violation.unless(revert.isExactOrSaysWhy(sums), "a forked counter has the sums %s", sums);
        }
        for (Counted counted : records) {
            Merged record = reader.process().store().shown().get(counted.key);
            long sum = Long.parseLong(valueOf(record, "n", "0"));
            long lowestSum = lowestSumOf(record, sum, counted);
            List<String> members = List.of(valueOf(record, "s", "[]").split("[\\[,\\]]", -1));
            Violation.unless(sum >>> (2 * counted.increments.size()) == 0, "%s has a sum that nobody made", record);
            for (int digit = 0; digit < counted.increments.size(); digit++) {
                Request increment = counted.increments.get(digit);
                long times = (sum >> (2 * digit)) & 3;
                int least = mustCount(increment, counted.reset, reader.shown()) ? 1 : 0;
                int most = increment.isRefused || isCancelled(increment, counted, reader.shown()) ? 0 : 1;
                long leastTimes = (lowestSum >> (2 * digit)) & 3;
                Violation.unless(
                        least <= times && times <= 1 && leastTimes <= most,
                        "increment %d counts %d times in %s",
                        digit,
                        times,
                        record);
                int added = members.contains(Integer.toString(digit)) ? 1 : 0;
                Violation.unless(least <= added && added <= most, "element %d is wrong in %s", digit, record);
            }
        }
    }

    /** Only a blind reset may leave a doubt, and the conflict then has the sum without all that it may have cancelled. */
    private static long lowestSumOf(@Nullable Merged record, long sum, Counted counted) {
        List<Long> others = Stream.ofNullable(record)
                .flatMap(each -> each.conflicts().stream())
                .filter(conflict -> conflict.field().name().equals("n"))
                .map(conflict -> Long.parseLong(
                        new String(Objects.requireNonNull(conflict.field().json()), UTF_8)))
                // A reset that was copied may be in conflict with itself.
                .filter(other -> other != 0)
                .toList();
        Violation.unless(
                others.isEmpty() || (counted.reset != null && (counted.reset.isBlind || counted.reset.write < 0)),
                "%s is in doubt without a blind reset",
                record);
        return others.stream().reduce(sum, Math::min);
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
                : adding.stamp() <= resetting.stamp();
        // The ledger drops a write from every past once an operator has given it up, though it may yet turn up.
        return ledger.readBy(reset.write).contains(increment.write)
                || ledger.givenUp().contains(increment.write)
                || (resetting.merge() == Merge.LATEST && mayOutrank);
    }

    private boolean isCancelled(Request increment, Counted counted, WriteSet surviving) {
        Request reset = counted.reset;
        return reset != null
                && reset.write >= 0
                && increment.write >= 0
                && surviving.contains(reset.write)
                && fleet.ledger().readBy(reset.write).contains(increment.write);
    }

    /** It meets the other clients' values of every type, and their indexes. Only the usual audits judge the outcome. */
    private Edit anyContendedUpdate() {
        String field = RandomIndexQueries.CODE_FIELDS.get(random.nextInt(RandomIndexQueries.CODE_FIELDS.size()));
        SetElement element = SetElement.of(Integer.toString(random.nextInt(4)));
        Field change = switch (random.nextInt(4)) {
            case 0 -> Operators.add(field, element);
            case 1 -> Operators.pull(field, element);
            default -> Operators.increment(field, random.nextInt(-1, 3));
        };
        return new Edit(Op.PATCH, Merge.KEEP, new Key("defects", "D" + random.nextInt(4)), List.of(change), List.of());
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
                request.isBlind = !machine.shown().contains(request.write);
                fleet.tell(() -> machine + " saves " + fleet.ledger().write(request.write));
            }
        });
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
