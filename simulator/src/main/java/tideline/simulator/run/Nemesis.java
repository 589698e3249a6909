package tideline.simulator.run;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.range.Scope;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Revert;
import tideline.simulator.world.SharedLink;
import tideline.simulator.world.Socket;
import tideline.simulator.world.StolenTrain;
import tideline.simulator.world.VirtualNetwork;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;

/** Breaks things at random. Faults overlap freely, and each ends by itself or when the nemesis stops. */
final class Nemesis {
    private static final int MOST_CLONES = 1;

    private final Fleet fleet;
    private final RandomGenerator random;
    private final List<Fault> faults;
    private final @Nullable WiderFault wider;
    private int clones;
    private int thieves;

    /** It is out of the fleet's list meanwhile, though a fault that lay in wait may still strike it. */
    private @Nullable Machine reverting;

    private Consumer<Revert> branchListener = _ -> {};

    /** It has faults of its own, so it is never reverted. */
    private @Nullable Machine crashing;

    private boolean hasReplacedDisks;
    private boolean stopped;

    Nemesis(Fleet fleet, List<Fault> faults, @Nullable WiderFault wider) {
        this.wider = wider;
        this.fleet = fleet;
        this.random = fleet.random();
        this.faults = faults;
    }

    /** Strikes again and again, until {@link #stop}. */
    void strikeAtRandom(int meanGapMillis) {
        later(random.nextInt(2 * meanGapMillis), () -> {
            Machine victim = fleet.anyMachine();
            victim.rotRangeIndex();
            strike(victim, fleet.anyMachine());
            strikeAtRandom(meanGapMillis);
        });
    }

    /** Also strikes just after the messages on which a catch-up turns, since blind timing seldom hits those moments. */
    void lieInWait() {
        fleet.network().eavesdrop((from, to, message) -> {
            int odds = switch (message) {
                case Message.Offer _, Message.SnapshotSent _, Message.Estimate _, Message.PlanChosen _ -> 4;
                case Message.Chunk _, Message.Ancestry _ -> 15;
                case Message.VerdictReply _, Message.CommonHeads _ -> 60;
                case Message.TreePlace _ -> 300;
                default -> 0;
            };
            if (odds > 0 && random.nextInt(odds) == 0) {
                boolean atSender = random.nextBoolean();
                later(random.nextInt(20), () -> strike(atSender ? from : to, atSender ? to : from));
            }
        });
    }

    /** Also cuts snapshots at any chunk, for long enough that the next may be of another kind or from another source. */
    void cutSnapshots(Predicate<Message.Chunk> isCut, int shortestMillis, int longestMillis) {
        fleet.network().eavesdrop((from, to, message) -> {
            if (message instanceof Message.Chunk chunk && isCut.test(chunk)) {
                later(0, () -> {
                    fleet.tell(() -> "a snapshot is cut on its way to " + to);
                    List.copyOf(to.sockets()).forEach(Socket::reset);
                    later(
                            random.nextInt(shortestMillis, longestMillis),
                            fleet.network().isolate(to));
                    // Or the same snapshot would usually be resumed.
                    if (random.nextInt(4) > 0) {
                        from.kill();
                        from.start();
                    }
                });
            }
        });
    }

    /** Also takes a replica out of reach again and again, as a timetable would. */
    void keepSendingAway(Machine train, int longestMillis) {
        later(
                random.nextInt(longestMillis),
                () -> sendAway(train, random.nextInt(longestMillis), () -> keepSendingAway(train, longestMillis)));
    }

    /** Likewise, but only once it has caught up, so that what it lacks at each return is of a known age. */
    void keepSendingAwayWhenCurrent(Machine train, int shortestMillis, int longestMillis) {
        Runnable again = () -> keepSendingAwayWhenCurrent(train, shortestMillis, longestMillis);
        later(random.nextInt(1_000, 3_000), () -> {
            if (train.isUp() && train.state() == ReplicaState.CURRENT) {
                sendAway(train, random.nextInt(shortestMillis, longestMillis), again);
            } else {
                again.run();
            }
        });
    }

