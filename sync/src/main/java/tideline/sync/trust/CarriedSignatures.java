package tideline.sync.trust;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Signatures;

/**
 * The signed maps that a train keeps, by which it can hand others' writes to a neighbour, or to a depot that is cut off.
 * A depot sends one ahead of all writes. This class sheds those that are no longer needed, and says what to ask a depot for
 * when some are missing. On the loop.
 */
final class CarriedSignatures {
    /** More than a fleet opens while a log lasts. */
    private static final int MOST_ANCESTORS = 20_000;

    /** The last map of a depot's heads, one of their ancestors, and a few to spare. */
    private static final int FEW_MAPS = 4;

    private static final long RETRY_MILLIS = 500;

    private final Environment env;
    private final SignedMaps maps;
    private final SignedMapFile file;
    private long saves;
    private long unreviewedMillis;

    CarriedSignatures(Environment env) {
        this.env = env;
        file = new SignedMapFile(env.storage());
        maps = file.load();
    }

    SignedMaps maps() {
        return maps;
    }

    /** The commit lane works in order, so the map is on the disk before the writes that follow it. */
    void keep(SignedMap signed, boolean isFromDepot) {
        if (!isFromDepot && !valid().wouldAdd(signed)) {
            return;
        }
        maps.replaceWith(signed);
        save();
        env.changed();
    }

    /** No depot sends a map twice, and its writes are logged as soon as the disk has room for them. */
    private void save() {
        List<SignedMap> all = maps.all();
        long attempt = ++saves;
        env.runRetryable(Lane.COMMIT, "saving a signed map", () -> file.save(all), isSaved -> {
            if (!isSaved) {
                env.loop().schedule(RETRY_MILLIS, () -> {
                    if (attempt == saves) {
                        save();
                    }
                });
            }
        });
    }

    /** For a folder from before its fleet demanded signatures, when neighbours took this train's writes without any. */
    void signOwnWrites(Signatures signatures) {
        ClockMap own = ClockMap.of(inLog().heads().stream()
                .filter(tag -> Clock.isBound(tag.clock(), env.name()))
                .limit(SignedMap.MOST_OWN_CLOCKS)
                .toList());
        if (!own.isEmpty() && env.settings().hasNeighbours()) {
            keep(SignedMap.sign(own, signatures), false);
        }
    }

    /** The time spent at depots since the last review, as the last such link ended. Short stays thus add up to a review. */
    long unreviewedMillis() {
        return unreviewedMillis;
    }

    void noteUnreviewedFor(long millis) {
        unreviewedMillis = millis;
    }

    /** Sheds what it can. Returns the writes that a depot should sign in one map, which are usually none. */
    ClockMap review() {
        ClockMap needed = inLog().union(env.outbox().lastTags());
        maps.retainFor(tag -> needed.headTick(tag.clock()) > 0 || !env.logged().covers(tag));
        SignedMaps valid = valid();
        List<SignedMap> all = valid.all();
        boolean lacksAny = needed.notPlainlyIn(valid.byDepots()).heads().stream()
                .anyMatch(tag -> !Clock.isBound(tag.clock(), env.name()));
        if (!lacksAny && all.size() <= FEW_MAPS) {
            return ClockMap.EMPTY;
        }
        ClockMap heads = all.reversed().stream()
                .filter(signed -> signed.isByDepot()
                        && 2 * signed.writes().size() >= env.newest().size())
                .map(SignedMap::writes)
                .findFirst()
                .orElse(ClockMap.EMPTY);
        return needed.notPlainlyIn(heads);
    }

    /** A lapsed map counts as missing. It stays until others cover it, since its authority may yet be trusted again. */
    private SignedMaps valid() {
        return env.signatures() instanceof Signatures signatures
                ? maps.without(signed -> signed.hasLapsed(signatures))
                : maps;
    }

    /** The heads, and the earlier clocks that the log has writes of. */
    private ClockMap inLog() {
        return env.newest()
                .union(ancestorsBeyond(env.causalContext(env.log().extent().oldest()), env.newest()));
    }

    /** The last ticks of the earlier clocks that lie between what is held and a map's heads. */
    static ClockMap ancestorsBeyond(CausalContext held, ClockMap newest) {
        return ClockMap.of(held.someClocksMissing(newest.heads(), MOST_ANCESTORS).stream()
                .flatMap(clock -> clock.parents().stream())
                .toList());
    }
}
