package tideline.log;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Makes up the writes of a few writers that now and then restart, and remembers them in order. */
final class LoggedWrites {
    static final Retention KEEP_NOTHING = new Retention(_ -> true, _ -> true, Long.MAX_VALUE, false);

    final Lineage lineage = new Lineage();
    final List<Write> writes = new ArrayList<>();

    private final Random random;
    private final Tag[] lastTags;

    LoggedWrites(long seed, int writers) {
        random = new Random(seed);
        lastTags = new Tag[writers];
    }

    /** Never writer 0, which is left for {@link #nextBy}. */
    List<Block> next(int writeCount) {
        for (int i = 0; i < writeCount; i++) {
            add(1 + random.nextInt(lastTags.length - 1));
        }
        return blocksFrom(writes.size() - writeCount);
    }

    List<Block> nextBy(int writer) {
        add(writer);
        return blocksFrom(writes.size() - 1);
    }

    /** A delete of the value that an earlier write set. */
    List<Block> nextDeleting(int position) {
        add(1);
        Write value = writes.get(position);
        Write made = writes.removeLast();
        List<Replaced> replaces = List.of(new Replaced(value.tag(), List.of(), true));
        writes.add(new Write(made.tag(), made.stamp(), Op.DELETE, Merge.KEEP, value.key(), List.of(), replaces));
        return blocksFrom(writes.size() - 1);
    }

    List<Block> blocksFrom(long position) {
        return Blocks.encode(writes.subList((int) position, writes.size()), lineage);
    }

    /** The map of the writes before a position. */
    ClockMap mapAt(long position) {
        return ClockMap.EMPTY.join(ClockMap.of(tags(0, position)), lineage);
    }

    CausalContext heldAt(long position) {
        return new CausalContext(lineage, mapAt(position));
    }

    List<Tag> tags(long from, long to) {
        return writes.subList((int) from, (int) to).stream().map(Write::tag).toList();
    }

    /** The tags in all the blocks that a reader is given. */
    static List<Tag> readAll(Log log, long position, CausalContext held) {
        List<Tag> tags = new ArrayList<>();
        for (long end = log.extent().end(); position < end; ) {
            LogRead.Found found = assertInstanceOf(LogRead.Found.class, log.read(position, end, held, 2000));
            found.blocks().forEach(block -> block.writes().forEach(write -> tags.add(write.tag())));
            assertTrue(found.next() > position);
            position = found.next();
        }
        return tags;
    }

    static List<Tag> readAll(Log log) {
        return readAll(log, log.extent().start(), new CausalContext(new Lineage(), ClockMap.EMPTY));
    }

    private void add(int writer) {
        Tag last = lastTags[writer];
        if (last == null || random.nextInt(50) == 0) {
            long clock = random.nextLong();
            lineage.add(new Clock(clock, "train-" + writer, last == null ? List.of() : List.of(last)));
            lastTags[writer] = new Tag(clock, 1);
        } else {
            lastTags[writer] = new Tag(last.clock(), last.tick() + 1);
        }
        Key key = new Key("assets", "A" + random.nextInt(1_000_000));
        List<Field> fields = List.of(Field.of("wear_um", Integer.toString(random.nextInt(10_000))));
        writes.add(new Write(lastTags[writer], writes.size() + 1, Op.PATCH, Merge.LATEST, key, fields, List.of()));
    }
}
