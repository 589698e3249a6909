package tideline.sync.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.wire.AwaitedWrite;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;

/**
 * A depot that is reverted with its memory keeps its boot, and does not know that it has lost writes which that boot announced. So a
 * replica that waits for a boot to which it has no link names one of the missing writes, and depots pass that on. If the boot itself
 * lacks the write, it disowns its earlier targets. On the loop.
 */
public final class AwaitedWrites {
    private static final long INTERVAL_MILLIS = 5_000;

    /** Most targets are met sooner. */
    private static final long LASTING_MILLIS = 15_000;

    /** Each depot on the way may hold the news for an interval. */
    private static final long OLDEST_MILLIS = 12 * INTERVAL_MILLIS;

    private record Named(Tag write, long atMillis) {}

    private final Environment env;
    private final StateMemory memory;

    /** The latest for each boot. A replica whose write is lost outlasts all the others that wait. */
    private final Map<Long, Named> byBootId = new LinkedHashMap<>();

    private List<AwaitedWrite> toTell = List.of();
    private @Nullable Tag lastLost;
    private long nextMillis = Long.MIN_VALUE;

    AwaitedWrites(Environment env, StateMemory memory) {
        this.env = env;
        this.memory = memory;
    }

    /** For linked depots. It changes at most once in an interval. */
    public List<AwaitedWrite> toTell() {
        return toTell;
    }

    public void note(AwaitedWrite awaited) {
        note(awaited.bootId(), new Named(awaited.write(), env.nowMillis() - awaited.ageMillis()));
    }

    private void note(long bootId, Named named) {
        if (byBootId.size() < Membership.MOST_DEPOTS || byBootId.containsKey(bootId)) {
            byBootId.merge(bootId, named, (known, next) -> next.atMillis() > known.atMillis() ? next : known);
        }
    }

    void onTimer() {
        long nowMillis = env.nowMillis();
        if (nowMillis < nextMillis) {
            return;
        }
        nextMillis = nowMillis + INTERVAL_MILLIS;
        for (Target target : memory.backlogs().all()) {
            if (target.bootId() != 0
                    && !memory.depots().heardBootIds().contains(target.bootId())
                    && memory.backlogs().ageMillis(target) >= LASTING_MILLIS) {
                note(target.bootId(), new Named(memory.backlogs().witnessOf(target), nowMillis));
            }
        }
        if (byBootId.remove(memory.bootId()) instanceof Named own) {
            disownBootIfItLacks(own.write());
        }
        byBootId.values().removeIf(named -> nowMillis - named.atMillis() > OLDEST_MILLIS);
        toTell = byBootId.entrySet().stream()
                .map(each -> new AwaitedWrite(
                        each.getKey(),
                        each.getValue().write(),
                        nowMillis - each.getValue().atMillis()))
                .toList();
    }

    private void disownBootIfItLacks(Tag write) {
        if (env.isDepot() && memory.isBootstrapped() && !env.logged().covers(write) && !write.equals(lastLost)) {
            lastLost = write;
            memory.own().disownBoot();
            memory.own().renew();
        }
    }
}
