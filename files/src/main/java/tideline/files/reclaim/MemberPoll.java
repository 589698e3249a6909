package tideline.files.reclaim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Poll;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.files.link.LinkedTrains;
import tideline.sync.model.ReplicaState;

/**
 * Waits until every member has shown some writes, and this depot has searched all that the member held at a moment after
 * that. A member that shows the removal of a file's last reference cannot copy that reference. So any copy was made before
 * its maker answered, or descends from one that was, and the search finds it. It may take weeks. On the loop.
 */
public final class MemberPoll {
    /** Each question and answer is as large as a map. */
    private static final int AT_ONCE = 64;

    /** A train may have gone into a tunnel with the writes that it named. It is asked again later. */
    private static final long DELIVERY_MILLIS = 20_000;

    private record Answered(String member, ClockMap holds, long atMillis) {}

    private final FileEnvironment env;
    private final FileRouter router;
    private final Poll question;
    private final long repeatMillis;
    private final Set<String> cleared = new HashSet<>();
    private final Queue<FileAddress> toAsk = new ArrayDeque<>();
    private final List<Answered> answers = new ArrayList<>();
    private int unanswered;
    private long dueMillis;

    MemberPoll(FileEnvironment env, FileRouter router, ClockMap writes, long firstMillis, long repeatMillis) {
        this.env = env;
        this.router = router;
        this.repeatMillis = repeatMillis;
        question = new Poll(writes);
        dueMillis = firstMillis;
    }

    /** A depot also names its trains, since nobody else knows where they are. */
    public static FileReply answer(Poll poll, FileEnvironment env, FileRouter router) {
        if (env.replica().state() == ReplicaState.RESTORING
                || !env.causalContext(env.replica().readable()).covers(poll.writes())) {
            return Outcome.BUSY.reply();
        }
        var bytes = new ByteWriter();
        var out = new FieldWriter(bytes).value(1, env.replica().held()::writeTo);
        if (env.isDepot()) {
            out.value(2, LinkedTrains.of(env, router)::writeTo);
        }
        return FileReply.of(bytes.toBytes());
    }

    /** Returns whether the wait is over. */
    boolean advance(ClockMap searched) {
        long nowMillis = env.nowMillis();
        CausalContext seen = env.causalContext(searched);
        answers.stream().filter(answer -> seen.covers(answer.holds())).forEach(answer -> cleared.add(answer.member()));
        answers.removeIf(
                answer -> cleared.contains(answer.member()) || nowMillis - answer.atMillis() > DELIVERY_MILLIS);
        if (awaited().isEmpty() && cleared.contains(env.name())) {
            return true;
        }
        if (toAsk.isEmpty() && unanswered == 0 && nowMillis >= dueMillis) {
            dueMillis = nowMillis + repeatMillis;
            env.replica().depots().forEach(depot -> toAsk.add(FileAddress.of(depot)));
        }
        askSome();
        return false;
    }

    List<String> awaited() {
        return env.replica().members().stream()
                .filter(name -> !cleared.contains(name))
                .toList();
    }

    private void askSome() {
        while (unanswered + answers.size() < AT_ONCE && toAsk.poll() instanceof FileAddress member) {
            unanswered++;
            router.ask(member, question, reply -> {
                unanswered--;
                if (reply.outcome() == Outcome.HELD) {
                    note(member, reply.bytes());
                }
                askSome();
            });
        }
    }

    private void note(FileAddress member, byte[] answer) {
        try {
            var in = new FieldReader(new ByteReader(answer));
            LinkedTrains trains = member.via() == null ? in.value(2, LinkedTrains::readFrom) : null;
            if (trains != null) {
                trains.names().stream()
                        .filter(this::isUnheard)
                        .forEach(train -> toAsk.add(new FileAddress(train, member.name())));
            }
            if (isUnheard(member.name()) && (trains == null || trains.hasSameMembersAs(env))) {
                answers.add(new Answered(member.name(), in.value(1, ClockMap::readFrom), env.nowMillis()));
            }
        } catch (MalformedException _) {
            // It counts as no answer. The link that brought it may only have relayed it.
        }
    }

    private boolean isUnheard(String member) {
        return !cleared.contains(member)
                && answers.stream().noneMatch(answer -> answer.member().equals(member));
    }
}
