package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Makes logged remote writes readable, in log order and in batches. A write costs the store far less in a large batch,
 * so while a backlog is arriving it waits a little for one to form.
 *
 * <p>Its queue is bounded: when that is full nothing more is logged or confirmed, and the senders' windows close. The
 * same bound keeps short the replay after a crash.
 */
public final class Applier {
    private static final long GATHER_MILLIS = 1_000;
    private static final long RETRY_MILLIS = 500;

    /** Each batch earns a rest in which the next can gather. Below 10,000 writes a second the rests die away. */
    private static final long WRITES_TO_A_MILLI_OF_REST = 10;

    /** Under the live broadcast's interval, so that a train shows each batch as it comes. */
    private static final long MOST_REST_MILLIS = 150;

    /** One block, since a small message of blocks that compress well can be gigabytes once decoded. */
    private record Logged(Block block, long logEnd) {}

    private final Environment env;
    private final Deque<Logged> waiting = new ArrayDeque<>();
    private final List<Logged> applying = new ArrayList<>();
    private long waitingBytes;
    private long waitingSinceMillis;
    private long restUntilMillis = Long.MIN_VALUE;
    private boolean moreIsComing;
    private boolean foundDiskFull;

    public Applier(Environment env) {
        this.env = env;
    }

    /** Whether every remote write logged before this position is readable. */
    public boolean hasApplied(long logEnd) {
        Logged oldest = applying.isEmpty() ? waiting.peek() : applying.getFirst();
        return oldest == null || oldest.logEnd() > logEnd;
    }

    /** Whether it is waiting for room on the disk. */
    public boolean foundDiskFull() {
        return foundDiskFull;
    }

    public long unappliedWrites() {
        return Stream.concat(applying.stream(), waiting.stream())
                .mapToLong(logged -> logged.block().writeCount())
                .sum();
    }

    public void applyNext() {
        boolean gathering = moreIsComing && hasRoom() && env.nowMillis() - waitingSinceMillis < GATHER_MILLIS;
        boolean resting = hasRoom() && env.nowMillis() < restUntilMillis;
        if (waiting.isEmpty() || !applying.isEmpty() || gathering || resting) {
            return;
        }
        for (long bytes = 0; bytes < env.store().batchLimitBytes() && !waiting.isEmpty(); ) {
            Logged next = waiting.remove();
            applying.add(next);
            bytes += next.block().rawBytes();
            waitingBytes -= next.block().rawBytes();
        }
        List<Block> blocks = applying.stream().map(Logged::block).toList();
        apply(blocks);
        rest(Blocks.writeCount(blocks));
        env.changed();
    }

    boolean hasRoom() {
        return waitingBytes < env.store().batchLimitBytes();
    }

    void add(List<Block> blocks, long logEnd, boolean backlog) {
        moreIsComing = backlog;

        if (waiting.isEmpty()) {
            waitingSinceMillis = env.nowMillis();
        }
        for (Block block : blocks) {
            waiting.add(new Logged(block, logEnd));
            waitingBytes += block.rawBytes();
        }
    }

    private void rest(long writesApplied) {
        long restMillis = Math.min(writesApplied / WRITES_TO_A_MILLI_OF_REST, MOST_REST_MILLIS);
        restUntilMillis = env.nowMillis() + restMillis;
        if (restMillis > 0) {
            env.loop().schedule(restMillis, this::applyNext);
        }
    }

    private void apply(List<Block> blocks) {
        Runnable work = () -> env.store().apply(blocks);
        env.offloadRetryable(Lane.APPLY, "flushing the store", () -> DiskRoom.suffices(work), applied -> {
            foundDiskFull = !applied.orElse(true);
            if (applied.orElse(false)) {
                applying.clear();
                env.changed();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> apply(blocks));
            }
        });
    }
}
