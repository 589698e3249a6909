package tideline.sync.refill;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.SalvagedLog;
import tideline.log.SalvagedLog.Chore;
import tideline.record.block.Block;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.LostWrites;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Looks after the logs that were set aside after damage. It takes back their sound stretches as soon as what came before
 * each is held, since a peer that refills the store may lack the newest. It deletes them once all their writes are back.
 * On the loop.
 */
public final class SetAsideLogs {
    private static final long READ_AGAIN_MILLIS = 60_000;
    private static final long STUCK_MILLIS = 20_000;

    /**
     * @param hasWaiting whether intact writes there are not back
     * @param hasUnabandoned likewise, of the logs that may still give them back
     * @param hasUnprinted likewise, of those that neither the outbox nor an operator has
     * @param nextToGiveWay for each log that could make room, the writes that a peer must have first
     */
    private record Survey(
            boolean hasWaiting,
            boolean hasUnabandoned,
            boolean hasUnprinted,
            boolean isSpent,
            List<ClockMap> nextToGiveWay,
            List<Chore> chores,
            List<Abandoned> abandoned) {}

    /** @param isWhole whether the log had no other writes */
    private record Abandoned(ClockMap writes, boolean isWhole) {}

    private record Round(List<Block> blocks, Survey survey) {}

    private final Environment env;
    private final GroupCommitter committer;
    private final Confirmations confirmations;
    private final ParkedParcels parkedParcels;
    private final LostWrites lost;

    /** For the upkeep lane. */
    private final List<SalvagedLog> logs;

    private volatile Survey survey;
    private long readAgainMillis;
    private boolean isReading;

    /** Blocks on their way into the log may be waiting for room that only another round can make. */
    private boolean isPlacing;

    /** When the last round began that found nothing to take back. */
    private long exhaustedMillis = Long.MIN_VALUE;

    private long placedMillis = Long.MIN_VALUE;

    /** Blocks on the disk, if any log has been set aside. */
    public SetAsideLogs(
            Environment env,
            GroupCommitter committer,
            Confirmations confirmations,
            ParkedParcels parkedParcels,
            LostWrites lost) {
        this.env = env;
        this.committer = committer;
        this.confirmations = confirmations;
        this.parkedParcels = parkedParcels;
        this.lost = lost;
        logs = env.storage().salvage();
        survey = survey(env.causalContext(env.newest()), parkedParcels.writes());
        readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
    }

    /** From any thread. */
    public boolean holdWaitingWrites() {
        return survey.hasWaiting;
    }

    boolean mayStillGiveWritesBack() {
        return survey.hasUnabandoned;
    }

    /** What an operator must do before the replica may answer without the writes that were printed. */
    public Optional<Wait> awaitedChore() {
        List<Chore> chores = survey.chores;
        return chores.isEmpty()
                ? Optional.empty()
                : Optional.of(chores.contains(Chore.IMPORT) ? Wait.forImport() : Wait.forReview());
    }

    /** Tells the writes that may be in an abandoned log, or in the store beside it. From any thread. */
    Predicate<Tag> abandonedWrites() {
        CausalContext named = env.causalContext(ClockMap.EMPTY);
        for (Abandoned log : survey.abandoned) {
            if (!log.isWhole
                    || !log.writes.heads().stream()
                            .allMatch(head -> env.lineage().knows(head.clock()))) {
                return _ -> true;
            }
            named.add(log.writes);
        }
        return named::covers;
    }

    boolean holdUnprintedWrites() {
        return survey.hasUnprinted;
    }

    /** Whether it has taken back all that could follow what the log held at that time, or is stuck, as on a full disk. */
    boolean isDoneAsOf(long millis) {
        return !survey.hasWaiting
                || exhaustedMillis > millis
                || env.nowMillis() - Math.max(millis, placedMillis) >= STUCK_MILLIS;
    }

    /** Nothing more is taken from them, since copies of their writes may be made now. */
    void abandon(Runnable then) {
        change("giving up salvage/", SalvagedLog::abandon, _ -> then.run());
    }

    /** @param then is given the chores that were awaited and no longer are, or nothing if the disk has failed */
    public void endChores(Set<Chore> done, Consumer<Optional<List<Chore>>> then) {
        List<Chore> ended = survey.chores.stream().filter(done::contains).toList();
        change(
                "ending the wait for an import",
                log -> done.stream().filter(log::awaits).forEach(chore -> log.mark(chore, false)),
                isDone -> then.accept(isDone ? Optional.of(ended) : Optional.empty()));
    }

