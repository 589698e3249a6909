package tideline.sync.delta;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Verifies one stream's messages, several at once. A kilobyte can unpack to 32 MB, so the work goes to the lanes in
 * slices, a few at a time. Other streams then have their turns, and nothing is left to do once this one has ended.
 */
public final class BlockChecks {
    /** Verifying so little takes the loop less time than waking another thread would. */
    private static final int TINY_BYTES = 1 << 10;

    private static final int TINY_RAW_BYTES = 8 << 10;
    private static final int LIVE_RAW_BYTES = 4 << 20;

    /** Enough for every thread of a lane. */
    private static final int MOST_SLICES = 16;

    public sealed interface Checked {}

    public record Sound(List<Block> blocks) implements Checked {}

    public record Unsound(String problem) implements Checked {}

    private static final class Job {
        final List<Block> sound = new ArrayList<>();
        final Consumer<Checked> then;
        Lane lane;

        /** Those that are left. Emptied if the stream ends first, since a lane's queue would keep them. */
        volatile List<byte[]> blocks;

        Job(List<byte[]> blocks, Lane lane, Consumer<Checked> then) {
            this.blocks = blocks;
            this.lane = lane;
            this.then = then;
        }
    }

    private final Environment env;
    private final Deque<Job> waiting = new ArrayDeque<>();
    private final List<Job> running = new ArrayList<>();

    public BlockChecks(Environment env) {
        this.env = env;
    }

    /** @param then may run at once, and does not run after {@link #cancel} */
    public void check(List<byte[]> blocks, long sizeBytes, boolean isBacklog, Consumer<Checked> then) {
        if (blocks.isEmpty() || (!isBacklog && sizeBytes <= TINY_BYTES && rawBytes(blocks) <= TINY_RAW_BYTES)) {
            then.accept(checkFirst(blocks, TINY_RAW_BYTES));
        } else {
            waiting.add(new Job(blocks, isBacklog ? Lane.BULK : Lane.LIVE, then));
            pump();
        }
    }

    public void cancel() {
        waiting.clear();
        running.forEach(job -> job.blocks = List.of());
        running.clear();
    }

    private void pump() {
        while (running.size() < MOST_SLICES && waiting.poll() instanceof Job job) {
            running.add(job);
            long mostRawBytes = job.lane == Lane.LIVE ? LIVE_RAW_BYTES : Block.MAX_BYTES;
            env.loop().offload(job.lane, () -> checkFirst(job.blocks, mostRawBytes), slice -> onSlice(job, slice));
        }
    }

    private void onSlice(Job job, Checked slice) {
        if (!running.remove(job)) {
            return;
        }
        if (slice instanceof Sound(var blocks)) {
            job.sound.addAll(blocks);
            job.blocks = job.blocks.subList(blocks.size(), job.blocks.size());
        }
        if (slice instanceof Unsound) {
            job.then.accept(slice);
        } else if (job.blocks.isEmpty()) {
            job.then.accept(new Sound(job.sound));
        } else {
            job.lane = Lane.BULK;
            waiting.addFirst(job);
        }
        pump();
    }

    /** As many as unpack to so many bytes. No block is larger than a slice of {@link Lane#BULK}. */
    private Checked checkFirst(List<byte[]> encoded, long mostRawBytes) {
        try {
            List<Block> blocks = new ArrayList<>();
            long rawBytes = 0;
            for (byte[] bytes : encoded) {
                Block block = Block.parseFromPeer(bytes, env.isScoped());
                rawBytes += block.rawBytes();
                if (rawBytes > mostRawBytes) {
                    break;
                }
                blocks.add(block);
            }
            env.store().verify(blocks);
            blocks.forEach(Block::requireParentsFirst);
            return new Sound(blocks);
        } catch (MalformedException e) {
            return new Unsound("bad block: " + Objects.toString(e.getMessage()));
        }
    }

    private static long rawBytes(List<byte[]> blocks) {
        return blocks.stream().map(Block::parse).mapToLong(Block::rawBytes).sum();
    }
}