    /** Also damages a train's log again and again, just after it has made writes that it could not send. */
    void keepDamagingUnsent(Machine train) {
        later(random.nextInt(3_000, 15_000), () -> {
            Runnable back = fleet.network().isolate(train);
            fleet.clients().write(train, 1 + random.nextInt(6));
            later(random.nextInt(1_000), () -> {
                damage(train, train::damageLog).run();
                back.run();
                keepDamagingUnsent(train);
            });
        });
    }

    /** Also keeps two replicas apart for most of the time. */
    void keepSeparating(Machine one, Machine another) {
        later(random.nextInt(1_000, 8_000), () -> {
            Runnable rejoin = fleet.network().separate(one, another);
            later(random.nextInt(40_000), () -> {
                rejoin.run();
                keepSeparating(one, another);
            });
        });
    }

    /** Also revokes scrapped trains. No replica has cause to write anything again, and the ledger knows of no such copy. */
    void keepRevoking(int longestGapMillis) {
        later(random.nextInt(longestGapMillis), () -> {
            fleet.tell(() -> "a certificate is revoked");
            fleet.revokeWithNewDigest("scrapped at " + fleet.nowMillis());
            keepRevoking(longestGapMillis);
        });
    }

    /** Also has a train write where only its neighbours hear it, crash, and stay off until the logs have moved on. */
    void keepCrashingAwayFromDepots(Machine train) {
        crashing = train;
        later(random.nextInt(15_000), () -> {
            Runnable back = fleet.cutOffFromDepots(List.of(train));
            train.sockets().stream()
                    .filter(socket -> socket.remote().settings().role() == Role.DEPOT)
                    .toList()
                    .forEach(Socket::reset);
            int upMillis = random.nextInt(500, 8_000);
            for (int write = 0; write < 4; write++) {
                later(random.nextInt(upMillis), () -> fleet.clients().write(train, 1));
            }
            later(upMillis, () -> {
                train.cutPower();
                back.run();
                later(random.nextInt(60_000), () -> {
                    train.start();
                    keepCrashingAwayFromDepots(train);
                });
            });
        });
    }

    /** Also restarts scoped trains with other ranges. */
    void keepChangingScopes(Supplier<Scope> scopes, int longestGapMillis) {
        later(random.nextInt(longestGapMillis), () -> {
            Machine train = fleet.anyMachine();
            if (train.isScoped()) {
                Scope scope = scopes.get();
                fleet.tell(() -> train + " restarts with the scope " + scope);
                train.restartWith(scope);
            }
            keepChangingScopes(scopes, longestGapMillis);
        });
    }

    boolean hasReplacedDisks() {
        return hasReplacedDisks;
    }

    boolean mayDestroyData() {
        return faults.stream().anyMatch(Fault::destroysData);
    }

    /** For each side of a revert, once the machine has been given its other writes there. */
    void onEachBranch(Consumer<Revert> listener) {
        branchListener = listener;
    }

    /** A revert that has begun is seen through, even after {@link #stop}. */
    boolean isReverting() {
        return reverting != null;
    }

    void stop() {
        stopped = true;
        if (reverting != null) {
            reverting.repair();
        }
    }

    private void sendAway(Machine train, int millis, Runnable onReturn) {
        Runnable back = fleet.network().isolate(train);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        later(millis, () -> {
            back.run();
            onReturn.run();
        });
    }

