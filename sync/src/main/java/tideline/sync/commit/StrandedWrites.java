package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.log.SalvagedLog;
import tideline.record.Write;
import tideline.sync.host.Environment;

/**
 * Own writes that no peer has confirmed, and that are below the log's cutoff all the same, since the log began again after
 * damage. Those before the damage are still in the log that was set aside, so they can be compared with a peer's.
 */
public final class StrandedWrites {
    private final Environment env;
    private final ClockMap belowCutoff;

    StrandedWrites(Environment env) {
        this.env = env;
        belowCutoff = env.storage().salvage().isEmpty()
                ? ClockMap.EMPTY
                : env.log().extent().oldest().writtenBy(env.name(), env.lineage());
    }

    /** As {@link TickSpan#readFirst}, from the log that was set aside. On the upkeep lane. */
    public static List<Write> readFirst(TickSpan span, Environment env, int mostWrites, long mostBytes) {
        SalvagedLog log = env.storage().salvage().getLast();
        List<Write> writes = new ArrayList<>();
        long[] bytes = {0};
        log.lastSegments(1, before -> env.causalContext(before).covers(span.clock(), span.afterTick() + 1))
                .flatMap(segment -> segment.blocks().stream())
                .filter(block -> block.ranges().indexOf(span.clock()) >= 0)
                .flatMap(block -> block.writes().stream())
                .filter(write -> write.tag().clock() == span.clock()
                        && span.contains(write.tag().tick()))
                .takeWhile(write -> write.tag().tick() == span.afterTick() + writes.size() + 1
                        && writes.size() < mostWrites
                        && bytes[0] < mostBytes)
                .forEachOrdered(write -> {
                    writes.add(write);
                    bytes[0] += write.heapBytes();
                });
        return writes;
    }

    List<TickSpan> among(ClockMap own, ClockMap confirmed) {
        return TickSpan.between(env.causalContext(confirmed), belowCutoff.meet(env.causalContext(own)), env);
    }
}
