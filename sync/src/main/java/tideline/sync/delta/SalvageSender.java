package tideline.sync.delta;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Salvager;
import tideline.sync.custody.PeerCustody;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.Role;
import tideline.sync.stream.SendWindow;
import tideline.sync.wire.Message.SalvageOffer;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/**
 * Sends a peer this replica's earlier writes straight from a log that was set aside, before it gets any from the new one.
 * The new log can take them only once it has all that they followed, which may need a whole snapshot, or room. The peer
 * usually has that already.
 *
 * <p>Afterwards all is as if they had been sent just before the damage, and the acknowledgement lost. On the loop.
 */
public final class SalvageSender {
    private enum Phase {
        READY,
        /** A lane is reading, packing or saving, and may have {@link #held}. */
        WORKING,
        /** There is no more that this peer needs, or could take. */
        DRAINED,
        CLOSED
    }

    private final Environment env;
    private final Peer peer;
    private final long stream;
    private final Salvager salvager;
    private final Confirmations confirmations;
    private final PeerCustody custody;

    /** With all that it has been sent. */
    private final CausalContext held;

    /** Each message's note is the writes of this replica's in it. */
    private final SendWindow<ClockMap> window;

    /** Of one segment. */
    private final Deque<Block> unsent = new ArrayDeque<>();

    private Phase phase = Phase.READY;

    /** Makes the offer. */
    public SalvageSender(
            Environment env,
            Peer peer,
            long stream,
            CausalContext held,
            Salvager salvager,
            Confirmations confirmations,
            PeerCustody custody) {
        this.custody = custody;
        this.env = env;
        this.peer = peer;
        this.stream = stream;
        this.held = held;
        this.salvager = salvager;
        this.confirmations = confirmations;
        window = new SendWindow<>(env.tuning().minWindowBytes());
        peer.send(new SalvageOffer(stream, salvager.known()));
    }

    /** Its answer to the offer. */
    public void notePeerHolds(ClockMap part) {
        MalformedException.unless(!window.isOpen(), "a late answer to an offer");
        held.add(part);
    }

    /** @param onTaken is given the writes of this replica's that the peer has now logged */
    public void onAck(long messages, Consumer<ClockMap> onTaken) {
        window.confirm(messages, env.nowMillis(), onTaken.andThen(salvager::noteTaken));
    }

    public void pump() {
        if (phase != Phase.READY || !window.hasRoom() || !peer.isWritable()) {
            return;
        }
        if (!unsent.isEmpty()) {
            pack();
        } else if (held.covers(salvager.overtakable()) || needsScheduling()) {
            phase = Phase.DRAINED;
        } else {
            phase = Phase.WORKING;
            salvager.readFor(held, this::onRead);
        }
    }

    /** Whether the peer has logged all that it can be sent. */
    public boolean isOver() {
        return phase == Phase.DRAINED && window.isEmpty();
    }

    public boolean isClosed() {
        return phase == Phase.CLOSED;
    }

    public void close() {
        phase = Phase.CLOSED;
        unsent.clear();
    }

    /** This stream takes no turns at a depot's link, and cannot be compacted, so it must not bring a train hours of log. */
    private boolean needsScheduling() {
        return env.isDepot()
                && peer.role() == Role.TRAIN
                && held.countMissing(salvager.known()) > env.tuning().liveWrites();
    }

    private void onRead(List<Block> blocks) {
        if (phase == Phase.WORKING) {
            unsent.addAll(blocks);
            phase = blocks.isEmpty() ? Phase.DRAINED : Phase.READY;
            env.changed();
        }
    }

    /** A message depends only on what the peer holds, so one that a link was cut in can be resumed. */
    private void pack() {
        List<Block> next = new ArrayList<>();
        long bytes = 0;
        for (Block block : unsent) {
            if (bytes < env.tuning().minWindowBytes()) {
                next.add(block);
                bytes += block.bytes().length;
            }
        }
        var packer = new BlockPacker(env.lineage(), peer.name(), false, false);
        Supplier<BlockPacker.Batch> work =
                () -> packer.pack(new LogRead.Found(next, 0), held, confirmations, Integer.MAX_VALUE);
        phase = Phase.WORKING;
        env.loop().offload(Lane.BULK, work, this::onPacked);
    }

    private void onPacked(BlockPacker.Batch batch) {
        if (phase == Phase.WORKING && batch.read() instanceof LogRead.Found(var blocks, long _)) {
            salvager.noteLeaving(blocks, isNoted -> {
                if (phase == Phase.WORKING) {
                    phase = isNoted ? Phase.READY : Phase.DRAINED;
                    if (isNoted) {
                        send(blocks, batch.ownWrites());
                    }
                    env.changed();
                }
            });
        }
    }

    private void send(List<Block> blocks, ClockMap ownWrites) {
        unsent.removeIf(block -> held.covers(block.ranges()));
        window.sent(Blocks.sizeBytes(blocks), env.nowMillis(), ownWrites);
        confirmations.handedOut().add(ownWrites);
        env.counters().writesSent += Blocks.writeCount(blocks);
        custody.warnOf(confirmations.unsettled().among(blocks));
        peer.send(new Writes(
                stream, 0, !unsent.isEmpty(), blocks.stream().map(Block::bytes).toList()));
    }
}