    /** @param then is told whether the disk took it */
    private void change(String work, Consumer<SalvagedLog> change, Consumer<Boolean> then) {
        CausalContext held = env.causalContext(env.newest());
        TickSet parked = parkedParcels.writes();
        Supplier<Survey> changeAll = () -> {
            logs.stream().filter(log -> !log.isSpent()).forEach(log -> DiskRoom.suffices(() -> change.accept(log)));
            return survey(held, parked);
        };
        env.offloadRetryable(Lane.UPKEEP, work, changeAll, after -> {
            survey = after.orElse(survey);
            env.changed();
            then.accept(after.isPresent());
        });
    }

    /** @param holdersOf what those peers hold that can replace some writes, if the room that they take here is wanted */
    public void onTimer(Function<ClockMap, List<CausalContext>> holdersOf) {
        if (isReading || survey.isSpent) {
            return;
        }
        isReading = true;
        CausalContext held = env.causalContext(env.newest());
        TickSet parked = parkedParcels.writes();
        List<CausalContext> heldByPeers = survey.nextToGiveWay.stream()
                .map(holdersOf)
                .flatMap(List::stream)
                .toList();
        boolean readsAgain = env.nowMillis() >= readAgainMillis;
        readAgainMillis = readsAgain ? env.nowMillis() + READ_AGAIN_MILLIS : readAgainMillis;
        boolean mayDelete = lost.areAllBack() && !committer.isOutboxBehind();
        boolean wantsBlocks = !isPlacing;
        long begunMillis = env.nowMillis();
        Supplier<Round> work = () -> {
            for (SalvagedLog log : logs) {
                if (readsAgain) {
                    log.readRefusedAgain();
                }
                DiskRoom.suffices(() -> {
                    heldByPeers.forEach(log::giveWay);
                    if (mayDelete) {
                        log.deleteIfHeld(held);
                    }
                });
            }
            return new Round(wantsBlocks ? nextBlocks(held) : List.of(), survey(held, parked));
        };
        env.loop().offload(Lane.UPKEEP, work, round -> {
            isReading = false;
            survey = round.survey;
            if (survey.isSpent) {
                env.report(new ReplicaEvent.Salvaged());
            }
            if (!round.blocks.isEmpty()) {
                place(round.blocks);
            } else if (wantsBlocks) {
                exhaustedMillis = begunMillis;
            }
        });
    }

    private List<Block> nextBlocks(CausalContext held) {
        return logs.stream()
                .filter(log -> !log.isAbandoned())
                .map(log -> log.next(held))
                .filter(blocks -> !blocks.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private Survey survey(CausalContext held, TickSet parked) {
        // The folder of a spent log may have been deleted.
        List<SalvagedLog> left = logs.stream().filter(log -> !log.isSpent()).toList();
        return new Survey(
                left.stream().anyMatch(log -> log.hasUnplaced(held)),
                left.stream().anyMatch(log -> log.hasUnplaced(held) && !log.isAbandoned()),
                left.stream().anyMatch(log -> !log.isAbandoned() && !log.wasPrinted() && log.hasUnplaced(held, parked)),
                left.isEmpty(),
                left.stream().flatMap(log -> log.nextToGiveWay().stream()).toList(),
                Stream.of(Chore.values())
                        .filter(chore -> left.stream().anyMatch(log -> log.awaits(chore)))
                        .toList(),
                left.stream()
                        .filter(SalvagedLog::isAbandoned)
                        .map(log -> new Abandoned(log.known(), log.isAccountedFor()))
                        .toList());
    }

    private void place(List<Block> blocks) {
        isPlacing = true;
        // Whatever was shown has its parcel already, unless it is settled.
        CausalContext shown = env.causalContext(lost.shownAtStart());
        Unsettled unsettled =
                blocks.stream().allMatch(block -> shown.covers(block.ranges())) ? Unsettled.NONE : Unsettled.ALL;
        committer.deliver(new RemoteBatch(() -> false, blocks, unsettled, false, outcome -> {
            switch (outcome) {
                case RemoteBatch.Logged logged -> confirmations.admitted(confirmations.ownPartOf(logged.fresh()));
                case RemoteBatch.Rejected(String reason) ->
                    throw new IllegalStateException("a salvaged block was rejected: " + reason);
            }
            isPlacing = false;
            placedMillis = env.nowMillis();
            onTimer(_ -> List.of());
        }));
    }
}
