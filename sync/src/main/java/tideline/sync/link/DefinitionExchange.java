package tideline.sync.link;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tideline.clock.ClockMap;
import tideline.sync.catchup.Outbound;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.Ancestors;
import tideline.sync.wire.Message.DefinitionNews;
import tideline.sync.wire.Message.Fingerprints;
import tideline.sync.wire.Message.Fingerprints.Fingerprint;
import tideline.sync.wire.Message.Lacking;
import tideline.sync.wire.Peer;

/**
 * Finds the writes that a source takes this replica to hold, and that it does not. That happens only if a thief has given
 * a clock parents at one end that it does not have at the other. The source is then told what is {@link Lacking}.
 *
 * <p>It may show as a block or a snapshot that does not follow from what is held. Otherwise only the heads' fingerprints show it, and those are compared
 * again and again between depots, and with a train when it hears of a revocation.
 */
public final class DefinitionExchange implements LinkFeature {
    /** Long enough for the two ends to have each other's clocks. It doubles each time. */
    private static final long FIRST_WAIT_MILLIS = 3_000;

    private static final long LONGEST_WAIT_MILLIS = 600_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Environment env;
    private final Peer peer;
    private final Outbound outbound;
    private final BooleanSupplier isFar;

    /** By the name of the peer that has them. A hole ends its link, so these outlast it. */
    private final Map<String, ClockMap> holes;

    private ClockMap lacking;
    private ClockMap told = ClockMap.EMPTY;
    private long revocationsDigest;
    private long waitMillis = FIRST_WAIT_MILLIS;
    private long dueMillis;
    private boolean hadJudgedBelowCutoff;

    public DefinitionExchange(
            Environment env, Peer peer, Outbound outbound, BooleanSupplier isFar, Map<String, ClockMap> holes) {
        this.env = env;
        this.peer = peer;
        this.outbound = outbound;
        this.isFar = isFar;
        this.holes = holes;
        revocationsDigest = env.host().revocations().digest();
        ClockMap hole = holes.remove(peer.name());
        lacking = hole == null ? ClockMap.EMPTY : hole;
        dueMillis =
                hole != null ? env.nowMillis() : peer.kind().isBetweenDepots() ? env.nowMillis() + waitMillis : NEVER;
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(DefinitionNews.class, this::on);
    }

    /** Its messages are not held back for room. */
    @Override
    public void onWritable() {}

    /** Before each request, so that the source judges it by the latest word. */
    @Override
    public void pump() {
        lacking = lacking.isEmpty() ? lacking : unheldAmong(lacking);
        if (!lacking.equals(told)) {
            told = lacking;
            peer.send(new Lacking(lacking));
        }
        long digest = env.host().revocations().digest();
        // A map that seems to stand for too little would bring the peer one useless snapshot after another.
        boolean mayBeMisjudged = digest != 0 && outbound.hasJudgedBelowCutoff() && !hadJudgedBelowCutoff;
        hadJudgedBelowCutoff = outbound.hasJudgedBelowCutoff();
        if (digest != revocationsDigest || mayBeMisjudged) {
            revocationsDigest = digest;
            waitMillis = FIRST_WAIT_MILLIS;
            dueMillis = Math.min(dueMillis, env.nowMillis() + waitMillis);
        }
        // A far link's fingerprints wait, since the tree's links join all depots and compare them.
        if (env.nowMillis() >= dueMillis && !isFar.getAsBoolean()) {
            waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
            dueMillis = peer.kind().isBetweenDepots() ? env.nowMillis() + waitMillis : NEVER;
            sendFingerprints();
        }
    }

    /** The link is ending for a block or a snapshot that was refused, which needed at least these writes before it. */
    void onRefused(ClockMap missing) {
        holes.put(peer.name(), unheldAmong(missing));
    }

    private void on(DefinitionNews news) {
        switch (news) {
            case Lacking(var writes) -> outbound.noteLacking(writes);
            case Fingerprints(var heads) -> {
                List<Long> differing = heads.stream()
                        .filter(head ->
                                isHeld(head.clock()) && env.lineage().fingerprintOf(head.clock()) != head.hash())
                        .map(Fingerprint::clock)
                        .limit(Ancestors.MOST_WRITES)
                        .toList();
                if (!differing.isEmpty()) {
                    peer.send(new Ancestors(differing, ancestorsOf(differing)));
                }
            }
            case Ancestors(var clocks, var writes) -> {
                outbound.noteAncestors(writes);
                lacking = unheldAmong(writes.union(lacking));
                if (!clocks.isEmpty()) {
                    List<Long> held = clocks.stream().filter(this::isHeld).toList();
                    peer.send(new Ancestors(List.of(), ancestorsOf(held)));
                }
                env.changed();
            }
        }
    }

    private void sendFingerprints() {
        peer.send(new Fingerprints(env.newest().heads().stream()
                .limit(Fingerprints.MOST_HEADS)
                .map(head -> new Fingerprint(head.clock(), env.lineage().fingerprintOf(head.clock())))
                .toList()));
    }

    private ClockMap ancestorsOf(List<Long> clocks) {
        return env.lineage().ancestorsOf(clocks, Ancestors.MOST_WRITES);
    }

    /** If there are too many, the next hole or comparison finds the rest. */
    private ClockMap unheldAmong(ClockMap writes) {
        return ClockMap.of(writes.heads().stream()
                .filter(write -> !env.logged().covers(write))
                .limit(Lacking.MOST_WRITES)
                .toList());
    }

    private boolean isHeld(long clock) {
        return env.lineage().knows(clock) && env.logged().covers(clock, 1);
    }
}
