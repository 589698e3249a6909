package tideline.lab.bench;

import java.io.IOException;
import java.util.List;
import tideline.clock.Lineage;
import tideline.clock.Verdict;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.History;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.Ruling;
import tideline.sync.wire.Message.Writes;

/**
 * Carries the prepared history on, live, over a link to the depot. Writes sent through the depot's HTTP API would all
 * have one writer's tag, and so be far cheaper to ship than a fleet's.
 */
final class FleetFeed implements AutoCloseable {
    /** As often as one depot sends to another. */
    private static final int BLOCKS_PER_SECOND = 25;

    private final Site site;
    private final History history;
    private final Lineage lineage;
    private final StandIn peer;
    private final long stream;
    private final Paced paced;
    private long messages;
    private volatile long writesSent;

    FleetFeed(Site site, Past past, ReplicaProcess depot) throws IOException, InterruptedException {
        this.site = site;
        this.history = past.history();
        this.lineage = past.lineage();
        this.peer = new StandIn(site, "rest-of-fleet");
        peer.link(depot, past.map());
        peer.beat(true);
        this.stream = peer.await(Request.class).stream();
        peer.send(new Ruling(stream, new Verdict(Verdict.Kind.CURRENT, 0), 0, 0, false));
        peer.await(Ack.class);
        this.paced = new Paced(BLOCKS_PER_SECOND, () -> {
            sendNext();
            return () -> {};
        });
    }

    long writesSent() {
        return writesSent;
    }

    /** Returns once the depot has confirmed all that was sent. */
    @Override
    public void close() throws IOException {
        try (peer) {
            paced.close();
            for (long confirmed = 0; confirmed < messages; ) {
                confirmed = peer.await(Ack.class).messages();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void sendNext() {
        List<Write> writes =
                history.next(Math.ceilDiv(site.rate(), BLOCKS_PER_SECOND)).get();
        writes.stream().filter(write -> site.expected().samples(write.key())).forEach(site.expected()::prepared);
        List<byte[]> blocks =
                Blocks.encode(writes, lineage).stream().map(Block::bytes).toList();
        long through = writesSent + writes.size();
        peer.send(new Writes(stream, through, false, blocks));
        writesSent = through;
        if (++messages % BLOCKS_PER_SECOND == 0) {
            peer.beat(true);
        }
    }
}
