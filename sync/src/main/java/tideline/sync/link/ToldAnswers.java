package tideline.sync.link;

import static java.util.stream.Collectors.partitioningBy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.ParkedParcels.Blockage;
import tideline.sync.host.Environment;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Proviso;
import tideline.sync.wire.StateMessage.Answers;

/** Sends one peer the answers to the open roll calls, each with the writes that it stands for. */
final class ToldAnswers {
    /** Parcels that are merely early have been admitted by then. It is also the time between two looks at them. */
    private static final long BLOCKED_MILLIS = 10_000;

    private final Environment env;
    private final Session session;
    private final StateMemory memory;
    private final Roster roster;
    private final RollCalls rollCalls;
    private final ParkedParcels parked;
    private long toldAnswers;
    private long toldCalls;
    private ClockMap promisedBeyondTheLog = ClockMap.EMPTY;
    /** When this replica's own answers last went. They need not stand for later parcels, of which one may always be new. */
    private long answeredMillis = Long.MIN_VALUE;

    /** What the last answer under a proviso was made from. A parcel that it waits for may since have proved blocked too. */
    private @Nullable Blockage toldBlockage;

    private long nextProvisoMillis = Long.MIN_VALUE;

    ToldAnswers(Environment env, Session session, StateMemory memory, ParkedParcels parked) {
        this.env = env;
        this.session = session;
        this.memory = memory;
        this.parked = parked;
        roster = memory.roster();
        rollCalls = memory.rollCalls();
    }

    void tellAllAgain() {
        toldAnswers = 0;
    }

    /** An answer that waited for a parcel which has since been given up would wait for ever. */
    void review() {
        if (promisedBeyondTheLog.isEmpty()) {
            return;
        }
        // The outbox first, since a parcel may be logged and released between the two readings.
        ClockMap kept = memory.heldBeyondTheLog();
        CausalContext logged = env.logged();
        promisedBeyondTheLog = promisedBeyondTheLog.where(last -> !logged.covers(last));
        if (!promisedBeyondTheLog.notPlainlyIn(kept).isEmpty()) {
            promisedBeyondTheLog = ClockMap.EMPTY;
            tellAllAgain();
        }
    }

    /** Once the peer has the whole roster. It ignores the answers to a call that it takes to be closed, so all go again when the open calls change. */
    void tell() {
        boolean hasNews = toldAnswers < rollCalls.revision() || toldCalls < roster.callsRevision();
        boolean isProvisoDue = !promisedBeyondTheLog.isEmpty() && env.nowMillis() >= nextProvisoMillis;
        if (!(hasNews || isProvisoDue)
                || (!roster.calling().isEmpty()
                        && (isSpared() || !session.link().isWritable()))) {
            return;
        }
        if (hasNews) {
            if (wantsAnswers()) {
                tellAfter(toldCalls < roster.callsRevision() ? 0 : toldAnswers);
            }
            toldAnswers = rollCalls.revision();
            toldCalls = roster.callsRevision();
        }
        if (isProvisoDue) {
            nextProvisoMillis = env.nowMillis() + BLOCKED_MILLIS;
            tellWithoutBlockedParcels();
        }
    }

    private void tellAfter(long revision) {
        // A parcel that can never be admitted must not hold up the answers that this replica only passes on.
        Map<Boolean, List<Answer>> byIsOwn =
                rollCalls.takenAfter(revision).stream().collect(partitioningBy(this::isOwn));
        byIsOwn.forEach((isOwn, some) -> {
            if (!some.isEmpty()) {
                send(some, isOwn ? memory.heldBeyondTheLog() : shownBeyondTheLog(), null);
                if (isOwn) {
                    answeredMillis = env.nowMillis();
                    toldBlockage = null;
                }
            }
        });
        rollCalls.provisionalAfter(revision).forEach((proviso, some) -> send(some, shownBeyondTheLog(), proviso));
    }

    private void tellWithoutBlockedParcels() {
        List<Answer> own = wantsAnswers()
                ? rollCalls.takenAfter(0).stream().filter(this::isOwn).toList()
                : List.of();
        if (own.isEmpty()
                || !(parked.blockageSince(env.nowMillis() - BLOCKED_MILLIS, answeredMillis)
                        instanceof Blockage blockage)) {
            return;
        }
        List<String> writers = roster.calling().stream()
                .map(Listing::name)
                .filter(blockage.writers()::contains)
                .toList();
        var proviso = new Proviso(blockage.lacked(), writers);
        if (!blockage.equals(toldBlockage)
                && Math.max(proviso.lacked().size(), writers.size()) <= Proviso.MOST_LISTED) {
            toldBlockage = blockage;
            send(own, memory.heldBeyondTheLog(blockage.others()), proviso);
        }
    }

    private void send(List<Answer> answers, ClockMap beyondTheLog, @Nullable Proviso proviso) {
        promisedBeyondTheLog = promisedBeyondTheLog.union(beyondTheLog);
        session.link().send(new Answers(answers, env.newest().union(beyondTheLog), proviso));
    }

    private ClockMap shownBeyondTheLog() {
        return env.outbox().shown().notPlainlyIn(env.newest());
    }

    private boolean isOwn(Answer answer) {
        return answer.by() == memory.own().entry().disk();
    }

    /** While writes flow, the links that carry them reach every depot, and the others can be spared a map each. */
    private boolean isSpared() {
        return env.isDepot()
                && session.isDepot()
                && !session.isStreaming()
                && !session.heard().announcement().newest().equals(env.newest());
    }

    /** Of a depot's trains only a caller needs them, unless some caller can be reached only through its neighbours. */
    private boolean wantsAnswers() {
        return !env.isDepot()
                || session.isDepot()
                || roster.calling().stream()
                        .anyMatch(caller -> caller.name().equals(session.name()) || listsNoDepot(caller));
    }

    private boolean listsNoDepot(Listing caller) {
        return caller.current().stream()
                .anyMatch(disk -> !disk.isDepot() && disk.contacts().stream().allMatch(roster::isNoLongerDepot));
    }
}
