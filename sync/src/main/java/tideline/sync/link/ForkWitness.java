package tideline.sync.link;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.update.ForkedTotals;
import tideline.store.api.View;
import tideline.sync.commit.ForkCopies;
import tideline.sync.commit.Forks;
import tideline.sync.commit.RecordProbe;
import tideline.sync.commit.SetEnds;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.ForkMessage.Finding;
import tideline.sync.wire.ForkMessage.Findings;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.ProbeWrites;
import tideline.sync.wire.Message.WritesCompared;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/** Answers a peer's {@link ForkCheck}, one question at a time. */
final class ForkWitness {
    private static final int MOST_BYTES = 2 << 20;

    private static final long RETRY_MILLIS = 100;
    private static final Reply CANNOT_TELL = new Reply(new WritesCompared(0, 0, List.of()), List.of(), null);

    /** @param findings for each probed write. After a comparison of logs, one says that they agree again beyond the different writes. */
    private record Reply(
            WritesCompared summary,
            List<Finding> findings,
            @Nullable Tag setEnd) {}

    private final Environment env;
    private final Peer peer;
    private final Forks forks;

    private long askedClock;
    private boolean isBusy;
    private boolean isClosed;

    ForkWitness(Environment env, Peer peer, Forks forks) {
        this.forks = forks;
        this.env = env;
        this.peer = peer;
    }

    /** For one question. Blocks. */
    static List<Long> hashesOfFirst(TickSpan span, Environment env) {
        return span.readFirst(env, CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                .map(write -> WriteFingerprint.of(write).hash())
                .toList();
    }

    void on(CompareWrites question) {
        MalformedException.unless(!question.hashes().isEmpty(), "a comparison of nothing");
        begin(question.clock(), () -> compare(question));
    }

    void on(ProbeWrites question) {
        Block block = Block.parseFromPeer(question.block());
        MalformedException.unless(
                block.writeCount() <= CompareWrites.MOST_HASHES
                        && block.ranges().size() == 1,
                "too large a comparison");
        begin(block.ranges().clock(0), () -> probe(block));
    }

    void close() {
        isClosed = true;
    }

    private void begin(long clock, Supplier<Optional<Reply>> work) {
        MalformedException.unless(!isBusy, "a comparison out of turn");
        isBusy = true;
        askedClock = clock;
        answer(work);
    }

    /** @param work gives nothing while the store has yet to show the writes */
    private void answer(Supplier<Optional<Reply>> work) {
        env.offloadOptional(Lane.BULK, "comparing a peer's writes", work, outcome -> {
            if (outcome.orElse(Optional.of(CANNOT_TELL)).orElse(null) instanceof Reply reply) {
                isBusy = false;
                if (reply.summary().different() > 0) {
                    forks.keepParked(askedClock);
                }
                if (reply.setEnd() instanceof Tag last && !env.isDepot()) {
                    // The peer may not log a train's copies, so this train will need to know that itself.
                    new SetEnds(env).note(last);
                }
                if (!reply.findings().isEmpty()) {
                    forks.tell(peer, new Findings(reply.findings()));
                }
                peer.send(reply.summary());
            } else if (!isClosed) {
                env.loop().schedule(RETRY_MILLIS, () -> answer(work));
            }
        });
    }

    private Optional<Reply> probe(Block block) {
        Tag last = block.ranges().lastTags().getFirst();
        long heldTick = Math.min(last.tick(), env.causalContext(env.newest()).tickOf(last.clock()));
        if (heldTick < block.ranges().firstTick(0)) {
            return Optional.of(CANNOT_TELL);
        }
        try (View view = env.store().view()) {
            CausalContext reclaimed = env.causalContext(env.store().reclaimed());
            if (!env.causalContext(view.applied()).covers(last.clock(), heldTick)) {
                return Optional.empty();
            }
            List<Write> held = block.writes().stream()
                    .filter(write -> write.tag().tick() <= heldTick)
                    .toList();
            List<Finding> findings = RecordProbe.findAll(held, view, reclaimed);
            return Optional.of(new Reply(RecordProbe.summaryOf(findings), findings, null));
        } catch (MalformedException _) {
            return Optional.of(CANNOT_TELL);
        }
    }

    private Optional<Reply> compare(CompareWrites question) {
        List<Long> hashes = question.hashes();

        List<Write> writes = new TickSpan(question.clock(), question.afterTick(), question.afterTick() + hashes.size())
                .readFirst(env, hashes.size(), MOST_BYTES);
        int same = 0;
        while (same < writes.size() && WriteFingerprint.of(writes.get(same)).hash() == hashes.get(same)) {
            same++;
        }
        int end = same;
        while (end < writes.size() && WriteFingerprint.of(writes.get(end)).hash() != hashes.get(end)) {
            end++;
        }
        List<Write> different = writes.subList(same, end);
        if (different.isEmpty()) {
            return Optional.of(new Reply(new WritesCompared(same, 0, List.of()), List.of(), null));
        }
        try (View view = env.store().view()) {
            var differing = new TickSpan(question.clock(), question.afterTick() + same, question.afterTick() + end);
            TickSpan logged = differing.through(env.causalContext(env.newest()).tickOf(question.clock()));
            if (!logged.isEmpty() && !env.causalContext(view.applied()).covers(logged.clock(), logged.lastTick())) {
                return Optional.empty();
            }
            // If the two logs agree again, one has changed sets. It is usually this one, and a wrong guess loses
            // nothing.
            boolean isSpliced = end < writes.size();
            var set = new TickSpan(
                    question.clock(),
                    differing.afterTick(),
                    isSpliced ? differing.lastTick() : new SetEnds(env).endTick(differing));
            // Parked writes may be waiting for this very link, so they are copied although no record shows them.
            long unshownTick = logged.equals(differing) ? set.cutTick(env) : differing.lastTick();
            List<Write> copied = ForkCopies.copiesOf(different, set, unshownTick, view);
            List<byte[]> copies = ForkCopies.forPeer(peer, withLaterTotals(copied, differing), set, env);
            boolean fits = copies.stream().mapToLong(block -> block.length).sum() <= RecordProbe.MOST_PACKED_BYTES;
            var summary = new WritesCompared(same, different.size(), copies);
            Tag setEnd = isSpliced ? different.getLast().tag() : null;
            return Optional.of(
                    fits ? new Reply(summary, isSpliced ? List.of(Finding.PRESENT) : List.of(), setEnd) : CANNOT_TELL);
        }
    }

    /** Otherwise a total that goes on from a copied one would pass for the other set's, and count the copy's increments again. */
    private List<Write> withLaterTotals(List<Write> copies, TickSpan copied) {
        Set<Key> counters =
                copies.stream().filter(ForkedTotals::isList).map(Write::key).collect(Collectors.toSet());
        if (counters.isEmpty()) {
            return copies;
        }
        List<Write> later = new TickSpan(copied.clock(), copied.lastTick(), Long.MAX_VALUE)
                .readFirst(env, CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                        .filter(write -> counters.contains(write.key()))
                        .toList();
        return Stream.concat(copies.stream(), ForkedTotals.listsOf(later).stream())
                .toList();
    }
}