    private void strike(Machine victim, Machine other) {
        Fault fault = pick(faults);
        int millis = anyLengthMillis();
        fleet.tell(() -> "%s %s (and %s, for %d ms)".formatted(fault, victim, other, millis));
        VirtualNetwork network = fleet.network();
        Runnable undo = switch (fault) {
            case RESET_CONNECTION -> resetConnection(victim);
            case BLOCK_ONE_WAY -> network.block(victim, other);
            case SEPARATE_PAIR -> network.separate(victim, other);
            case TUNNEL -> network.isolate(victim);
            case STORM -> isolateTrains();
            case LOSE_DEPOTS -> fleet.cutOffFromDepots(List.of(pick(fleet.machinesThatAre(Role.TRAIN))));
            case CUT_YARD_LINK -> fleet.cutOffFromDepots(fleet.machinesThatAre(Role.TRAIN));
            case SLOW_ROUTE -> slowRoute(victim, other);
            case LOSSY_ROUTE -> lossyRoute(victim, peerOf(victim, other));
            case SHARED_LINK -> sharedLink(random.nextBoolean() ? List.of(victim) : List.of(victim, other), millis);
            case FLAPPING_ROUTE -> flappingRoute(victim, peerOf(victim, other), 500, NetworkRoute::slow);
            case PAUSE -> pause(victim);
            case STARVE_LOOP -> starveLoop(pick(fleet.machinesThatAre(Role.DEPOT)));
            case SLOW_DISK -> slowDisk(pick(fleet.machinesThatAre(Role.DEPOT)));
            case SLOW_LANE -> slowLane(victim);
            case KILL -> restartAfter(victim, victim::kill);
            case CUT_POWER -> restartAfter(victim, victim::cutPower);
            case CUT_POWER_MID_WRITE -> restartAfter(victim, () -> victim.cutPowerAfter(random.nextInt(30)));
            case FAIL_SYNC -> restartAfter(victim, victim::failNextSync);
            case FILL_DISK -> fillDisk(victim);
            case WIPE_DISK -> restartAfter(victim, () -> replaceDisk(victim, DiskImage.blank()));
            case RESTORE_DISK -> restoreLater(victim, victim.backUp());
            case CLONE_DISK -> cloneDisk(victim);
            case REVERT_MACHINE -> revert(victim, millis);
            case JUMP_WALL_CLOCK -> jumpWallClock(victim);
            case DAMAGE_LOG -> damage(victim, victim::damageLog);
            case LOSE_STORE -> damage(victim, victim::loseStore);
            case FORGE_WRITES -> forgeWrites(victim);
            case REVOKE -> () -> fleet.revokeWithNewDigest("scrapped at " + fleet.nowMillis());
            case SPOIL_CACHE -> restartAfter(victim, victim::spoilCache);
            case DAMAGE_OUTBOX -> restartAfter(victim, victim::damageOutbox);
            case LOSE_OUTBOX -> restartAfter(victim, victim::loseOutbox);
            case FLAPPING_DISTANT_ROUTES -> flappingDistantRoutes(victim);
            case RESTORE_BACKUP ->
                victim.isUp() && victim.state() != ReplicaState.RESTORING
                        ? restoreLater(victim, DiskImage.restoredFromBackupOf(victim))
                        : victim::start;
        };
        later(millis, () -> {
            fleet.tell(() -> "end of %s %s".formatted(fault, victim));
            undo.run();
        });
    }

    private Runnable resetConnection(Machine victim) {
        Runnable reset = () -> {
            if (!victim.sockets().isEmpty()) {
                pick(victim.sockets()).reset();
            }
        };
        reset.run();
        return reset;
    }

    private Runnable isolateTrains() {
        List<Runnable> exits = fleet.machinesThatAre(Role.TRAIN).stream()
                .map(fleet.network()::isolate)
                .toList();
        return () -> exits.forEach(Runnable::run);
    }

    private Runnable slowRoute(Machine one, Machine another) {
        fleet.network().setRoute(one, another, new NetworkRoute(random.nextInt(1500), 1 + random.nextInt(3), 256));
        return () -> fleet.network().resetRoute(one, another);
    }

    private Runnable lossyRoute(Machine one, Machine another) {
        NetworkRoute lossy =
                new NetworkRoute(random.nextInt(100), 2 + random.nextInt(50), 1024, pick(List.of(1, 3, 10, 30)));
        fleet.network().setRoute(one, another, lossy);
        return () -> fleet.network().resetRoute(one, another);
    }

    private Runnable sharedLink(List<Machine> behind, int millis) {
        SharedLink link = fleet.network().share(behind, 1 + random.nextInt(20), random.nextInt(1_000));
        later(millis / 2, () -> link.setRate(1 + random.nextInt(20)));
        return () -> fleet.network().unshare(link);
    }

