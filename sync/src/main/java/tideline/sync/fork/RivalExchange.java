package tideline.sync.fork;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.TickSet;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.commit.Disputes.Contest;
import tideline.sync.commit.Fork;
import tideline.sync.commit.ForkCopies;
import tideline.sync.commit.Forks;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.ForkMessage.Contested;
import tideline.sync.wire.ForkMessage.Place;
import tideline.sync.wire.ForkMessage.Rivals;
import tideline.sync.wire.Peer;

/**
 * Fetches a fork's other set from the peer's store, when its log no longer has it. This replica's copies and snapshots would
 * destroy that set, so the link carries no writes until the peer has read all its records. A train copies what it finds itself.
 * A fork that is only suspected is copied from the first value of another set that turns up, if any does.
 *
 * <pre>
 * Idle    -> Asked     a fork waits for its other set
 * Asked   -> Fetched   the peer has read some more records
 * Fetched -> Asked     the copies are being logged, and there are more records
 * Fetched -> Idle      likewise, and there are none</pre>
 */
final class RivalExchange {
    private static final int MOST_BYTES = 2 << 20;
    private static final int MOST_RECORDS = 100_000;
    /** A thief need never answer. */
    private static final long PATIENCE_MILLIS = 60_000;

    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Asked(Contest contest, long atMillis) implements Phase {}

    private record Verifying() implements Phase {}

    private record Fetched(Contest contest, @Nullable Place next, List<Block> copies) implements Phase {}

    /** @param copies none on a train */
    private record Found(
            TickSpan set, List<Write> writes, @Nullable Place next, List<byte[]> copies) {}

    /** A depot's records, searched for values under some tags. */
    record Search(String depot, TickSpan span) {}

    private final Environment env;

    /** Where each search that has found nothing is to go on, so that a link which keeps ending gets through it. Null after the end. */
    private final Map<Search, @Nullable Place> searches;

    private final Forks forks;
    private final Peer peer;
    /** One pass over the peer's store is enough, however many signs there are of a fork. */
    private final TickSet fetched = new TickSet();

    private Phase phase = new Idle();
    private @Nullable Contested unanswered;
    private @Nullable Found toCopyHere;
    private boolean isAnswering;

    RivalExchange(Environment env, Forks forks, Peer peer, Map<Search, @Nullable Place> searches) {
        this.searches = searches;
        this.env = env;
        this.forks = forks;
        this.peer = peer;
    }

    void pump() {
        if (phase instanceof Asked asked && env.nowMillis() - asked.atMillis() >= PATIENCE_MILLIS) {
            peer.drop("it does not say which values it holds");
            return;
        }
        if (phase instanceof Idle && forks.disputes().contestWith(peer) instanceof Contest contest) {
            ask(contest, contest.isProven() ? Place.FIRST : searches.getOrDefault(searchOf(contest), Place.FIRST));
        }
        if (phase instanceof Fetched page && forks.open() == null) {
            take(page);
        }

        if (unanswered instanceof Contested question && shows(question)) {
            unanswered = null;
            env.offloadOptional(Lane.BULK, "reading a fork's values", () -> find(question), found -> {
                if (found.isEmpty()) {
                    peer.drop("the records that it asked for cannot be read");
                } else if (env.isDepot()) {
                    answer(found.get());
                } else {
                    toCopyHere = found.get();
                    env.changed();
                }
            });
        }
        if (toCopyHere instanceof Found found && forks.open() == null) {
            toCopyHere = null;
            copyHere(found);
        }
    }

    void on(Contested question) {
        MalformedException.unless(!isAnswering, "a comparison out of turn");
        isAnswering = true;
        unanswered = question;
    }

    void on(Rivals answer) {
        if (!(phase instanceof Asked asked)) {
            throw new MalformedException("values that nobody asked for");
        }
        phase = new Verifying();
        long writesHere = env.countWrites(env.newest());
        Supplier<Fetched> verify = () -> {
            Contest contest = asked.contest();
            List<Block> copies = ForkCopies.fromPeer(answer.copies(), Long.MAX_VALUE, writesHere);
            boolean isProven =
                    contest.isProven() || hasOtherWrites(copies, contest.fork().differing());
            return new Fetched(new Contest(contest.fork(), isProven), answer.next(), copies);
        };
        env.loop().offload(Lane.LIVE, verify, page -> {
            if (page.copies().size() < answer.copies().size()) {
                peer.drop("it broke the protocol: bad copies of its writes");
                return;
            }
            if (page.contest().isProven() && !asked.contest().isProven()) {
                forks.oweComparison(peer);
            }
            phase = page;
            env.changed();
        });
    }

