package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.block.Block;

/** What reading the whole of a log showed. Nothing on disk is changed, and no replica may be running on it. */
public record LogInspection(LogExtent extent, List<String> problems) {
    /**
     * Fills the lineage, decodes every block, and checks that the writes lead from each checkpoint to the next.
     *
     * @param progress is told the bytes of each segment when it is done
     * @throws LogDamagedException if even the index cannot be built
     */
    public static LogInspection of(Disk disk, Lineage lineage, LongConsumer progress) {
        SegmentIndex index = new LogRecovery(disk, lineage).inspect();
        List<Segment> segments = new ArrayList<>(index.sealed());
        segments.add(index.open());
        List<String> problems = new ArrayList<>();
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            ClockMap installed =
                    i + 1 < segments.size() ? segments.get(i + 1).head().installed() : ClockMap.EMPTY;
            try (Disk.File file = disk.openToRead(segment.name().file())) {
                if (file == null) {
                    throw new MalformedException("it has gone");
                }
                check(new BlockCursor(file, segment, segment.start()), segment, installed, lineage);
            } catch (ReadRefusedException refusal) {
                problems.add(segment.name().file() + " cannot be read: " + refusal.getMessage());
            } catch (MalformedException damage) {
                problems.add(segment.name().file() + " is damaged: " + damage.getMessage());
            }
            progress.accept(segment.sizeBytes());
        }
        return new LogInspection(index.extent(), problems);
    }

    /** Fills the lineage, and reads no more than a start would. */
    public static LogExtent extentOf(Disk disk, Lineage lineage) {
        return new LogRecovery(disk, lineage).inspect().extent();
    }

    private static void check(BlockCursor cursor, Segment segment, ClockMap installed, Lineage lineage) {
        CausalContext logged = new CausalContext(lineage, segment.head().checkpoint());
        while (cursor.hasNext()) {
            Block block = cursor.next();
            block.verify();
            TickRanges ranges = block.ranges();
            MalformedException.unless(logged.admits(ranges) && logged.overlap(ranges) == 0, "a block is out of order");
            logged.add(ranges);
        }
        logged.add(installed);
        MalformedException.unless(logged.covers(segment.after()), "it lacks writes that the next checkpoint names");
    }
}
