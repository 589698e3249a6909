package tideline.lab.rig.host;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.lab.rig.scenario.Step;
import tideline.testkit.link.Bottleneck;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/**
 * The link that one replica dials to one peer. A fault at either end acts on it, on the dialler's host, and it stays cut
 * until every fault that cut it has been healed.
 */
final class DialledLink {
    private static final Duration FLAP_SPELL = Duration.ofSeconds(3);
    private static final double DEGRADED_LOSS = 0.03;

    private final String dialler;
    private final String peer;
    private final LinkProxy proxy;
    private final Set<String> outCutBy = new HashSet<>();
    private final Set<String> backCutBy = new HashSet<>();
    private final Set<String> flappedBy = new HashSet<>();
    private final Set<String> degradedBy = new HashSet<>();

    DialledLink(String dialler, String peer, LinkProxy proxy) {
        this.dialler = dialler;
        this.peer = peer;
        this.proxy = proxy;
    }

    String dialler() {
        return dialler;
    }

    String peer() {
        return peer;
    }

    LinkProxy proxy() {
        return proxy;
    }

    boolean isCut() {
        return !outCutBy.isEmpty() && !backCutBy.isEmpty();
    }

    /** @param bottlenecks this host's, by the replicas behind each */
    void apply(Step step, Map<Set<String>, Bottleneck> bottlenecks) {
        String cause = step.replica() + "/" + step.peer();
        boolean isDialler = step.replica().equals(dialler);
        Set<String> saying = isDialler ? outCutBy : backCutBy;
        Set<String> hearing = isDialler ? backCutBy : outCutBy;
        switch (step.action()) {
            case CUT -> {
                saying.add(cause);
                hearing.add(cause);
            }
            case HEAL -> List.of(saying, hearing, flappedBy, degradedBy).forEach(causes -> causes.remove(cause));
            case FLAP -> flappedBy.add(cause);
            case DEGRADE -> degradedBy.add(cause);
            case MUTE -> saying.add(cause);
            case DEAFEN -> hearing.add(cause);
            case RESET -> proxy.reset();
            case SHAPE -> {
                proxy.shape(Direction.OUT, isDialler ? step.outward() : step.inward());
                proxy.shape(Direction.BACK, isDialler ? step.inward() : step.outward());
            }
            case SHARE -> {
                Bottleneck bottleneck = bottlenecks.computeIfAbsent(Set.copyOf(step.group()), _ -> new Bottleneck());
                bottleneck.setRates(
                        step.inward().megabitsPerSecond(), step.outward().megabitsPerSecond());
                proxy.share(bottleneck, isDialler);
            }
            case KILL, START, PAUSE, RESUME, WIPE, BACKUP, RESTORE, UPGRADE ->
                throw new IllegalArgumentException(step.toString());
        }
        proxy.setCut(Direction.OUT, !outCutBy.isEmpty());
        proxy.setCut(Direction.BACK, !backCutBy.isEmpty());
        proxy.lose(degradedBy.isEmpty() ? 0 : DEGRADED_LOSS);
        if (flappedBy.isEmpty()) {
            proxy.stopFlapping();
        } else {
            proxy.flap(FLAP_SPELL, FLAP_SPELL);
        }
    }
}
