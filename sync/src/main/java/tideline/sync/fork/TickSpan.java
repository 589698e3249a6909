package tideline.sync.fork;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Environment;
import tideline.sync.host.Storage;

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

    boolean contains(long tick) {
        return tick > afterTick && tick <= lastTick;
    }

    public TickSpan after(long tick) {
        return new TickSpan(clock, tick, lastTick);
    }

    /** Longer, if that tick is beyond its end. */
    TickSpan through(long tick) {
        return new TickSpan(clock, afterTick, Math.max(lastTick, tick));
    }

    /** The first few of these writes, with no hole, or none if neither the log nor the outbox can give the first. Blocks. */
    public List<Write> readFirst(Storage storage, int mostWrites, long mostBytes) {
        List<Write> logged = readFromLog(storage, mostWrites, mostBytes);
        return logged.isEmpty() && storage.outbox().lastTags().headTick(clock) > afterTick
                ? readFromOutbox(storage, mostWrites, mostBytes)
                : logged;
    }

    private List<Write> readFromOutbox(Storage storage, int mostWrites, long mostBytes) {
        List<Write> writes = new ArrayList<>();
        long[] bytes = {0};
        storage.outbox().forEach(entry -> {
            if (writes.size() < mostWrites
                    && bytes[0] < mostBytes
                    && entry.parcel().lastTags().headTick(clock) > afterTick) {
                for (Write write : entry.parcel().blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .toList()) {
                    long wantedTick = afterTick + writes.size() + 1;
                    if (write.tag().equals(new Tag(clock, wantedTick))
                            && wantedTick <= lastTick
                            && writes.size() < mostWrites
                            && bytes[0] < mostBytes) {
                        writes.add(write);
                        bytes[0] += write.heapBytes();
                    }
                }
            }
        });
        return writes;
    }

    private List<Write> readFromLog(Storage storage, int mostWrites, long mostBytes) {
        if (!storage.lineage().knows(clock)) {
            return List.of();
        }
        LogExtent log = storage.log().extent();
        CausalContext unwanted = allBut(log.newest(), storage);
        List<Write> writes = new ArrayList<>();
        long bytes = 0;
        for (long position = storage.log().find(unwanted);
                position < log.end()
                        && storage.log().read(position, log.end(), unwanted, 1) instanceof LogRead.Found found;
                position = found.next()) {
            for (Block block : found.blocks()) {
                if (block.ranges().indexOf(clock) < 0) {
                    continue;
                }
                DecodedBlock rows = block.decoded();
                for (int row = 0; row < rows.size(); row++) {
                    long wantedTick = afterTick + writes.size() + 1;
                    if (rows.clock(row) != clock || rows.tick(row) < wantedTick) {
                        continue;
                    }
                    if (rows.tick(row) > wantedTick) {
                        return writes;
                    }
                    writes.add(rows.write(row));
                    bytes += writes.getLast().heapBytes();
                    if (wantedTick >= lastTick || writes.size() >= mostWrites || bytes >= mostBytes) {
                        return writes;
                    }
                }
            }
        }
        return writes;
    }

    /** As much of the map as can be held without any of these writes. */
    CausalContext allBut(ClockMap map, Storage storage) {
        ClockMap writers = map.writtenBy(storage.lineage().require(clock).writer(), storage.lineage());
        CausalContext others = new CausalContext(storage.lineage(), map.notPlainlyIn(writers));
        if (afterTick > 0) {
            others.add(new Tag(clock, afterTick));
        } else {
            storage.lineage().require(clock).parents().forEach(others::add);
        }
        return others;
    }
}
