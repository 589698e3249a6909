package tideline.sync.slice;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.TickRanges;
import tideline.record.block.Block;
import tideline.record.block.Dictionary;
import tideline.record.block.Row;
import tideline.record.block.SparseBlocks;
import tideline.record.run.Run;
import tideline.sync.delta.BlockChecks.Checked;
import tideline.sync.delta.BlockChecks.CheckedBlock;
import tideline.sync.delta.BlockChecks.Sound;
import tideline.sync.delta.BlockChecks.Unsound;
import tideline.sync.delta.PayloadChecks;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Verifies one stream's slices, a few at once, and turns each into the sparse blocks of the writes that are new here. */
public final class SliceChecks implements PayloadChecks<Checked> {
    /** Each is decoded whole. */
    static final int MOST_AT_ONCE = 4;

    private record Job(Run slice, TickRanges fresh, Lane lane, Consumer<Checked> then) {}

    private final Environment env;
    private final KeptDictionaries dictionaries;
    private final List<Dictionary> heldAtStart;
    private final SliceCodec codec = new SliceCodec();
    /** The log's map, and the slices that are on their way into the log. */
    private final CausalContext covered;

    private final Deque<Job> waiting = new ArrayDeque<>();
    private int running;
    private boolean isCancelled;

    public SliceChecks(Environment env, KeptDictionaries dictionaries) {
        this.env = env;
        this.dictionaries = dictionaries;
        heldAtStart = dictionaries.all();
        covered = env.causalContext(env.newest());
    }

    @Override
    public void check(List<byte[]> payload, long sizeBytes, boolean isBacklog, Consumer<Checked> then) {
        if (payload.isEmpty()) {
            then.accept(new Sound(List.of()));
            return;
        }
        Run slice = codec.decode(payload, heldAtStart);
        dictionaries.keep(slice.dictionary());
        covered.add(env.newest());
        // Without its start, a slice would show writes without their causes.
        MalformedException.unless(covered.covers(slice.stretch().start()), "a slice does not follow what is held");
        TickRanges fresh = slice.stretch().ranges().after(covered);
        covered.add(fresh);
        waiting.add(new Job(slice, fresh, isBacklog ? Lane.BULK : Lane.LIVE, then));
        pump();
    }

    @Override
    public void cancel() {
        isCancelled = true;
        waiting.clear();
    }

    private void pump() {
        while (running < MOST_AT_ONCE && waiting.poll() instanceof Job job) {
            running++;
            env.loop().offload(job.lane(), () -> unpack(job), checked -> {
                running--;
                if (!isCancelled) {
                    countDuplicates(job, checked);
                    job.then().accept(checked);
                    pump();
                }
            });
        }
    }

    private Checked unpack(Job job) {
        try {
            Run slice = job.slice();
            List<Row> rows = new ArrayList<>();
            for (int section = 0; section < slice.head().sections().size(); section++) {
                rows.addAll(slice.rows(section));
            }
            rows.removeIf(row -> !job.fresh().contains(row.clock(), row.tick()));
            List<Block> blocks = SparseBlocks.of(job.fresh(), slice.stretch().highestStamp(), rows);
            env.store().verify(blocks);
            return new Sound(blocks.stream()
                    .map(block -> new CheckedBlock(block, List.of(), List.of()))
                    .toList());
        } catch (MalformedException e) {
            return new Unsound("bad slice: " + e.getMessage());
        }
    }

    private void countDuplicates(Job job, Checked checked) {
        if (checked instanceof Sound(var blocks)) {
            env.counters().duplicates += job.slice().head().writeCount()
                    - blocks.stream().mapToLong(each -> each.block().rowCount()).sum();
        }
    }
}