    private Runnable flappingRoute(
            Machine one, Machine another, int shortestStayMillis, IntFunction<NetworkRoute> atRate) {
        Duration up = Duration.ofMillis(shortestStayMillis + random.nextInt(3_000));
        Duration down = Duration.ofMillis(random.nextInt(3_000));
        fleet.network().setRoute(one, another, atRate.apply(1 + random.nextInt(3)));
        Runnable steady = fleet.network().flap(one, another, up, down);
        return () -> {
            steady.run();
            fleet.network().resetRoute(one, another);
        };
    }

    private Runnable flappingDistantRoutes(Machine victim) {
        int latencyMillis = random.nextInt(300, 600);
        List<Runnable> ends = fleet.machines().stream()
                .filter(other -> !other.equals(victim))
                .map(other -> flappingRoute(
                        victim, other, 8 * latencyMillis, rate -> new NetworkRoute(latencyMillis, 10 * rate, 65_536)))
                .toList();
        return () -> ends.forEach(Runnable::run);
    }

    /** One that it is talking to, if any, since most pairs of machines never talk. */
    private Machine peerOf(Machine victim, Machine otherwise) {
        return victim.sockets().isEmpty() ? otherwise : pick(victim.sockets()).remote();
    }

    private Runnable pause(Machine victim) {
        if (!victim.isUp()) {
            return victim::start;
        }
        victim.loop().pause();
        return victim.loop()::resume;
    }

    private Runnable starveLoop(Machine depot) {
        fleet.tell(() -> depot + " is starved");
        boolean[] isOver = {false};
        starve(depot, pick(List.of(600, 1_500, 3_000)), () -> isOver[0]);
        return () -> isOver[0] = true;
    }

    private void starve(Machine depot, int longestPauseMillis, BooleanSupplier isOver) {
        if (depot.isUp() && !isOver.getAsBoolean()) {
            Runnable resume = pause(depot);
            later(random.nextInt(longestPauseMillis / 2, longestPauseMillis), () -> {
                resume.run();
                later(random.nextInt(50), () -> starve(depot, longestPauseMillis, isOver));
            });
        }
    }

    private Runnable slowDisk(Machine depot) {
        fleet.tell(() -> depot + " has a slow disk");
        depot.slowDown(Lane.COMMIT, 1_000, pick(List.of(2_000, 5_000)));
        return () -> depot.slowDown(Lane.COMMIT, 0);
    }

    private Runnable slowLane(Machine victim) {
        Lane lane = pick(Stream.of(Lane.values())
                .filter(each -> each != Lane.FILES
                        || victim.fileFolder().copies().findAny().isPresent())
                .toList());
        victim.slowDown(lane, 1 + anyLengthMillis() / 4);
        return () -> victim.slowDown(lane, 0);
    }

    private static Runnable restartAfter(Machine victim, Runnable fault) {
        fault.run();
        return victim::start;
    }

    private Runnable fillDisk(Machine victim) {
        victim.leaveRoomFor(random.nextInt(2000));
        return victim::freeDisk;
    }

    /** Spares one depot that is sound, since a fleet in which none is waits for an operator. */
    private Runnable damage(Machine victim, Runnable harm) {
        Machine spared = fleet.machines().getFirst();
        if (wider == WiderFault.DAMAGE_ANYWHERE
                || (!victim.equals(spared) && spared.isUp() && spared.state() != ReplicaState.RESTORING)) {
            // It then comes back by way of another peer, which may never have had what was lost.
            later(random.nextInt(60_000), fleet.network().separate(victim, peerOf(victim, spared)));
            harm.run();
        }
        return victim::start;
    }

    /** The backup is taken now, and goes back in when the fault ends. */
    private Runnable restoreLater(Machine victim, DiskImage backup) {
        return () -> {
            replaceDisk(victim, backup);
            victim.start();
        };
    }

    private void replaceDisk(Machine victim, DiskImage other) {
        hasReplacedDisks = true;
        victim.restore(other);
    }

    private Runnable cloneDisk(Machine original) {
        // Nobody dials a clone, so it needs peers of its own to dial.
        boolean clonable = !original.settings().peers().isEmpty() && clones++ < MOST_CLONES;
        // A clone may deliver writes that the original has never sent, which the original can take for a fork.
        original.replaceStoreWhenGivenUp();
        return (clonable ? fleet.addClone(original) : original)::start;
    }

