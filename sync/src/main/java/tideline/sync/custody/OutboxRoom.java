package tideline.sync.custody;

import java.util.List;
import tideline.base.disk.DiskFullException;
import tideline.log.outbox.Parcel;
import tideline.record.block.Blocks;
import tideline.sync.host.Environment;

/**
 * How much of the disk other replicas' parcels may take, so that they never cost a client its write. Beyond that the
 * replica falls behind. Each limit says how many times the outbox's two copies must fit in the room that is left.
 */
public enum OutboxRoom {
    /** Half of the free disk. */
    FOR_STREAMS(1),
    /** Less, since parcels whose needs never come must not keep out the writes that can be logged. */
    FOR_PARKING(2);

    private static final int COPIES = 2;

    private final int times;

    OutboxRoom(int times) {
        this.times = times;
    }

    /**
     * Blocks.
     *
     * @throws DiskFullException unless these parcels fit
     */
    public void require(List<Parcel> parcels, Environment env) {
        long bytes = env.outbox().sizeBytes()
                + parcels.stream()
                        .mapToLong(parcel -> Blocks.sizeBytes(parcel.blocks()))
                        .sum();
        if (!parcels.isEmpty() && env.storage().disk().usableBytes() < bytes * COPIES * times) {
            throw new DiskFullException("unsettled writes have taken their share of the disk");
        }
    }
}
