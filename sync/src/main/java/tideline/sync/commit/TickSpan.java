package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Environment;

/** The ticks of one clock that follow {@code afterTick}, up to and including {@code lastTick}. */
public record TickSpan(long clock, long afterTick, long lastTick) {
    /** The writes of a map that are not held, a clock at a time, and parents before children. */
    public static List<TickSpan> between(CausalContext held, ClockMap map, Environment env) {
        List<TickSpan> spans = new ArrayList<>();
        CausalContext counted = held.copy();
        for (List<Tag> left = new ArrayList<>(map.heads()); !left.isEmpty(); ) {
            Tag last = left.getLast();
            List<Tag> parents = counted.covers(last)
                    ? List.of()
                    : env.lineage().require(last.clock()).parents().stream()
                            .filter(Predicate.not(counted::covers))
                            .toList();
            if (!parents.isEmpty()) {
                left.addAll(parents);
            } else if (!counted.covers(left.removeLast())) {
                spans.add(new TickSpan(last.clock(), counted.tickOf(last.clock()), last.tick()));
                counted.add(last);
            }
        }
        return spans;
    }

    public boolean isEmpty() {
        return afterTick >= lastTick;
    }

    public boolean contains(long tick) {
        return tick > afterTick && tick <= lastTick;
    }

    public TickSpan after(long tick) {
        return new TickSpan(clock, tick, lastTick);
    }

    /** Those up to this tick. */
    public TickSpan through(long tick) {
        return new TickSpan(clock, afterTick, Math.min(tick, lastTick));
    }

    /** The last tick of the clock that has left the log. */
    public long cutTick(Environment env) {
        return env.causalContext(env.log().extent().oldest()).tickOf(clock);
    }

    /** For a span whose first write cannot be read: the part from the next one that perhaps can. Blocks. */
    public TickSpan fromNextReadable(Environment env) {
        var readable = new TickSet();
        if (env.outbox().lastTags().headTick(clock) > afterTick) {
            env.outbox().forEach(entry -> entry.parcel().blocks().forEach(block -> readable.add(block.ranges())));
        }
        long keptTick = afterTick + 2 > lastTick ? 0 : readable.firstAmong(clock, afterTick + 2, lastTick);
        long cutTick = cutTick(env);
        return after(Math.min(keptTick == 0 ? lastTick : keptTick - 1, cutTick > afterTick ? cutTick : lastTick));
    }

    /** The first few of these writes, with no hole, or none if neither the log nor the outbox can give the first. Blocks. */
    public List<Write> readFirst(Environment env, int mostWrites, long mostBytes) {
        var run = new Run(mostWrites, mostBytes);
        if (env.lineage().knows(clock)) {
            readLog(env, run);
        }
        if (run.writes.isEmpty() && env.outbox().lastTags().headTick(clock) > afterTick) {
            env.outbox().forEach(entry -> entry.parcel().blocks().forEach(block -> run.addFrom(block, this)));
        }
        return run.writes;
    }

    private void readLog(Environment env, Run run) {
        LogExtent log = env.log().extent();
        ClockMap writers = log.newest().writtenBy(env.lineage().require(clock).writer(), env.lineage());
        CausalContext unwanted =
                env.causalContext(log.newest().notPlainlyIn(writers).union(before(env)));
        boolean wantsMore = true;
        for (long position = env.log().find(unwanted);
                wantsMore
                        && position < log.end()
                        && env.log().read(position, log.end(), unwanted, 1) instanceof LogRead.Found found;
                position = found.next()) {
            wantsMore = found.blocks().stream().allMatch(block -> run.addFrom(block, this));
        }
    }

    private static final class Run {
        final List<Write> writes = new ArrayList<>();
        final int mostWrites;
        long bytesLeft;

        Run(int mostWrites, long mostBytes) {
            this.mostWrites = mostWrites;
            bytesLeft = mostBytes;
        }

        /** False once it is full, or has met a hole. */
        boolean addFrom(Block block, TickSpan span) {
            if (wantsMore(span) && block.ranges().indexOf(span.clock) >= 0) {
                DecodedBlock rows = block.decoded();
                for (int row = 0; row < rows.size() && wantsMore(span); row++) {
                    long lead = rows.clock(row) == span.clock ? rows.tick(row) - span.afterTick - writes.size() : 0;
                    if (lead > 1) {
                        return false;
                    } else if (lead == 1) {
                        writes.add(rows.write(row));
                        bytesLeft -= writes.getLast().heapBytes();
                    }
                }
            }
            return wantsMore(span);
        }

        boolean wantsMore(TickSpan span) {
            return bytesLeft > 0 && writes.size() < Math.min(mostWrites, span.lastTick - span.afterTick);
        }
    }

    /** The latest writes that come before these. */
    public ClockMap before(Environment env) {
        return ClockMap.of(
                afterTick > 0
                        ? List.of(new Tag(clock, afterTick))
                        : env.lineage().require(clock).parents());
    }
}
