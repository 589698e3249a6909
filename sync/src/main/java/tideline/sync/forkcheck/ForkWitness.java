package tideline.sync.forkcheck;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.api.View;
import tideline.sync.fork.ForkCopies;
import tideline.sync.fork.RecordProbe;
import tideline.sync.fork.TickIndex;
import tideline.sync.fork.TickIndexer;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.ProbeWrites;
import tideline.sync.wire.Message.WritesCompared;
import tideline.sync.wire.Peer;

/** Answers a peer's {@link ForkCheck}, one question at a time. */
public final class ForkWitness implements LinkFeature {
    private static final int MOST_BYTES = 2 << 20;

    private static final long RETRY_MILLIS = 100;
    private static final WritesCompared CANNOT_TELL = new WritesCompared(0, 0, List.of());

    private final Environment env;
    private final Peer peer;
    private final TickIndexer indexer;
    private boolean isBusy;
    private boolean isClosed;

    public ForkWitness(Environment env, Peer peer, TickIndexer indexer) {
        this.env = env;
        this.peer = peer;
        this.indexer = indexer;
    }

    /** For one question. Blocks. */
    static List<Long> hashesOfFirst(TickSpan span, Environment env) {
        if (span.isEmpty()) {
            return List.of();
        }
        MessageDigest sha = Checksums.sha256();
        return span.readFirst(env.storage(), CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                .map(write -> hash(write, sha))
                .toList();
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(CompareWrites.class, this::on);
        routes.add(ProbeWrites.class, this::on);
    }

    private void on(CompareWrites question) {
        MalformedException.unless(!question.hashes().isEmpty(), "a comparison of nothing");
        takeTurn();
        if (peer.name().equals(env.lineage().writerOf(~question.clock()))) {
            compareFrom(0, PageDigests.in(question));
        } else {
            answer(() -> compare(question), this::reply);
        }
    }

    private void on(ProbeWrites question) {
        Block block = Block.parseFromPeer(question.block());
        MalformedException.unless(
                block.writeCount() <= CompareWrites.MOST_HASHES
                        && block.ranges().size() == 1,
                "too large a comparison");
        takeTurn();
        Tag last = block.ranges().lastTags().getFirst();
        var ticks = new TickSpan(last.clock(), last.tick() - block.writeCount(), last.tick());
        if (!peer.name().equals(env.lineage().writerOf(last.clock()))
                || !env.causalContext(env.newest()).covers(last)) {
            reply(CANNOT_TELL);
            return;
        }
        answer(() -> probe(block, last, null), byOwnRecords -> {
            if (byOwnRecords.same() > 0) {
                reply(byOwnRecords);
            } else {
                indexer.index(ticks, () -> !isClosed, index -> answer(() -> probe(block, last, index), this::reply));
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void takeTurn() {
        MalformedException.unless(!isBusy, "a comparison out of turn");
        isBusy = true;
    }

    private void reply(WritesCompared answer) {
        isBusy = false;
        peer.send(answer);
    }

    /** A page at a time, so that other work on the lane waits no longer than for a plain question. */
    private void compareFrom(int page, PageDigests question) {
        if (page == question.pages().size() || isClosed) {
            reply(new WritesCompared(page, 0, List.of()));
            return;
        }
        var span = new TickSpan(question.clock(), question.lastTickOf(page), question.lastTickOf(page + 1));
        env.offloadOptional(
                Lane.BULK, "comparing a peer's writes", () -> PageDigests.Page.of(hashesOfFirst(span, env)), held -> {
                    if (held.equals(Optional.of(question.pages().get(page)))) {
                        compareFrom(page + 1, question);
                    } else {
                        reply(new WritesCompared(page, 0, List.of()));
                    }
                });
    }

    /** @param work gives nothing while the store has yet to show the writes */
    private void answer(Supplier<Optional<WritesCompared>> work, Consumer<WritesCompared> then) {
        env.offloadOptional(Lane.BULK, "comparing a peer's writes", work, outcome -> {
            if (outcome.orElse(Optional.of(CANNOT_TELL)).orElse(null) instanceof WritesCompared answer) {
                then.accept(answer);
            } else if (!isClosed) {
                env.loop().schedule(RETRY_MILLIS, () -> answer(work, then));
            }
        });
    }

    /** @param index without one, it can tell only that all the writes are the same */
    private Optional<WritesCompared> probe(Block block, Tag last, @Nullable TickIndex index) {
        try (View view = env.store().view()) {
            CausalContext reclaimed = env.causalContext(env.store().reclaimed());
            if (!env.causalContext(view.applied()).covers(last)) {
                return Optional.empty();
            }
            List<Write> writes = block.writes();
            if (index == null) {
                int same = RecordProbe.areAllHeld(writes, view, reclaimed) ? writes.size() : 0;
                return Optional.of(new WritesCompared(same, 0, List.of()));
            }
            RecordProbe.Verdict verdict = RecordProbe.judge(writes, view, reclaimed, index);
            return Optional.of(packed(last.clock(), verdict.same(), verdict.different(), verdict.copies()));
        } catch (MalformedException _) {
            return Optional.of(CANNOT_TELL);
        }
    }

    private Optional<WritesCompared> compare(CompareWrites question) {
        List<Long> hashes = question.hashes();
        String writer = env.lineage().writerOf(question.clock());
        if (writer == null || !(writer.equals(peer.name()) || peer.role() == Role.DEPOT)) {
            return Optional.of(CANNOT_TELL);
        }
        List<Write> writes = new TickSpan(question.clock(), question.afterTick(), question.afterTick() + hashes.size())
                .readFirst(env.storage(), hashes.size(), MOST_BYTES);
        MessageDigest sha = Checksums.sha256();
        int same = 0;
        while (same < writes.size() && hash(writes.get(same), sha) == hashes.get(same)) {
            same++;
        }
        List<Write> different = writes.subList(same, writes.size());
        if (different.isEmpty()) {
            return Optional.of(new WritesCompared(same, 0, List.of()));
        }
        try (View view = env.store().view()) {
            if (!env.causalContext(view.applied()).covers(different.getLast().tag())) {
                return Optional.empty();
            }
            // A neighbour may have brought the end of the peer's own branch, which the peer copies itself.
            List<Write> others = IntStream.range(same, writes.size())
                    .filter(place -> hash(writes.get(place), sha) != hashes.get(place))
                    .mapToObj(writes::get)
                    .toList();
            List<Write> copies = ForkCopies.copiesOf(
                    others, question.afterTick() + same, others.getFirst().tag(), view);
            return Optional.of(packed(question.clock(), same, different.size(), copies));
        }
    }

    private WritesCompared packed(long clock, int same, int different, List<Write> copies) {
        // The peer gives them tags. These only must not be the first of a clock, which a block would have to define.
        List<Block> blocks = Blocks.encode(ForkCopies.retagged(copies, new Tag(~clock, 1)), env.lineage());
        boolean fits = Blocks.sizeBytes(blocks) <= RecordProbe.MOST_PACKED_BYTES;
        return new WritesCompared(
                same, different, fits ? blocks.stream().map(Block::bytes).toList() : List.of());
    }

    private static long hash(Write write, MessageDigest sha) {
        ByteWriter out = new ByteWriter().fixedLong(write.stamp());
        out.string(write.op().name()).string(write.merge().name());
        out.string(write.key().collection()).string(write.key().id());
        for (Field field : write.fields()) {
            out.string(field.name()).sized(field.json() == null ? new byte[0] : field.json());
        }
        return ByteBuffer.wrap(sha.digest(out.toBytes())).getLong();
    }
}
