package tideline.simulator.run;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Operator;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;

/** What every random run does with its fleet: writes while faults strike, heals, and requires the promises. */
final class FaultsUnderLoad {
    private final Fleet fleet;
    private final RandomGenerator random;

    FaultsUnderLoad(Fleet fleet) {
        this.fleet = fleet;
        this.random = fleet.random();
    }

    /** @throws Violation if a check fails */
    void run(Nemesis nemesis) {
        watchForRot();
        var counters = new CounterTraffic(fleet);
        if (fleet.usesCounters()) {
            counters.runUntilStopOf(nemesis);
        }
        load(fleet.nowMillis() + random.nextInt(20_000, 90_000), () -> false);
        nemesis.stop();
        fleet.tell(() -> "healing");
        fleet.endFaults();
        fleet.runUntil(() -> !nemesis.isReverting());
        // Where no disk has lost anything, only a cloned depot may need an operator.
        var operator = new Operator(fleet);
        BooleanSupplier help = nemesis.mayDestroyData() ? operator::stepInIfNeeded : operator::startAgainBesideACopy;
        if (nemesis.mayDestroyData()) {
            operator.replaceStrandedTrains();
        }
        // Promise 4 speaks of writes that stop, and then no new write can shake a stuck stream loose.
        String lagging = random.nextInt(3) == 0 ? null : recoverUnderLoad(help);
        fleet.endFaults();
        fleet.convergence().require(help, operator::finishCommands);
        fleet.convergence().requireOnlyDestroyedWritesLost();
        // Damage leaves the outbox, so a loss that it causes is never silent.
        if (!nemesis.hasReplacedDisks() && !operator.hasSteppedIn()) {
            fleet.convergence().requireNothingLost();
        }
        counters.requireExactSums();
        fleet.convergence().requireRest();
        // Last, so that a run which was only slow has still been held to every promise.
        Violation.unless(
                lagging == null,
                "no recovery within a minute under load, though it converged afterwards:%n%s",
                lagging);
        fleet.ledger().countForks(fleet.milestones());
    }

    /** No fault here damages a record, or a file that is in use, so every alarm is a false one. */
    private void watchForRot() {
        fleet.listen((machine, event) -> Violation.unless(
                !(event instanceof ReplicaEvent.Diverged
                        || event instanceof ReplicaEvent.LogDamaged
                        || event instanceof ReplicaEvent.LineageDamaged
                        || (event instanceof ReplicaEvent.OptionalWorkFailed failed
                                && !(failed.cause() instanceof UncheckedIOException))),
                "a false alarm from %s: %s",
                machine,
                event));
        fleet.listen((machine, event) -> Violation.unless(
                !(event instanceof ReplicaEvent.ForkFound && machine.isScoped()) || fleet.mayHaveForked(machine),
                "%s takes its writes for a fork",
                machine));
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.RangeDigest digest
                    && !digest.changed().isEmpty()) {
                fleet.milestones().count(Milestone.COMPARED_AMID_WRITES);
            }
        });
    }

    /**
     * A real fleet's writes never stop, so recovery must not need them to, unless they are more than it can carry.
     *
     * @return the fleet as it then was, if it did not recover
     */
    private @Nullable String recoverUnderLoad(BooleanSupplier help) {
        LogOverflowWatch overflows = new LogOverflowWatch(fleet);
        boolean[] wasHelped = {true};
        while (wasHelped[0]) {
            wasHelped[0] = false;
            load(
                    fleet.nowMillis() + 60_000,
                    () -> fleet.convergence().allSayCurrent() || (wasHelped[0] = help.getAsBoolean()));
        }
        return overflows.explainAllLag() ? null : fleet.toString();
    }

    private void load(long untilMillis, BooleanSupplier enough) {
        int longestGapMillis = oneOf(300, 1_000, 4_000);
        while (fleet.nowMillis() < untilMillis && !enough.getAsBoolean()) {
            fleet.clients().write(fleet.anyMachine(), random.nextInt(300) == 0 ? 120 : oneOf(1, 1, 1, 2, 6));
            fleet.runFor(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 5 : longestGapMillis)));
        }
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
