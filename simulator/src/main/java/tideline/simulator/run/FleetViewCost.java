package tideline.simulator.run;

import java.util.List;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/** Counts what the view of the whole fleet adds to the depots' links, in a run in which no replica restarts. */
final class FleetViewCost {
    /** What depots received, without framing: for the view, from other depots in all, and from anybody in all. */
    record Traffic(long viewMessages, long viewBytes, long bytesFromDepots, long messages, long bytes) {}

    private final Fleet fleet;
    private long viewMessages;
    private long viewBytes;
    private long messages;

    FleetViewCost(Fleet fleet) {
        this.fleet = fleet;
        fleet.network().eavesdrop((_, to, message) -> {
            if (to.settings().role() == Role.DEPOT) {
                count(message);
            }
        });
    }

    Traffic soFar() {
        long bytes = receivedBy(fleet.machinesThatAre(Role.DEPOT));
        long fromTrains = fleet.machinesThatAre(Role.TRAIN).stream()
                .mapToLong(train -> train.status().sent().bytes())
                .sum();
        return new Traffic(viewMessages, viewBytes, bytes - fromTrains, messages, bytes);
    }

    private void count(Message message) {
        messages++;
        if (message instanceof Message.FleetNews || message instanceof Message.RunsRelease) {
            viewMessages++;
            viewBytes += new Codec().encode(message)[0].length;
        }
    }

    private static long receivedBy(List<Machine> machines) {
        return machines.stream()
                .mapToLong(machine -> machine.status().received().bytes())
                .sum();
    }
}
