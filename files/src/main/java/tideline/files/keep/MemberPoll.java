package tideline.files.keep;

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
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Poll;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Listing;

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

    private final ReplicaFacts facts;
    private final FileRouter router;
    private final Poll question;
    private final long repeatMillis;
    private final Set<String> cleared = new HashSet<>();
    private final Queue<FileAddress> toAsk = new ArrayDeque<>();
    private final List<Answered> answers = new ArrayList<>();
    private int unanswered;
    private long dueMillis;

    MemberPoll(ReplicaFacts facts, FileRouter router, ClockMap writes, long firstMillis, long repeatMillis) {
        this.facts = facts;
        this.router = router;
        this.repeatMillis = repeatMillis;
        question = new Poll(writes);
        dueMillis = firstMillis;
    }

    /** A depot also names its trains, since nobody else knows where they are. */
    public static FileReply answer(Poll poll, ReplicaFacts facts, FileRouter router) {
        Environment env = facts.env();
        if (facts.state().get() == ReplicaState.RESTORING
                || !env.causalContext(facts.readable().get()).covers(poll.writes())) {
            return Outcome.BUSY.reply();
        }
        var bytes = new ByteWriter();
        var out =
                new FieldWriter(bytes).value(1, env.newest().union(env.outbox().lastTags())::writeTo);
        if (env.isDepot()) {
            out.number(2, membersOf(facts).hashCode()).values(3, router.linkedTrains(), (name, to) -> to.string(name));
        }
        return FileReply.of(bytes.toBytes());
    }

    /** Returns whether the wait is over. */
    boolean advance(ClockMap searched) {
        long nowMillis = facts.env().nowMillis();
        CausalContext seen = facts.env().causalContext(searched);
        answers.stream().filter(answer -> seen.covers(answer.holds())).forEach(answer -> cleared.add(answer.member()));
        answers.removeIf(
                answer -> cleared.contains(answer.member()) || nowMillis - answer.atMillis() > DELIVERY_MILLIS);
        if (awaited().isEmpty() && cleared.contains(facts.env().name())) {
            return true;
        }
        if (toAsk.isEmpty() && unanswered == 0 && nowMillis >= dueMillis) {
            dueMillis = nowMillis + repeatMillis;
            facts.roster().depotNames().forEach(depot -> toAsk.add(FileAddress.of(depot)));
        }
        askSome();
        return false;
    }

    List<String> awaited() {
        return membersOf(facts).stream().filter(name -> !cleared.contains(name)).toList();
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
            boolean isDepot = member.via() == null;
            if (isDepot) {
                in.values(3, Integer.MAX_VALUE, Clock::readWriter).stream()
                        .filter(this::isUnheard)
                        .forEach(train -> toAsk.add(new FileAddress(train, member.name())));
            }
            // A depot whose roster differs may have served a newcomer that is unknown here.
            if (isUnheard(member.name())
                    && (!isDepot || in.number(2) == membersOf(facts).hashCode())) {
                answers.add(new Answered(
                        member.name(),
                        in.value(1, ClockMap::readFrom),
                        facts.env().nowMillis()));
            }
        } catch (MalformedException _) {
            // It counts as no answer. The link that brought it may only have relayed it.
        }
    }

    private boolean isUnheard(String member) {
        return !cleared.contains(member)
                && answers.stream().noneMatch(answer -> answer.member().equals(member));
    }

    private static List<String> membersOf(ReplicaFacts facts) {
        return facts.roster().members().stream().map(Listing::name).toList();
    }
}
