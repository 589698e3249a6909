package tideline.server.net;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.base.budget.LinkShare;
import tideline.server.http.SpoolSpace;

/**
 * What all of a replica's sockets hold between them: see {@link LinkShare}. Whatever has to wait here waits for the loop
 * or the disk, and never for a peer. Thread-safe.
 */
public final class LinkMemory {
    /** A frame that takes longer to leave is on a weak link. */
    private static final long PROMPT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A large frame that is being sent from memory. */
    static final class Held {
        private final byte[][] parts;
        private final boolean isLinkFast;
        private final Runnable endLink;
        private final long sinceNanos = System.nanoTime();

        /** @param isLinkFast whether that link's last such frame left promptly */
        Held(byte[][] parts, boolean isLinkFast, Runnable endLink) {
            this.isLinkFast = isLinkFast;
            this.parts = parts;
            this.endLink = endLink;
        }

        boolean isPrompt() {
            return System.nanoTime() - sinceNanos < PROMPT_NANOS;
        }
    }

    private record Waiter(long bytes, Runnable then) {}

    private final SpoolSpace spools;
    private final long mostLeavingBytes;
    private final long mostUnseenBytes;

    /** How many frames have each part. A batch of the live broadcast goes to every train, and counts once. */
    private final IdentityHashMap<byte[], Integer> leaving = new IdentityHashMap<>();

    /** Oldest first, and without those that have been told to give way. */
    private final SequencedSet<Held> held = new LinkedHashSet<>();

    private final Queue<Waiter> awaitingLoop = new ArrayDeque<>();
    private final Set<Runnable> awaitingDisk = new LinkedHashSet<>();
    private long leavingBytes;
    private long givingWayBytes;
    private long unspooledBytes;
    private long unseenBytes;

    /** @param folder for the frames that do not fit in memory */
    public LinkMemory(Path folder, DiskBudget disk) {
        this(
                new SpoolSpace(folder, LinkShare.ARRIVING.bytes(), disk, DiskShare.LINK_SPOOLS),
                LinkShare.LEAVING.bytes(),
                LinkShare.UNSEEN.bytes());
        disk.register(spools);
    }

    LinkMemory(SpoolSpace spools, long mostLeavingBytes, long mostUnseenBytes) {
        this.spools = spools;
        this.mostLeavingBytes = mostLeavingBytes;
        this.mostUnseenBytes = mostUnseenBytes;
    }

    /** For a process that has a link or two, and no folder. */
    public static LinkMemory withoutDisk() {
        var spools = new SpoolSpace(Path.of(""), Long.MAX_VALUE, new DiskBudget(0, () -> 0), DiskShare.LINK_SPOOLS);
        return new LinkMemory(spools, Long.MAX_VALUE, LinkShare.UNSEEN.bytes());
    }

    SpooledFrame spool(int length) {
        return new SpooledFrame(spools, length);
    }

    /** Whether a frame that is to be sent may stay in memory. If not, it must be {@link #spooled}. */
    synchronized boolean hold(Held frame) {
        byte[][] parts = frame.parts;
        long moreBytes = Arrays.stream(parts)
                .filter(part -> !leaving.containsKey(part))
                .mapToLong(part -> part.length)
                .sum();
        // A frame that brings only a header of its own would free nothing by going to the disk.
        if (leavingBytes > 0
                && moreBytes > LinkFrames.SMALL_BYTES
                && leavingBytes + moreBytes > mostLeavingBytes
                && (spools.hasDiskFor(LinkFrames.lengthOf(parts)) || !makeWay(moreBytes))) {
            unspooledBytes += LinkFrames.lengthOf(parts);
            return false;
        }
        held.add(frame);
        for (byte[] part : parts) {
            leavingBytes += leaving.merge(part, 1, Integer::sum) == 1 ? part.length : 0;
        }
        return true;
    }

    synchronized void release(Held frame) {
        givingWayBytes -= held.remove(frame) ? 0 : LinkFrames.lengthOf(frame.parts);
        for (byte[] part : frame.parts) {
            leavingBytes -= leaving.computeIfPresent(part, (_, frames) -> frames == 1 ? null : frames - 1) == null
                    ? part.length
                    : 0;
        }
    }

    /** A frame that could not be held has left the heap. */
    void spooled(int length) {
        List<Runnable> woken = List.of();
        synchronized (this) {
            unspooledBytes -= length;
            if (unspooledBytes < mostUnseenBytes) {
                woken = List.copyOf(awaitingDisk);
                awaitingDisk.clear();
            }
        }
        woken.forEach(Runnable::run);
    }

    /** False while frames are made faster than the disk takes them, and {@code then} runs once that is over. */
    synchronized boolean keepsUp(Runnable then) {
        if (unspooledBytes < mostUnseenBytes) {
            return true;
        }
        awaitingDisk.add(then);
        return false;
    }

    /** Whether frames may be handed to the loop now. If not, {@code then} runs when their turn has come. */
    synchronized boolean mayHandOver(long bytes, Runnable then) {
        if (awaitingLoop.isEmpty() && unseenBytes < mostUnseenBytes) {
            unseenBytes += bytes;
            return true;
        }
        awaitingLoop.add(new Waiter(bytes, then));
        return false;
    }

    /** The loop has looked at frames that were handed over. */
    void seen(long bytes) {
        List<Waiter> due = new ArrayList<>();
        synchronized (this) {
            unseenBytes -= bytes;
            while (!awaitingLoop.isEmpty() && unseenBytes < mostUnseenBytes) {
                due.add(awaitingLoop.remove());
                unseenBytes += due.getLast().bytes();
            }
        }
        due.forEach(waiter -> waiter.then().run());
    }

    /**
     * With a full disk some link must end, and goes on from where it was cut once it has dialled again. It should be
     * the slowest, or weak links would keep every other out. Their memory comes free a moment later.
     */
    private boolean makeWay(long bytes) {
        long before = givingWayBytes;
        if (before < mostLeavingBytes) {
            for (var each = held.iterator(); each.hasNext() && givingWayBytes - before < bytes; ) {
                Held oldest = each.next();
                if (!oldest.isLinkFast || !oldest.isPrompt()) {
                    each.remove();
                    givingWayBytes += LinkFrames.lengthOf(oldest.parts);
                    oldest.endLink.run();
                }
            }
        }
        return givingWayBytes > before;
    }
}