    /** The peer could say nothing of a write in a very large record, and may have that very write. Blocks. */
    private boolean hasOtherWrites(List<Block> copies, TickSpan span) {
        Set<Map.Entry<Key, Long>> others = copies.stream()
                .flatMap(block -> block.writes().stream())
                .map(copy -> Map.entry(copy.key(), copy.stamp()))
                .collect(Collectors.toCollection(HashSet::new));
        for (TickSpan left = span; !left.isEmpty() && !others.isEmpty(); ) {
            List<Write> own = left.readFirst(env, MOST_RECORDS, MOST_BYTES);
            if (own.isEmpty()) {
                return false;
            }
            own.forEach(write -> others.remove(Map.entry(write.key(), write.stamp())));
            left = left.after(own.getLast().tag().tick());
        }
        return !others.isEmpty();
    }

    private void take(Fetched page) {
        Contest contest = page.contest();
        if (!contest.isProven()) {
            searches.put(searchOf(contest), page.next());
        } else {
            forks.found(contest.fork().withTheirs(page.copies()));
            if (page.next() == null) {
                TickSpan done = contest.fork().differing();
                fetched.add(done.clock(), done.afterTick() + 1, done.lastTick());
            }
        }
        ask(contest, page.next());
    }

    private void ask(Contest contest, @Nullable Place from) {
        TickSpan span = contest.fork().differing();
        if (from == null) {
            phase = new Idle();
            forks.disputes().endContest(peer);
        } else if (fetched.reachAfter(span.clock(), span.afterTick()) >= span.lastTick()) {
            phase = new Fetched(contest, null, List.of());
        } else {
            phase = new Asked(contest, env.nowMillis());
            peer.send(new Contested(span.clock(), span.afterTick(), span.lastTick(), from));
        }
    }

    private Search searchOf(Contest contest) {
        return new Search(peer.name(), contest.fork().differing());
    }

    private void answer(Found found) {
        isAnswering = false;
        peer.send(new Rivals(found.next(), found.copies()));
    }

    private boolean shows(Contested question) {
        return env.causalContext(env.store().applied()).tickOf(question.clock())
                >= Math.min(question.lastTick(), env.logged().tickOf(question.clock()));
    }

    /** The peer may not write what a train says. */
    private void copyHere(Found found) {
        List<Write> allowed = found.writes().stream()
                .filter(write -> !Key.isForDepotsOnly(write.key().collection()))
                .toList();
        LongFunction<List<List<Write>>> plan = chance -> {
            try (View view = env.store().view()) {
                return ForkCopies.underNewClocks(
                        ForkCopies.copiesOfStandIns(allowed, found.set(), 0, view),
                        env.name(),
                        new SplittableRandom(chance));
            }
        };
        forks.found(new Fork.Repair(plan, _ -> answer(found)));
    }

    private Found find(Contested question) {
        var span = new TickSpan(question.clock(), question.afterTick(), question.lastTick());
        var set = new TickSpan(span.clock(), span.afterTick(), Long.MAX_VALUE);
        List<Write> writes = new ArrayList<>();
        try (View view = env.store().view()) {
            Place next = scan(view, span, question.from(), writes);
            writes.sort(Comparator.comparing(Write::tag));
            List<Write> copies =
                    env.isDepot() ? ForkCopies.copiesOfStandIns(writes, set, set.cutTick(env), view) : List.of();
            return new Found(set, writes, next, ForkCopies.forPeer(peer, copies, set, env));
        }
    }

    /** Returns where it stopped, unless that is the end. */
    private static @Nullable Place scan(View view, TickSpan span, Place from, List<Write> found) {
        Place place = from;
        long bytes = 0;
        try (RecordCursor cursor = view.all(from.after())) {
            for (int records = 0; records < MOST_RECORDS; records++) {
                if (!cursor.next() || !(cursor.key() instanceof Key key)) {
                    return null;
                }
                TickSpan left = span.after(Math.max(span.afterTick(), place.doneTick()));
                for (Write write :
                        ForkCopies.standingIn(key, cursor.stored(), left).toList()) {
                    if (bytes >= MOST_BYTES) {
                        return place;
                    }
                    found.add(write);
                    bytes += write.heapBytes();
                    place = new Place(place.after(), write.tag().tick());
                }
                place = new Place(key, 0);
            }
        }
        return place;
    }
}
