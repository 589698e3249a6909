package tideline.server.api.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Checkpoint;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;
import tideline.server.api.feeds.FeedSubscription.Place;

class ChangeWriterTest {
    private final Lineage lineage = new Lineage();

    @Test
    void aClientThatIsBehindOnlyForAnInstantGetsEachWriteOnce() throws IOException {
        lineage.add(new Clock(1, "depot-1", List.of()));
        List<Block> blocks = List.of(block(1, 5), block(6, 7));
        var out = new ByteArrayOutputStream();
        var writer = new ChangeWriter(lineage, RangeSet.ALL, out);
        var looks = new AtomicInteger();
        // Or loading the classes would use up the first stretch's time.
        new ChangeWriter(lineage, RangeSet.ALL, OutputStream.nullOutputStream())
                .write(blocks, 0, atStart(), () -> false);

        for (Place place = atStart(); place.passed().position() < 7; ) {
            int first = place.passed().position() < 5 ? 0 : 1;
            writer.write(blocks.subList(first, 2), 5L * first, place, () -> looks.incrementAndGet() == 2);
        }

        List<String> ticks = Pattern.compile("depot-1:\\w+:(\\d+)")
                .matcher(out.toString(UTF_8))
                .results()
                .map(tag -> tag.group(1))
                .toList();
        assertEquals(List.of("1", "2", "3", "4", "5", "6", "7"), ticks);
    }

    private Place atStart() {
        return new Place(new LogPrefix(lineage, "depot-1", new Checkpoint(0, ClockMap.EMPTY)), 0, 0);
    }

    private Block block(long firstTick, long lastTick) {
        List<Write> writes = LongStream.rangeClosed(firstTick, lastTick)
                .mapToObj(tick ->
                        new Write(new Tag(1, tick), tick, Op.PUT, Merge.KEEP, new Key("c", "r"), List.of(), List.of()))
                .toList();
        return Blocks.encode(writes, lineage).getFirst();
    }
}
