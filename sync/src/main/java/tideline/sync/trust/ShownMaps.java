package tideline.sync.trust;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;

/**
 * The signed maps that one train has shown, on this link or an earlier one, and when each begins to count.
 *
 * <p>A signed map says that writes exist, and not what they are, so a thief could send others under their tags. It
 * therefore counts only once this replica's usual sources have had their chance to bring those writes. For a train that
 * leaves the word of the neighbour that it follows. A depot goes further: it takes writes on the strength of a map only once
 * no other depot can have them. On the loop.
 */
final class ShownMaps {
    /** Long enough for a write to cross the links between depots. */
    private static final long SOURCES_LEAD_MILLIS = 3_000;

    /** Long enough for a depot to find out that it is cut off, or for a returning depot to announce what it holds. */
    private static final long DEPOTS_LEAD_MILLIS = 20_000;

    private static final int MOST_PENDING = 256;
    private static final int FEW_MAPS = 16;

    private final Environment env;
    private final Session train;
    private final Trust trust;
    private final Deque<PendingMap> pending = new ArrayDeque<>();
    private final SignedMaps counted = new SignedMaps();

    /** Those that are counted, and not yet believed. */
    private final Deque<PendingMap> awaitingDepots = new ArrayDeque<>();

    private final SignedMaps believed = new SignedMaps();

    /** @param earlier what {@link #unfinished} gave as the train's last link ended */
    ShownMaps(Trust trust, Session train, List<PendingMap> earlier) {
        env = trust.env();
        this.train = train;
        this.trust = trust;
        pending.addAll(earlier);
    }

    /** The maps that show writes to exist. */
    SignedMaps counted() {
        return counted;
    }

    /** The maps whose writes may be taken from this train. */
    SignedMaps believed() {
        return believed;
    }

    /** Whether the maps that have yet to count will cover all these tags. */
    boolean arePending(ClockMap tags) {
        return cover(pending, tags);
    }

    /** Whether these writes wait only for the other depots to have had their chance. */
    boolean awaitDepots(ClockMap tags) {
        return !awaitingDepots.isEmpty() && cover(awaitingDepots, tags);
    }

    /** Whether a depot has signed for writes that this replica lacks, although they have had the time to arrive. */
    boolean proveThisIsBehind() {
        return !env.logged().covers(counted.byDepots())
                || pending.stream()
                        .anyMatch(map -> map.signed().isByDepot()
                                && env.nowMillis() - map.arrivedMillis() >= SOURCES_LEAD_MILLIS
                                && !env.logged().covers(map.signed().writes()));
    }

    void add(SignedMap signed) {
        append(new PendingMap(env.nowMillis(), signed), pending);
        review();
    }

    void review() {
        while (pending.peek() instanceof PendingMap next
                && trust.sources().stream()
                        .filter(this::isBetterSource)
                        .allMatch(source -> hasHadItsChance(source, next))) {
            if (keep(pending.remove().signed(), counted)
                    && !env.logged().covers(next.signed().writes())) {
                append(next, awaitingDepots);
            }
        }
        while (awaitingDepots.peek() instanceof PendingMap next && haveDepotsHadTheirChance(next)) {
            keep(awaitingDepots.remove().signed(), believed);
        }
    }

    /**
     * The maps whose writes have yet to arrive. They keep the time that they have waited, but not their approval, since there
     * may be a better source by the time of the next link.
     */
    List<PendingMap> unfinished() {
        long leadBeganMillis = env.nowMillis() - (env.isDepot() ? DEPOTS_LEAD_MILLIS : SOURCES_LEAD_MILLIS);
        List<PendingMap> waiting =
                Stream.concat(awaitingDepots.stream(), pending.stream()).toList();
        var waited = new SignedMaps();
        believed.all().forEach(waited::add);
        waiting.stream().filter(map -> map.arrivedMillis() <= leadBeganMillis).forEach(map -> waited.add(map.signed()));
        return Stream.concat(
                        waited.all().stream().map(signed -> new PendingMap(leadBeganMillis, signed)),
                        waiting.stream().filter(map -> map.arrivedMillis() > leadBeganMillis))
                .filter(map -> !env.logged().covers(map.signed().writes()))
                .toList();
    }

    private boolean keep(SignedMap signed, SignedMaps maps) {
        boolean isNews = maps.add(signed);
        if (isNews && maps.all().size() > FEW_MAPS) {
            maps.retainFor(tag -> !env.logged().covers(tag));
        }
        return isNews;
    }

    private static void append(PendingMap map, Deque<PendingMap> queue) {
        if (queue.size() >= MOST_PENDING) {
            // The latest is most like the one before it, which then has nothing of its own to say.
            queue.removeLast();
        }
        queue.add(map);
    }

    private static boolean cover(Deque<PendingMap> maps, ClockMap tags) {
        return tags.heads().stream()
                .allMatch(tag ->
                        maps.stream().anyMatch(map -> map.signed().writes().headTick(tag.clock()) >= tag.tick()));
    }

    /** An operator who accepts a loss has said not to wait for absent depots. */
    private boolean haveDepotsHadTheirChance(PendingMap map) {
        // If no depot is bootstrapped, the whole fleet waits for this train, and each refill from it takes a turn.
        long leadMillis = trust.isRefilledByTrains() ? SOURCES_LEAD_MILLIS : DEPOTS_LEAD_MILLIS;
        return !env.isDepot()
                || trust.isOnlyDepot()
                || train.inbound().isLastResort()
                || Math.max(map.arrivedMillis(), trust.allInReachSinceMillis()) <= env.nowMillis() - leadMillis;
    }

    private boolean isBetterSource(Session other) {
        return env.isDepot() || (other.isWanted() && !train.isWanted());
    }

    private boolean hasHadItsChance(Session source, PendingMap map) {
        return env.nowMillis() - map.arrivedMillis() >= SOURCES_LEAD_MILLIS
                && (source.inbound().hasFailed()
                        || source.inbound().missingWrites() <= env.tuning().liveWrites());
    }
}
