package tideline.simulator.world;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import tideline.simulator.model.WriteSet;

/** Tells the parcels that stay parked from those that a replica under load parks for a moment. */
final class StuckParcels {
    private static final long INTERVAL_MILLIS = 10_000;

    private final Fleet fleet;
    private Map<Machine, WriteSet> earlier = Map.of();
    private Map<Machine, WriteSet> latest = Map.of();
    private long nextLookMillis;

    StuckParcels(Fleet fleet) {
        this.fleet = fleet;
    }

    void look() {
        if (fleet.nowMillis() >= nextLookMillis) {
            nextLookMillis = fleet.nowMillis() + INTERVAL_MILLIS;
            earlier = latest;
            latest = fleet.machines().stream().filter(Machine::isUp).collect(toMap(machine -> machine, this::parkedAt));
        }
    }

    boolean areAt(Machine machine) {
        return machine.status().outbox().parkedWrites() > 0
                && !parkedAt(machine)
                        .within(earlier.getOrDefault(machine, WriteSet.EMPTY))
                        .isEmpty();
    }

    /** With the earlier writes of their clocks that the machine lacks. */
    WriteSet parkedAt(Machine machine) {
        return fleet.ledger().claimedBy(machine.process().outbox().lastTags()).minus(machine.held());
    }
}
