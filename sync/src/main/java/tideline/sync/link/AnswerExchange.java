package tideline.sync.link;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Answer;
import tideline.sync.wire.SignatureBytes;
import tideline.sync.wire.StateMessage.Answers;

/**
 * Passes the answers to roll calls over one link. Each replica sends its own, with a signed map of all that it holds. A depot
 * also vouches for the answers that it has taken, behind its own map. A train could leave writes out of such a map, so it
 * passes others' answers on only as they were signed.
 */
final class AnswerExchange {
    /** Each batch has a map of the whole fleet, and thousands of members may answer one call. */
    private static final long PACE_MILLIS = 250;

    private final Environment env;
    private final Session session;
    private final StateMemory memory;
    private final Roster roster;
    private final RollCalls rollCalls;

    private @Nullable Answers toldOwn;
    private long toldOthers;
    private long toldCalls;

    /** Writes that this depot had shown and lacked when it vouched. If it gives them up, it must vouch again without them. */
    private ClockMap vouchedBeyondTheLog = ClockMap.EMPTY;

    private long nextBatchMillis = Long.MIN_VALUE;

    AnswerExchange(Environment env, Session session, StateMemory memory) {
        this.env = env;
        this.session = session;
        this.memory = memory;
        roster = memory.roster();
        rollCalls = memory.rollCalls();
    }

    void on(Answers signed) {
        boolean isVouchedFor = session.isDepot()
                || signed.answers().stream().allMatch(answer -> answer.name().equals(session.name()));
        rollCalls.offer(
                session.name(),
                session.link().instance(),
                signed,
                isVouchedFor,
                env.settings().hasNeighbours());
    }

    /** Only once the peer has been sent the roster, since it ignores the answers to a call that it does not know to be open. */
    void pump() {
        if (!roster.hasOpenCalls() || !session.link().isWritable()) {
            return;
        }
        if (toldCalls < roster.callsRevision()) {
            toldCalls = roster.callsRevision();
            tellAgain();
        }
        if (!env.logged().covers(vouchedBeyondTheLog.notPlainlyIn(env.outbox().shown()))) {
            toldOthers = 0;
            vouchedBeyondTheLog = ClockMap.EMPTY;
        }
        if (memory.ownAnswers() instanceof Answers own && !own.equals(toldOwn)) {
            toldOwn = own;
            if (own.answers().stream().anyMatch(this::isWanted)) {
                session.link().send(own);
            }
        }
        if (!env.isDepot()) {
            rollCalls.carried().addedAfter(toldOthers).forEach(session.link()::send);
            toldOthers = rollCalls.carried().revision();
        } else if (toldOthers < rollCalls.revision() && env.nowMillis() >= nextBatchMillis && !isSpared()) {
            vouchForOthers();
        }
    }

    /** The peer may have ignored answers to a call that it did not yet know of. */
    void tellAgain() {
        toldOwn = null;
        toldOthers = 0;
    }

    private void vouchForOthers() {
        List<Answer> answers = rollCalls.takenAfter(toldOthers).stream()
                .filter(answer -> isWanted(answer) && !isOwn(answer))
                .toList();
        toldOthers = rollCalls.revision();
        if (!answers.isEmpty()) {
            nextBatchMillis = env.nowMillis() + PACE_MILLIS;
            // A parcel that can never be admitted must not hold up the answers that this replica only passes on.
            ClockMap beyond = shownBeyondTheLog();
            vouchedBeyondTheLog = vouchedBeyondTheLog.union(beyond);
            ClockMap writes = env.newest().union(beyond);
            session.link()
                    .send(
                            session.isDepot()
                                    ? new Answers(answers, writes, SignatureBytes.NONE)
                                    : roster.signatures().sign(answers, writes));
        }
    }

    private ClockMap shownBeyondTheLog() {
        return env.outbox().shown().notPlainlyIn(env.newest());
    }

    private boolean isOwn(Answer answer) {
        return answer.name().equals(env.name())
                && answer.disk() == memory.own().entry().disk();
    }

    /** While writes flow, the links that carry them reach every depot, and the others can be spared a map each. */
    private boolean isSpared() {
        return session.isDepot()
                && !session.isStreaming()
                && !session.heard().announcement().newest().equals(env.newest());
    }

    /** Of a depot's trains only a caller needs them, unless some caller can be reached only through its neighbours. */
    private boolean isWanted(Answer answer) {
        return !env.isDepot()
                || session.isDepot()
                || roster.isCalling(session.name())
                || (roster.hasNeighbours(session.name()) && rollCalls.isForTrainWithoutDepot(answer));
    }
}
