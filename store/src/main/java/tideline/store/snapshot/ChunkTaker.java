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
import tideline.clock.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.block.Block;
import tideline.record.merge.Heads;
import tideline.record.merge.PageReader;
import tideline.store.SnapshotInstaller;
import tideline.store.rocks.Staging;
import tideline.store.snapshot.Chunk.Kind;
import tideline.store.work.Workers;

/** Checks chunks as they come, and has other cores turn each few megabytes of them into a staged file. */
public final class ChunkTaker implements SnapshotInstaller {
    private static final int FILE_PAYLOAD_BYTES = 4 << 20;

    private final ClockMap map;
    private final Heads heads;
    private final Lineage lineage;
    private final Staging staging;
    private final LongConsumer install;
    private final int threads;
    private final Workers workers;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private final List<byte[]> pages = new ArrayList<>();
    private final ByteWriter parts = new ByteWriter();
    private long pagesBytes;
    private long snapshot;
    private long chunks;
    private long highestStamp;
    private boolean started;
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
        this.heads = new Heads(map);
        this.lineage = lineage;
        this.staging = staging;
        this.install = install;
    }

    @Override
    public void add(byte[] bytes) {
        // First, so that a full disk leaves this chunk to be offered again.
        awaitJobs(2 * threads);
        Chunk chunk = Chunk.parse(bytes);
        MalformedException.unless(
                !ended && chunk.number() == chunks && (chunks == 0 || chunk.snapshot() == snapshot),
                "chunk is out of place");
        parts.raw(chunk.payload());
        MalformedException.unless(parts.size() <= Block.MAX_BYTES, "too many parts");
        if (chunk.kind() != Kind.PART) {
            take(chunk.kind(), parts.toBytes());
            parts.clear();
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

    private void take(Kind kind, byte[] payload) {
        MalformedException.unless(started != (kind == Kind.START), "chunk is out of place");
        switch (kind) {
            case START -> start(new ByteReader(payload));
            case CLOCKS -> new ByteReader(payload).list(Clock::readFrom).forEach(lineage::add);
            case ROWS, MORE_OF_A_ROW -> addPage(kind, payload);
            case PART -> throw new IllegalArgumentException("a part means nothing alone");
            case END -> end();
        }
    }

    private void addPage(Kind kind, byte[] page) {
        // One file cannot hold a key twice. Two files can, and the merge operator puts the row together again.
        if (kind == Kind.MORE_OF_A_ROW || pagesBytes >= FILE_PAYLOAD_BYTES) {
            startFile();
        }
        pages.add(page);
        pagesBytes += page.length;
    }

    private void start(ByteReader in) {
        highestStamp = in.fixedLong();
        MalformedException.unless(Stamps.isLegal(highestStamp), "illegal stamp");
        MalformedException.unless(ClockMap.readFrom(in).equals(map), "the chunks are another snapshot's");
        started = true;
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
        Iterator<PageReader> unpacked = packed.stream()
                .map(page -> new PageReader(page, heads, claimed, highestStamp))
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
