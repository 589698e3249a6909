package tideline.sync.refill;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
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
     * @param hasUnprinted likewise, of those that neither the outbox nor an operator has
     * @param nextToGiveWay for each log that could make room, the writes that a peer must have first
     */
    private record Survey(boolean hasWaiting, boolean hasUnprinted, boolean isSpent, List<ClockMap> nextToGiveWay) {}

    private record Round(List<Block> blocks, Survey survey) {}

    private final Environment env;
    private final GroupCommitter committer;
    private final Confirmations confirmations;
    private final LostWrites lost;

    /** For the upkeep lane. */
    private final List<SalvagedLog> logs;

    private Survey survey;
    private long readAgainMillis;
    private boolean isReading;

    /** Blocks on their way into the log may be waiting for room that only another round can make. */
    private boolean isPlacing;

    /** When the last round began that found nothing to take back. */
    private long exhaustedMillis = Long.MIN_VALUE;

    private long placedMillis = Long.MIN_VALUE;

    /** Blocks on the disk, if any log has been set aside. */
    public SetAsideLogs(Environment env, GroupCommitter committer, Confirmations confirmations, LostWrites lost) {
        this.env = env;
        this.committer = committer;
        this.confirmations = confirmations;
        this.lost = lost;
        logs = env.storage().salvage();
        survey = survey(env.causalContext(env.newest()), confirmations.parked().writes());
        readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
    }

    public boolean holdWaitingWrites() {
        return survey.hasWaiting;
    }

    public boolean holdUnprintedWrites() {
        return survey.hasUnprinted;
    }

    /** Whether it has taken back all that could follow what the log held at that time, or is stuck, as on a full disk. */
    boolean isDoneAsOf(long millis) {
        return !survey.hasWaiting
                || exhaustedMillis > millis
                || env.nowMillis() - Math.max(millis, placedMillis) >= STUCK_MILLIS;
    }

    /** Nothing more is taken from them, since copies of their writes may be made now. */
    public void abandon(Runnable then) {
        Runnable mark =
                () -> logs.stream().filter(log -> !log.isSpent()).forEach(log -> DiskRoom.suffices(log::abandon));
        env.runRetryable(Lane.UPKEEP, "giving up salvage/", mark, _ -> then.run());
    }

    /** @param holdersOf what those peers hold that can replace some writes, if the room that they take here is wanted */
    public void tick(Function<ClockMap, List<CausalContext>> holdersOf) {
        if (isReading || survey.isSpent) {
            return;
        }
        isReading = true;
        CausalContext held = env.causalContext(env.newest());
        TickSet parked = confirmations.parked().writes();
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
        return new Survey(
                logs.stream().anyMatch(log -> log.hasUnplaced(held)),
                logs.stream().anyMatch(log -> !log.isAbandoned() && !log.wasPrinted() && log.hasUnplaced(held, parked)),
                logs.stream().allMatch(SalvagedLog::isSpent),
                logs.stream().flatMap(log -> log.nextToGiveWay().stream()).toList());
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
            tick(_ -> List.of());
        }));
    }
}