    private Runnable forgeWrites(Machine victim) {
        if (!StolenTrain.isGuarded(fleet, victim)) {
            return () -> {};
        }
        String name = StolenTrain.NAME_PREFIX + ++thieves;
        Forgery forgery = pick(List.of(Forgery.values()));
        int version = pick(List.of(ProtocolVersions.OLDEST, ProtocolVersions.NEWEST, ProtocolVersions.NEWEST));
        fleet.tell(() -> "%s tries %s, at version %d".formatted(name, forgery, version));
        var thief = new StolenTrain(fleet, victim, name, forgery, version);
        // The revocation must come even if the nemesis has stopped, since a roll call would wait for the thief.
        fleet.timeline().after(anyLengthMillis(), () -> {
            thief.hangUp();
            fleet.revokeWithNewDigest(name);
        });
        return () -> {};
    }

    /**
     * Two branches of a fork that reach different depots, or a neighbour and a depot that has cut its log, are outside the
     * failure model. So the first branch reaches every depot before the second begins, and no other fault strikes that train until then.
     */
    private Runnable revert(Machine train, int millis) {
        boolean isSafe = !mayDestroyData()
                && !faults.contains(Fault.CLONE_DISK)
                && !train.equals(crashing)
                // The snapshot could not be reached again across the second step of a change of scope.
                && (!train.isScoped() || (train.isUp() && train.scope().equals(train.wantedScope())))
                && (!train.settings().hasNeighbours() || wider == WiderFault.REVERTS_AMONG_NEIGHBOURS)
                && train.settings().role() == Role.TRAIN;
        if (isSafe
                && reverting == null
                // Once there are counters, an older replica gets nothing until it is upgraded.
                && !(fleet.usesCounters() && train.settings().linkVersion() < ProtocolVersions.APPLICATIONS)
                && fleet.machinesThatAre(Role.TRAIN).size() > 1
                && fleet.machines().remove(train)) {
            reverting = train;
            train.repair();
            var revert = new Revert(
                    fleet,
                    train,
                    random.nextInt(3),
                    CounterTraffic.isAllowedAt(train, fleet) && train.scope().isAll());
            revert.write("first", 1 + random.nextInt(8));
            branchListener.accept(revert);
            long revertMillis = fleet.nowMillis() + millis;
            revert.once(
                    () -> revert.areAllAnswered()
                            && (stopped || fleet.nowMillis() >= revertMillis)
                            && revert.isAtEveryDepot(),
                    () -> goBack(revert, train, millis % 4 == 0));
        }
        return () -> {};
    }

    private void goBack(Revert revert, Machine train, boolean hasSignal) {
        fleet.tell(() -> train + " is reverted" + (hasSignal ? ", with a signal" : ""));
        WriteSet first = revert.ownWrites();
        if (hasSignal) {
            revert.revertWithSignal(() -> writeAgain(revert, train, first));
        } else {
            revert.revert();
            writeAgain(revert, train, first);
        }
    }

    private void writeAgain(Revert revert, Machine train, WriteSet first) {
        revert.write("second", random.nextInt(10));
        branchListener.accept(revert);
        fleet.timeline()
                .after(
                        random.nextInt(3) * random.nextLong(5_000),
                        fleet.network().isolate(train));
        // Until it holds the first branch's tags, any client's write could be part of the fork.
        revert.once(
                () -> revert.areAllAnswered()
                        && train.isUp()
                        && train.held().containsAll(first)
                        && train.status().unsentWrites() == 0,
                () -> {
                    revert.correctWallClock();
                    fleet.machines().add(train);
                    reverting = null;
                });
    }

    private Runnable jumpWallClock(Machine victim) {
        long hours = Duration.ofHours(random.nextInt(-12, 13)).toMillis();
        victim.jumpWallClock(hours + random.nextInt(1000));
        return () -> victim.jumpWallClock(random.nextBoolean() ? -hours : 0);
    }

    /** Some end before anyone notices, some outlast the ten seconds of silence, and some the log's retention. */
    private int anyLengthMillis() {
        return random.nextInt(pick(List.of(200, 3_000, 15_000, 60_000)));
    }

    void later(int delayMillis, Runnable action) {
        fleet.timeline().after(delayMillis, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
