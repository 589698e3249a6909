package tideline.store.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tideline.clock.ByteReader;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.merge.EntryCheck;
import tideline.store.SnapshotInstaller;
import tideline.store.rocks.Staging;
import tideline.store.snapshot.Chunk.Kind;

/** Checks chunks as they come, and has other cores turn each few megabytes of them into a staged file. */
public final class ChunkTaker implements SnapshotInstaller {
    private static final int FILE_PAYLOAD_BYTES = 8 << 20;
    private static final int AHEAD = Math.min(8, Runtime.getRuntime().availableProcessors());

    private final ClockMap map;
    private final Lineage lineage;
    private final Staging staging;
    private final LongConsumer install;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private final List<byte[]> pages = new ArrayList<>();
    private long pagesBytes;
    private long snapshot;
    private long chunks;
    private long highestStamp;
    private boolean ended;
    private boolean closed;

    /** @param done yields the highest stamp in the pages */
    private record Job(List<byte[]> pages, CompletableFuture<Long> done) {}

    /**
     * Takes over the staging.
     *
     * @param install merges it into the store, given the snapshot's highest stamp
     */
    public ChunkTaker(ClockMap map, Lineage lineage, Staging staging, LongConsumer install) {
        this.map = map;
        this.lineage = lineage;
        this.staging = staging;
        this.install = install;
    }

    @Override
    public void add(byte[] bytes) {
        // First, so that a full disk leaves this chunk to be offered again.
        awaitJobs(AHEAD - 1);
        Chunk chunk = Chunk.parse(bytes);
        MalformedException.unless(
                !ended && chunk.number() == chunks && (chunks == 0 || chunk.snapshot() == snapshot),
                "chunk is out of place");
        switch (chunk.kind()) {
            case CLOCKS ->
                new ByteReader(Chunk.unpack(chunk.payload()))
                        .list(Clock::readFrom)
                        .forEach(lineage::add);
            case ROWS, MORE_OF_A_ROW -> addPage(chunk);
            case END -> end(new ByteReader(Chunk.unpack(chunk.payload())));
        }
        snapshot = chunk.snapshot();
        chunks++;
    }

    @Override
    public void install() {
        MalformedException.unless(ended, "the snapshot is incomplete");
        awaitJobs(0);
        install.accept(highestStamp);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            jobs.forEach(job -> job.done().exceptionally(_ -> 0L).join());
            staging.close();
        }
    }

    private void addPage(Chunk chunk) {
        // One file cannot hold a key twice. Two files can, and the merge operator puts the row together again.
        if (chunk.kind() == Kind.MORE_OF_A_ROW || pagesBytes >= FILE_PAYLOAD_BYTES) {
            startFile();
        }
        pages.add(chunk.payload());
        pagesBytes += chunk.payload().length;
    }

    private void end(ByteReader in) {
        long stamp = in.fixedLong();
        MalformedException.unless(Stamps.isLegal(stamp), "illegal stamp");
        MalformedException.unless(ClockMap.readFrom(in).equals(map), "the chunks are another snapshot's");
        MalformedException.unless(
                IntStream.range(0, map.size()).allMatch(i -> lineage.knows(map.clock(i))), "a clock is unknown");
        highestStamp = Math.max(highestStamp, stamp);
        startFile();
        ended = true;
    }

    private void startFile() {
        jobs.addLast(start(List.copyOf(pages)));
        pages.clear();
        pagesBytes = 0;
    }

    private Job start(List<byte[]> filePages) {
        return new Job(filePages, CompletableFuture.supplyAsync(() -> {
            EntryCheck check = new EntryCheck(new Coverage(lineage, map));
            staging.write(new CheckedRows(filePages, check));
            return check.highestStamp();
        }));
    }

    private void awaitJobs(int mayRemain) {
        if (closed) {
            throw new IllegalStateException("the installer is closed");
        }
        while (jobs.size() > mayRemain) {
            Job job = jobs.removeFirst();
            try {
                highestStamp = Math.max(highestStamp, job.done().join());
            } catch (CompletionException e) {
                // Its rows must never go missing. If the disk was full it may yet succeed, and otherwise fails again.
                jobs.addFirst(start(job.pages()));
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
    }
}
