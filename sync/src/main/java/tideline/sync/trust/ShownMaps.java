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
 * therefore counts only once this replica's usual sources have had their chance to bring those writes. That leaves a train's
 * word for when there is nothing better: at a depot that is cut off, and from the neighbour that a train follows. On the loop.
 */
final class ShownMaps {
    /** Long enough for a write to cross the links between depots. */
    private static final long SOURCES_LEAD_MILLIS = 3_000;

    private static final int MOST_PENDING = 256;
    private static final int FEW_MAPS = 16;

    record Pending(long arrivedMillis, SignedMap signed) {}

    private final Environment env;
    private final Session train;
    private final List<Session> links;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final SignedMaps counted = new SignedMaps();

    /**
     * @param links kept up to date by the caller
     * @param earlier what {@link #unfinished} gave as the train's last link ended
     */
    ShownMaps(Environment env, Session train, List<Session> links, List<Pending> earlier) {
        this.env = env;
        this.train = train;
        this.links = links;
        pending.addAll(earlier);
    }

    SignedMaps counted() {
        return counted;
    }

    /** Whether the maps that have yet to count will cover all these tags. */
    boolean arePending(ClockMap tags) {
        return tags.heads().stream()
                .allMatch(tag ->
                        pending.stream().anyMatch(map -> map.signed().writes().headTick(tag.clock()) >= tag.tick()));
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
        if (pending.size() >= MOST_PENDING) {
            // The latest is most like the one before it, which then has nothing of its own to say.
            pending.removeLast();
        }
        pending.add(new Pending(env.nowMillis(), signed));
        review();
    }

    void review() {
        while (pending.peek() instanceof Pending next
                && links.stream().filter(this::isBetterSource).allMatch(source -> hasHadItsChance(source, next))) {
            if (counted.add(pending.remove().signed()) && counted.all().size() > FEW_MAPS) {
                counted.retainFor(tag -> !env.logged().covers(tag));
            }
        }
    }

    /**
     * The maps whose writes have yet to arrive. They keep the time that they have waited, but not their approval, since there
     * may be a better source by the time of the next link.
     */
    List<Pending> unfinished() {
        long leadBeganMillis = env.nowMillis() - SOURCES_LEAD_MILLIS;
        var waited = new SignedMaps();
        counted.all().forEach(waited::add);
        pending.stream().filter(map -> map.arrivedMillis() <= leadBeganMillis).forEach(map -> waited.add(map.signed()));
        return Stream.concat(
                        waited.all().stream().map(signed -> new Pending(leadBeganMillis, signed)),
                        pending.stream().filter(map -> map.arrivedMillis() > leadBeganMillis))
                .filter(map -> !env.logged().covers(map.signed().writes()))
                .toList();
    }

    private boolean isBetterSource(Session other) {
        return env.isDepot() || (other.isWanted() && !train.isWanted());
    }

    private boolean hasHadItsChance(Session source, Pending map) {
        return env.nowMillis() - map.arrivedMillis() >= SOURCES_LEAD_MILLIS
                && (source.inbound().hasFailed()
                        || source.inbound().missingWrites() <= env.tuning().liveWrites());
    }
}
