package tideline.sync.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tideline.sync.host.Environment;
import tideline.sync.state.MetTargets;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Member;
import tideline.sync.wire.StateMessage.Met;
import tideline.sync.wire.StateMessage.Unmet;
import tideline.sync.wire.Target;

/** Passes a depot's targets to one peer, apart from those whose holders the peer hears itself. */
final class TargetRelay {
    /** Until then a train is told only that its depot is behind. Most targets are met sooner, and each is a whole map. */
    private static final long LASTING_MILLIS = 1_000;

    /** A met target ends only those that were announced before its run was last known to be alive, so that is told again. */
    private static final long RETELL_MILLIS = 5_000;

    private final Environment env;
    private final Link link;
    private final StateMemory memory;
    private final Predicate<String> isFirstHand;

    /** Those that are unmet, and have not grown since they were sent. */
    private final List<Target> told = new ArrayList<>();

    private final Map<Target, Long> toldAliveMillis = new HashMap<>();
    private int turn;

    TargetRelay(Environment env, Link link, StateMemory memory, Predicate<String> isFirstHand) {
        this.env = env;
        this.link = link;
        this.memory = memory;
        this.isFirstHand = isFirstHand;
    }

    /** What the peer has yet to be told. */
    List<Target> untold() {
        return untoldAmong(memory.backlogs().all());
    }

    void tellAll() {
        untold().forEach(this::tell);
    }

    /** For a train, which gets one target at a time. */
    void tellNext() {
        List<Target> untold = untoldAmong(memory.backlogs().olderThan(LASTING_MILLIS));
        if (!untold.isEmpty()) {
            tell(untold.get(Math.floorMod(turn++, untold.size())));
        }
    }

    void tellMet() {
        List<MetTargets.Known> met = memory.met()
                .all()
                .filter(each -> !isFirstHand.test(each.target().holder()))
                .toList();
        if (met.stream().anyMatch(this::isNews)) {
            toldAliveMillis.clear();
            met.forEach(each -> toldAliveMillis.put(each.target(), each.aliveMillis()));
            List<Met.Entry> entries = met.stream()
                    .map(each ->
                            new Met.Entry(each.target(), Math.min(Member.MOST, env.nowMillis() - each.aliveMillis())))
                    .toList();
            link.send(new Met(entries, env.newest()));
        }
    }

    private boolean isNews(MetTargets.Known met) {
        return toldAliveMillis.getOrDefault(met.target(), Long.MIN_VALUE) <= met.aliveMillis() - RETELL_MILLIS;
    }

    private List<Target> untoldAmong(List<Target> targets) {
        if (memory.backlogs().isEmpty()) {
            told.clear();
            return List.of();
        }
        return targets.stream()
                .filter(each -> !isFirstHand.test(each.holder()) && !told.contains(each))
                .toList();
    }

    private void tell(Target target) {
        told.retainAll(memory.backlogs().all());
        told.add(target);
        link.send(new Unmet(target, memory.backlogs().ageMillisOf(target)));
    }
}
