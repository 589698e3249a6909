package tideline.simulator.world;

import java.util.function.BiConsumer;
import tideline.sync.model.ReplicaEvent;

/** Now and then a running replica finds its store damaged, and replaces it as a server would, amid the other faults. */
public final class BadBlocks {
    private static final int LONGEST_GAP_MILLIS = 30_000;

    private final Fleet fleet;
    private final BiConsumer<Integer, Runnable> later;

    /** @param later runs an action after so many milliseconds, unless the faults have ended */
    public BadBlocks(Fleet fleet, BiConsumer<Integer, Runnable> later) {
        this.fleet = fleet;
        this.later = later;
    }

    public void start() {
        fleet.listen((machine, event) -> {
            if (event instanceof ReplicaEvent.StoreGivenUp && machine.hasBadBlock()) {
                fleet.timeline().after(0, () -> {
                    if (machine.hasBadBlock()) {
                        fleet.tell(() -> "NEW_STORE " + machine);
                        machine.replaceStore();
                    }
                });
            }
        });
        strikeLater();
    }

    private void strikeLater() {
        later.accept(fleet.random().nextInt(LONGEST_GAP_MILLIS), () -> {
            Machine victim = fleet.anyMachine();
            if (victim.isUp() && !victim.equals(fleet.machines().getFirst()) && !victim.hasBadBlock()) {
                fleet.tell(() -> "BAD_BLOCK " + victim);
                victim.meetBadBlock();
            }
            strikeLater();
        });
    }
}
