package tideline.lab.rig.scenario;

import static tideline.lab.rig.scenario.Action.BACKUP;
import static tideline.lab.rig.scenario.Action.CUT;
import static tideline.lab.rig.scenario.Action.DEAFEN;
import static tideline.lab.rig.scenario.Action.DEGRADE;
import static tideline.lab.rig.scenario.Action.FLAP;
import static tideline.lab.rig.scenario.Action.HEAL;
import static tideline.lab.rig.scenario.Action.KILL;
import static tideline.lab.rig.scenario.Action.MUTE;
import static tideline.lab.rig.scenario.Action.PAUSE;
import static tideline.lab.rig.scenario.Action.RESET;
import static tideline.lab.rig.scenario.Action.RESTORE;
import static tideline.lab.rig.scenario.Action.RESUME;
import static tideline.lab.rig.scenario.Action.START;
import static tideline.lab.rig.scenario.Action.WIPE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Draws overlapping faults from a seed. Each is undone, and a replica suffers one at a time. */
final class Chaos {
    /** What is done at first, and what is done some seconds later. */
    private record Fault(List<Action> first, List<Action> later) {}

    private static final List<Fault> FAULTS = List.of(
            new Fault(List.of(CUT), List.of(HEAL)),
            new Fault(List.of(CUT), List.of(KILL, HEAL, START)),
            new Fault(List.of(DEAFEN), List.of(HEAL)),
            new Fault(List.of(MUTE), List.of(HEAL)),
            new Fault(List.of(FLAP), List.of(HEAL)),
            new Fault(List.of(DEGRADE), List.of(HEAL)),
            new Fault(List.of(RESET), List.of(RESET)),
            new Fault(List.of(PAUSE), List.of(RESUME)),
            new Fault(List.of(KILL), List.of(START)),
            new Fault(List.of(KILL, START), List.of(KILL, START)),
            new Fault(List.of(KILL, WIPE), List.of(START)),
            new Fault(List.of(KILL, BACKUP, START), List.of(KILL, RESTORE, START)));

    /** Well past the ten seconds after which a silent link is down, and past a short retention. */
    private static final int LONGEST_FAULT_MILLIS = 25_000;

    private final List<String> replicas;
    private final Random random;

    Chaos(Layout layout, long seed) {
        this.replicas = layout.replicas();
        this.random = new Random(seed);
    }

    List<Step> draw(long fromMillis, long toMillis, long everyMillis) {
        List<Step> steps = new ArrayList<>();
        Map<String, Long> busyUntil = new HashMap<>();
        for (long at = fromMillis; at < toMillis; at += Math.max(1, everyMillis)) {
            String replica = replicas.get(random.nextInt(replicas.size()));
            if (busyUntil.getOrDefault(replica, -1L) < at) {
                Fault fault = FAULTS.get(random.nextInt(FAULTS.size()));
                long until = Math.min(toMillis, at + random.nextInt(LONGEST_FAULT_MILLIS));
                for (Action action : fault.first()) {
                    steps.add(Step.of(at, action, replica));
                }
                for (Action action : fault.later()) {
                    steps.add(Step.of(until, action, replica));
                }
                busyUntil.put(replica, until);
            }
        }
        return steps;
    }
}
