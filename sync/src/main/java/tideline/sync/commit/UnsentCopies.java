package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.record.origin.WriteRemains;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Writes an overtaken clock's unsent writes again, under a clock that nobody has heard of. Peers believe that they hold
 * those tags, so they would never take the originals, and their next snapshot could erase them here too.
 *
 * <p>A copy has only the values of its original that still stand here, so it undoes no later write. It ranks just above
 * the original and does away with it, so replicas show the same whichever they were given. On the commit lane.
 */
final class UnsentCopies {
    private static final int MOST_BYTES = 8 << 20;

    /** Copies, and the tick of the last original that they account for. */
    record Batch(List<Write> writes, long throughTick) {}

    private final Environment env;
    private final long original;
    private final long sentTick;
    private final long lastTick;
    private final long clock;
    private long copiedTick;
    private long position;

    UnsentCopies(Environment env, long original, long sentTick, long lastTick, long chance) {
        this.env = env;
        this.original = original;
        this.sentTick = sentTick;
        this.lastTick = lastTick;
        // Of two writes with one stamp, the one with the higher clock wins.
        clock = original + 1 + Long.remainderUnsigned(chance, (Long.MAX_VALUE - original - 1) | 1);
        copiedTick = sentTick;
    }

    long clock() {
        return clock;
    }

    /** The next few. Null once all are logged, or if the log can give no more of them. */
    @Nullable
    Batch next() {
        LogExtent log = env.log().extent();
        ClockMap own = log.newest().writtenBy(env.name(), env.lineage());
        CausalContext unwanted = env.causalContext(log.newest().notPlainlyIn(own));
        unwanted.add(new Tag(original, copiedTick));
        position = Math.max(position, env.log().find(unwanted));
        while (copiedTick < lastTick
                && position < log.end()
                && env.log().read(position, log.end(), unwanted, env.tuning().readBytes())
                        instanceof LogRead.Found found) {
            List<Write> originals = originalsAmong(found.blocks());
            if (!originals.isEmpty()) {
                return new Batch(copiesOf(originals), originals.getLast().tag().tick());
            }
            position = found.next();
        }
        return null;
    }

    void noteLogged(Batch batch) {
        copiedTick = batch.throughTick();
    }

    private List<Write> originalsAmong(List<Block> blocks) {
        List<Write> originals = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < blocks.size() && bytes < MOST_BYTES; i++) {
            if (blocks.get(i).ranges().indexOf(original) >= 0) {
                blocks.get(i).writes().stream()
                        .filter(write -> write.tag().clock() == original
                                && write.tag().tick() > copiedTick
                                && write.tag().tick() <= lastTick)
                        .forEach(originals::add);
                bytes += originals.isEmpty() ? 0 : blocks.get(i).rawBytes();
            }
        }
        return originals;
    }

    private List<Write> copiesOf(List<Write> originals) {
        List<Write> copies = new ArrayList<>();
        long tick = env.newest().headTick(clock);
        try (View view = env.store().view()) {
            for (Write write : originals) {
                if (WriteRemains.of(write, survivorsOf(write, view))
                                .copy(new Tag(clock, tick + copies.size() + 1), sentTick)
                        instanceof Write copy) {
                    copies.add(copy);
                }
            }
        }
        return copies;
    }

    /** A record that is too large to merge at once, or that cannot be read, is taken to be as the write left it. */
    private static List<RecordVersion> survivorsOf(Write write, View view) {
        try {
            if (view.find(write.key()) instanceof RecordState state) {
                return state.survivors();
            }
        } catch (StoreDamagedException _) {
            // The write is safer copied than lost.
        }
        return RecordState.of(write).survivors();
    }
}
