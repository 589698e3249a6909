package tideline.lab.bench.stub;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.Verdict;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.ReplicaProcess;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.Signatures;
import tideline.sync.trust.SignedMap;
import tideline.sync.trust.SignedMapCoder;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.TrustMessage.Signed;

/**
 * A {@link StubTrain} that streams writes to a depot. A depot takes others' writes from a train only if some depot has signed
 * for them, so it first shows such a signature for each clock. For one thread at a time.
 */
final class StubUploader implements AutoCloseable {
    /** No run comes near it, so one signature does for all that a clock will write. */
    private static final long SIGNED_TICKS = 1L << 40;

    private final Signatures signatures;
    private final SignedMapCoder coder;
    private ClockMap signed = ClockMap.EMPTY;
    private final StubTrain peer;
    private final Lineage lineage;
    private final long stream;
    private final List<Writes> unsent = new ArrayList<>();
    private long messages;
    private long writesSent;

    StubUploader(Testbed testbed, DepotHistory past, ReplicaProcess depot, String name, Signatures signatures)
            throws IOException, InterruptedException {
        this.lineage = past.lineage();
        this.signatures = signatures;
        this.coder = new SignedMapCoder(past.map());
        this.peer = new StubTrain(testbed, name);
        peer.link(depot, past.map());
        peer.beat(true);
        this.stream = peer.await(Request.class).stream();
        peer.send(new VerdictReply(stream, new Verdict(Verdict.Kind.CURRENT, 0), 0, 0, false));
        peer.await(Ack.class);
    }

    StubTrain peer() {
        return peer;
    }

    /** Makes a message, which {@link #flush} sends. */
    void add(List<Write> writes) {
        if (!writes.isEmpty()) {
            messages++;
            writesSent += writes.size();
            List<Block> blocks = Blocks.encode(writes, lineage);
            blocks.forEach(this::signNewClocks);
            unsent.add(new Writes(
                    stream, writesSent, false, blocks.stream().map(Block::bytes).toList()));
        }
    }

    private void signNewClocks(Block block) {
        ClockMap unsigned = ClockMap.of(block.ranges().lastTags().stream()
                .filter(last -> signed.headTick(last.clock()) == 0)
                .map(last -> new Tag(last.clock(), SIGNED_TICKS))
                .toList());
        if (!unsigned.isEmpty()) {
            signed = signed.union(unsigned);
            peer.send(new Signed(coder.write(SignedMap.sign(signed, signatures), new SignedMapCoder.Changes())));
        }
    }

    void flush() {
        unsent.forEach(peer::send);
        unsent.clear();
    }

    /** Returns once the depot has confirmed all that was sent. */
    @Override
    public void close() throws IOException {
        try (peer) {
            flush();
            for (long confirmed = 0; confirmed < messages; ) {
                confirmed = peer.await(Ack.class).messages();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
