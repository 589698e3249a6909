package tideline.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.WriteSet;

/**
 * Writes that a disk can give only to a replica that holds others: a parcel, what can be read of a log that was set aside, or
 * the whole blocks in a scoped train's log. They are read
 * from a copy of the disk, so the machine may be down, and no fault that lies in wait is set off.
 *
 * @param needs what a log must hold once it has taken these writes
 * @param isAbandoned whether {@code accept-loss} has left them for {@code tideline salvage} to print
 */
record KeptWrites(WriteSet writes, WriteSet needs, boolean isAbandoned) {
    static List<KeptWrites> on(Machine machine, Ledger ledger) {
        // A scoped train offers no parcel that it knows to be settled, and may have no stream that could bring its
        // writes.
        Stream<KeptWrites> parcels = parcelsOn(machine, ledger).stream()
                .filter(parcel -> !machine.isScoped()
                        || !ledger.needingParcels(parcel.writes()).isEmpty());
        return Stream.of(parcels, salvageOn(machine, ledger), inScopedLogOf(machine, ledger))
                .flatMap(kept -> kept)
                .toList();
    }

    static WriteSet parkedOn(Machine machine, Ledger ledger) {
        return writesOf(parcelsOn(machine, ledger)).minus(machine.held());
    }

    static List<KeptWrites> parcelsOn(Machine machine, Ledger ledger) {
        List<KeptWrites> parcels = new ArrayList<>();
        // A parcel whose fsync failed stays visible until the next power cut, and is no copy to rely on.
        var folder = new Subfolder(machine.disk().durableCopy(), DiskImage.OUTBOX);
        try (Outbox outbox = Outbox.open(folder, new Lineage(), machine.limits().segmentBytes())) {
            outbox.forEach(entry -> {
                Parcel parcel = entry.parcel();
                parcels.add(of(parcel.blocks().stream(), parcel.needs().union(parcel.lastTags()), false, ledger));
            });
        }
        return parcels;
    }

    static WriteSet writesOf(List<KeptWrites> kept) {
        return WriteSet.union(kept.stream().map(KeptWrites::writes).toList());
    }

    boolean canFollow(WriteSet held) {
        return !isAbandoned && held.plus(writes).containsAll(needs);
    }

    private static Stream<KeptWrites> inScopedLogOf(Machine machine, Ledger ledger) {
        if (!machine.isScoped()) {
            return Stream.empty();
        }
        try (Log log = Log.open(machine.disk().copy(), new Lineage(), machine.limits())) {
            WriteSet needs = ledger.claimedBy(log.servable().oldest());
            return Stream.of(new KeptWrites(machine.held().minus(needs), needs, false));
        }
    }

    private static Stream<KeptWrites> salvageOn(Machine machine, Ledger ledger) {
        var nothing = new CausalContext(new Lineage(), ClockMap.EMPTY);
        return machine.salvage().stream()
                .map(disk -> new SalvagedLog(disk.copy()))
                .map(log -> of(
                        log.unplaced(nothing),
                        log.known(),
                        log.isAbandoned() && ledger.wasLossAcceptedAt(machine.toString()),
                        ledger));
    }

    private static KeptWrites of(Stream<Block> blocks, ClockMap needs, boolean isAbandoned, Ledger ledger) {
        // A crash can leave a last commit that the ledger has yet to see on a disk. Nobody has been told of it.
        List<Tag> tags = blocks.flatMap(block -> block.writes().stream())
                .map(Write::tag)
                .filter(ledger::wasLogged)
                .toList();
        // Such a commit may be all that the needs name of a clock, whose other writes still follow their past.
        return new KeptWrites(
                WriteSet.of(tags.stream().mapToInt(ledger::numberOf)),
                ledger.claimedBy(needs.where(ledger::wasLogged).union(ClockMap.of(tags))),
                isAbandoned);
    }
}
