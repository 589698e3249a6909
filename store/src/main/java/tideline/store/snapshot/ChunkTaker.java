package tideline.store.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tideline.clock.ByteReader;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.merge.Page;
import tideline.store.SnapshotInstaller;
import tideline.store.rocks.Staging;
import tideline.store.snapshot.Chunk.Kind;
import tideline.store.work.Workers;

/** Checks chunks as they come, and has other cores turn each few megabytes of them into a staged file. */
public final class ChunkTaker implements SnapshotInstaller {
    private static final int FILE_PAYLOAD_BYTES = 4 << 20;

    private final ClockMap map;
    private final Lineage lineage;
    private final Staging staging;
    private final LongConsumer install;
    private final int threads;
    private final Workers workers;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private final List<byte[]> pages = new ArrayList<>();
    private long pagesBytes;
    private long snapshot;
    private long chunks;
    private long highestStamp;
    private boolean ended;
    private boolean closed;

    private record Job(List<byte[]> pages, CompletableFuture<?> done) {}

    /**
     * Takes over the staging.
     *
     * @param install merges it into the store, given the snapshot's highest stamp
     */
    public ChunkTaker(ClockMap map, Lineage lineage, Staging staging, int threads, LongConsumer install) {
        this.threads = threads;
        this.workers = new Workers("install", threads);
        this.map = map;
        this.lineage = lineage;
        this.staging = staging;
        this.install = install;
    }

    @Override
    public void add(byte[] bytes) {
        // First, so that a full disk leaves this chunk to be offered again.
        awaitJobs(threads);
        Chunk chunk = Chunk.parse(bytes);
        MalformedException.unless(
                !ended
                        && chunk.number() == chunks
                        && (chunk.kind() == Kind.START ? chunks == 0 : chunks > 0 && chunk.snapshot() == snapshot),
                "chunk is out of place");
        switch (chunk.kind()) {
            case START -> start(new ByteReader(chunk.payload()));
            case CLOCKS -> new ByteReader(chunk.payload()).list(Clock::readFrom).forEach(lineage::add);
            case ROWS, MORE_OF_A_ROW -> addPage(chunk);
            case END -> end();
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
            workers.close();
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

    private void start(ByteReader in) {
        highestStamp = in.fixedLong();
        MalformedException.unless(Stamps.isLegal(highestStamp), "illegal stamp");
        MalformedException.unless(ClockMap.readFrom(in).equals(map), "the chunks are another snapshot's");
    }

    private void end() {
        MalformedException.unless(
                IntStream.range(0, map.size()).allMatch(i -> lineage.knows(map.clock(i))), "a clock is unknown");
        startFile();
        ended = true;
    }

    private void startFile() {
        jobs.addLast(startJob(List.copyOf(pages)));
        pages.clear();
        pagesBytes = 0;
    }

    private Job startJob(List<byte[]> packed) {
        Coverage claimed = new Coverage(lineage, map);
        Iterator<Page> unpacked = packed.stream()
                .map(page -> Page.unpack(page, claimed, highestStamp))
                .iterator();
        return new Job(packed, workers.run(() -> staging.write(new CheckedRows(unpacked))));
    }

    private void awaitJobs(int mayRemain) {
        while (jobs.size() > mayRemain) {
            Job job = jobs.removeFirst();
            try {
                Workers.await(job.done());
            } catch (RuntimeException e) {
                // Its rows must never go missing. If the disk was full it may yet succeed, and otherwise fails again.
                jobs.addFirst(startJob(job.pages()));
                throw e;
            }
        }
    }
}
