package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.sync.host.Environment;

/**
 * Writes an overtaken clock's unsent writes again, under a clock that nobody has heard of. Peers believe that they hold
 * those tags, so they would never take the originals, and their next snapshot could erase them here too.
 *
 * <p>A copy does all that its original did, and does away with it, so replicas show the same whichever they were given.
 * It keeps its original's place in time. On the commit lane.
 */
final class UnsentCopies {
    private static final int MOST_BYTES = 8 << 20;

    private final Environment env;
    private final long original;
    private final long throughTick;
    private final long clock;

    /** The original of the copy with tick 1 follows this. */
    private final long baseTick;

    private long position;

    UnsentCopies(Environment env, long original, long sentTick, long throughTick, long clock) {
        this.env = env;
        this.original = original;
        this.throughTick = throughTick;
        this.clock = clock;
        baseTick = Math.max(
                sentTick, env.causalContext(env.log().extent().oldest()).tickOf(original));
    }

    long clock() {
        return clock;
    }

    /** The next few that are not yet logged. None once all are, or if the log can give no more of them. */
    List<Write> next() {
        long copiedTick = baseTick + env.newest().headTick(clock);
        LogExtent log = env.log().extent();
        ClockMap own = log.newest().writtenBy(env.name(), env.lineage());
        CausalContext unwanted = env.causalContext(log.newest().notPlainlyIn(own));
        unwanted.add(new Tag(original, copiedTick));
        position = Math.max(position, env.log().find(unwanted));
        while (copiedTick < throughTick
                && position < log.end()
                && env.log().read(position, log.end(), unwanted, env.tuning().readBytes())
                        instanceof LogRead.Found found) {
            List<Write> copies = copiesAmong(found.blocks(), copiedTick);
            if (!copies.isEmpty()) {
                return copies;
            }
            position = found.next();
        }
        return List.of();
    }

    private List<Write> copiesAmong(List<Block> blocks, long copiedTick) {
        List<Write> copies = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < blocks.size() && bytes < MOST_BYTES; i++) {
            if (blocks.get(i).ranges().indexOf(original) >= 0) {
                bytes += blocks.get(i).rawBytes();
                for (Write write : blocks.get(i).writes()) {
                    long tick = copiedTick + copies.size() + 1;
                    if (tick <= throughTick && write.tag().equals(new Tag(original, tick))) {
                        copies.add(copyOf(write));
                    }
                }
            }
        }
        return copies;
    }

    private Write copyOf(Write write) {
        List<Replaced> replaces = new ArrayList<>(write.replaces());
        for (Replaced replaced : write.replaces()) {
            if (replaced.tag().clock() == original && replaced.tag().tick() > baseTick) {
                replaces.add(new Replaced(copyOf(replaced.tag()), replaced.fields(), replaced.presence()));
            }
        }
        List<String> set = write.fields().stream()
                .filter(field -> field.json() != null)
                .map(Field::name)
                .toList();
        // A latest write hides its original by its stamp alone.
        if (write.merge() == Merge.KEEP && write.op() == Op.PUT) {
            replaces.add(new Replaced(write.tag(), List.of(), true));
        } else if (write.merge() == Merge.KEEP && !set.isEmpty()) {
            replaces.add(new Replaced(write.tag(), set, false));
        }
        return new Write(
                copyOf(write.tag()),
                Stamps.plus(write.stamp(), 1),
                write.op(),
                write.merge(),
                write.key(),
                write.fields(),
                replaces);
    }

    private Tag copyOf(Tag tag) {
        return new Tag(clock, tag.tick() - baseTick);
    }
}
