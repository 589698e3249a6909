package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;
import tideline.sync.host.Environment;
import tideline.sync.host.Scopes;
import tideline.sync.host.Storage;

/**
 * Makes parcels from a scoped replica's log, when its outbox lacks them. Only its own writes will do. Another writer's may have
 * been blind, and were logged here without the removals that lie outside the scope.
 */
final class ScopedParcels {
    private ScopedParcels() {}

    /**
     * What the outbox keeps of the parcels that some deliveries make. A peer's whole blocks stay whole, since the replica may
     * have taken its scope while they waited for the commit lane.
     */
    static List<Parcel> toKeep(List<Parcel> made, List<RemoteBatch> deliveries, Environment env) {
        boolean areWholeFromPeers = deliveries.stream()
                .filter(batch -> !batch.unsettled().isNone())
                .allMatch(batch ->
                        batch.origin().isFromPeer() && batch.blocks().stream().noneMatch(Block::isSparse));
        return areWholeFromPeers || !Scopes.isScoped(env)
                ? made
                : made.stream()
                        .flatMap(parcel -> of(parcel, env.name(), env.storage()).stream())
                        .toList();
    }

    /** In place of a parcel of blocks that were taken back from a damaged log. */
    private static List<Parcel> of(Parcel whole, String writer, Storage storage) {
        List<Parcel> parcels = new ArrayList<>();
        ClockMap before = whole.needs();
        for (Block block : whole.blocks()) {
            parcels.addAll(of(block, before, new TickSet(), writer, storage));
            before = before.advance(block.ranges());
        }
        return parcels;
    }

    /** @param before the log's map before the block */
    static List<Parcel> of(Block block, ClockMap before, TickSet kept, String writer, Storage storage) {
        // Own writes are joined with sparse blocks only once a depot has them.
        List<Write> own = block.isSparse()
                ? List.of()
                : block.writes().stream()
                        .filter(write -> !kept.contains(write.tag())
                                && writer.equals(
                                        storage.lineage().writerOf(write.tag().clock())))
                        .toList();
        RangeSet held = storage.store().scope().held();
        List<Parcel> parcels = new ArrayList<>();
        ClockMap needs = before.union(ClockMap.of(block.ranges().lastTags())
                .where(last -> !writer.equals(storage.lineage().writerOf(last.clock()))));
        for (int from = 0; from < own.size(); ) {
            long clock = own.get(from).tag().clock();
            List<Write> writes = own.stream()
                    .skip(from)
                    .takeWhile(write -> write.tag().clock() == clock)
                    .toList();
            boolean isBlind = writes.stream().anyMatch(write -> !held.contains(write.key()));
            parcels.add(Parcel.ofCommit(needs, Blocks.encode(writes, storage.lineage()), Parcel.NO_HASH, isBlind));
            needs = needs.union(parcels.getLast().lastTags());
            from += writes.size();
        }
        return parcels;
    }
}
