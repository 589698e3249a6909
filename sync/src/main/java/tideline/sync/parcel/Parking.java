package tideline.sync.parcel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import tideline.log.outbox.Parcel;
import tideline.record.block.Blocks;
import tideline.sync.custody.OutboxRoom;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Saves peers' parcels in the outbox. Whatever arrives during one save shares the next, up to about a message's worth, so
 * that a client's commit never waits long for the lane. It waits for nothing else, not even a snapshot's install. On the loop.
 */
final class Parking {
    private static final long RETRY_MILLIS = 20;

    /** How long a peer depot's parcels wait for those before them to be admitted. */
    private static final long PATIENCE_MILLIS = 400;

    private record Arrival(List<Parcel> parcels, boolean isFromPeerDepot, long atMillis, Consumer<Boolean> then) {}

    private final Environment env;
    private final ParkedParcels parked;
    private final OutboxRoom room;
    private final Deque<Arrival> waiting = new ArrayDeque<>();
    private boolean isSaving;

    Parking(Environment env, ParkedParcels parked, OutboxRoom room) {
        this.room = room;
        this.env = env;
        this.parked = parked;
    }

    /** @param then is told whether there was room */
    void park(List<Parcel> parcels, boolean isFromPeerDepot, Consumer<Boolean> then) {
        if (parcels.isEmpty()) {
            then.accept(true);
            return;
        }
        waiting.add(new Arrival(parcels, isFromPeerDepot, env.nowMillis(), then));
        saveNext();
    }

    private void saveNext() {
        if (isSaving || waiting.isEmpty()) {
            return;
        }
        List<Arrival> group = new ArrayList<>();
        List<Parcel> parcels = new ArrayList<>();
        // The two kinds have different limits, so they never share a save.
        boolean isFromPeerDepot = waiting.element().isFromPeerDepot();
        for (long bytes = 0;
                bytes < env.tuning().readBytes()
                        && waiting.peek() instanceof Arrival next
                        && next.isFromPeerDepot() == isFromPeerDepot; ) {
            group.add(waiting.remove());
            for (Parcel parcel : group.getLast().parcels()) {
                parcels.add(parcel);
                bytes += Blocks.sizeBytes(parcel.blocks());
            }
        }
        isSaving = true;
        env.loop()
                .offload(
                        Lane.COMMIT,
                        () -> room.mayPark(parcels, isFromPeerDepot) && tryToSave(parcels, isFromPeerDepot),
                        isSaved -> {
                            isSaving = false;
                            group.forEach(arrival -> conclude(arrival, isSaved));
                            saveNext();
                            env.changed();
                        });
    }

    /** A depot that is short of room parks one offer at a time, and a sender whose next offer is declined rests for a second. */
    private void conclude(Arrival arrival, boolean isSaved) {
        if (isSaved
                || !arrival.isFromPeerDepot()
                || parked.isEmpty()
                || env.nowMillis() - arrival.atMillis() >= PATIENCE_MILLIS) {
            arrival.then().accept(isSaved);
        } else {
            env.loop().schedule(RETRY_MILLIS, () -> {
                waiting.add(arrival);
                saveNext();
            });
        }
    }

    private boolean tryToSave(List<Parcel> parcels, boolean isFromPeerDepot) {
        boolean isSaved;
        do {
            isSaved = DiskRoom.suffices(() -> save(parcels));
        } while (!isSaved && isFromPeerDepot && room.borrow());
        return isSaved;
    }

    private void save(List<Parcel> parcels) {
        env.outbox().keep(parcels);
        parked.noteArrival();
        parked.review();
    }
}
