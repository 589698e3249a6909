package tideline.sync.commit;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.ParcelMessage.Unsettled;
import tideline.sync.wire.Peer;

/**
 * Verified blocks from a peer, on their way into the log.
 *
 * @param unsettled those of the writes that must be saved as a parcel too
 * @param backlog whether much more is on its way, so that applying can wait for a larger batch
 */
public record RemoteBatch(
        Origin origin, List<Block> blocks, Unsettled unsettled, boolean backlog, Consumer<Outcome> done) {
    /** The stream that they came by. Its deliveries are logged in order, and none after one is rejected. */
    public interface Origin {
        boolean isClosed();

        /** The depot that sent them, if one did. */
        default @Nullable Peer depot() {
            return null;
        }

        /** False if this replica made them or has taken them back from a damaged log. */
        default boolean isFromPeer() {
            return false;
        }
    }

    public sealed interface Outcome {}

    /** @param logEnd the blocks' writes are all durable here, before this position */
    public record Logged(List<Block> fresh, long duplicates, long logEnd) implements Outcome {}

    /** The peer sent what no correct replica would. */
    public record Rejected(String reason) implements Outcome {}

    long sizeBytes() {
        return Blocks.sizeBytes(blocks);
    }
}
