package tideline.simulator.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/**
 * Finds the replicas whose links bring new writes as fast as they can. The narrowest links of a run take ten small messages a
 * second, which is little more than its load needs, so no replica could clear a long backlog over one in a minute.
 */
final class FullLinkWatch {
    private static final long SAMPLE_MILLIS = 10;

    /** Until then a depot may be catching up itself. */
    private static final long SECOND_HALF_MILLIS = 30_000;

    /** A sender prepares its next message only once the socket has room, so none is full all the time. */
    private static final long FULL_MILLIS = 24_000;

    /** What has reached one replica. */
    private static final class Intake {
        final long writesBefore;
        final long bytesBefore;
        long fullMillis;
        long messages;
        long blockBytes;

        Intake(long writesBefore, long bytesBefore) {
            this.writesBefore = writesBefore;
            this.bytesBefore = bytesBefore;
        }
    }

    private final Fleet fleet;
    private final Map<Machine, Intake> intakes = new HashMap<>();
    private boolean isOver;

    /** Watches the second half of the minute that begins now. */
    FullLinkWatch(Fleet fleet) {
        this.fleet = fleet;
        fleet.timeline().after(SECOND_HALF_MILLIS, this::begin);
    }

    /** Ends the watch. Returns whether some replicas are not current, and each of them is held back by its link. */
    boolean end() {
        isOver = true;
        List<Machine> lagging = fleet.machines().stream()
                .filter(machine -> !machine.isUp() || machine.state() != ReplicaState.CURRENT)
                .toList();
        return !lagging.isEmpty() && lagging.stream().allMatch(this::isHeldBackByLink);
    }

    /** Writes that are sent twice, and loops of other messages, would fill a socket too. */
    private boolean isHeldBackByLink(Machine machine) {
        return machine.isUp()
                && intakes.get(machine) instanceof Intake intake
                && intake.fullMillis >= FULL_MILLIS
                && othersWritesAt(machine) - intake.writesBefore >= intake.messages
                && 2 * intake.blockBytes > bytesReceivedBy(machine) - intake.bytesBefore;
    }

    private void begin() {
        if (isOver) {
            return;
        }
        fleet.machines().stream()
                .filter(Machine::isUp)
                .forEach(
                        machine -> intakes.put(machine, new Intake(othersWritesAt(machine), bytesReceivedBy(machine))));
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof Message.Writes writes
                    && !writes.blocks().isEmpty()
                    && intakes.get(to) instanceof Intake intake) {
                intake.messages++;
                writes.blocks().forEach(block -> intake.blockBytes += block.length);
            }
        });
        sample();
    }

    private void sample() {
        if (!isOver) {
            fleet.machines().stream()
                    .flatMap(machine -> machine.sockets().stream())
                    .filter(socket -> !socket.isWritable())
                    .map(Socket::remote)
                    .distinct()
                    .forEach(receiver -> {
                        if (intakes.get(receiver) instanceof Intake intake) {
                            intake.fullMillis += SAMPLE_MILLIS;
                        }
                    });
            fleet.timeline().after(SAMPLE_MILLIS, this::sample);
        }
    }

    private int othersWritesAt(Machine machine) {
        return machine.held().size()
                - fleet.ledger().writtenBy(machine.toString(), machine.held()).size();
    }

    private static long bytesReceivedBy(Machine machine) {
        return machine.status().received().bytes();
    }
}
