package tideline.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.lab.workload.Workload;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.store.RocksStore;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;
import tideline.store.api.Store;

/** A store's size is taken as that of its full snapshot, which is what is left once compaction has done all it can. */
@Command(name = "residue", description = "Measures the bytes that a replaced value and a delete leave behind for good.")
final class ResidueBench extends Benchmark {
    private static final int RECORDS_PER_WRITER = 40;
    private static final int RECORDS = Workload.WRITERS * RECORDS_PER_WRITER;

    private final Lineage lineage = new Lineage();

    @Override
    void measure(Site site, BenchReport report) throws IOException {
        for (Merge merge : Merge.values()) {
            String name = merge == Merge.KEEP ? "keep" : "latest";
            Progress.say("writing, replacing and deleting %,d records by %s", RECORDS, name);
            try (Store store = RocksStore.open(Files.createDirectory(site.folderOf(name)), lineage)) {
                IntFunction<Edit> put = record -> edit(site.workload(), record, Op.PUT, merge);
                double written = bytesEachAfter(store, put);
                double replaced = bytesEachAfter(store, put);
                double deleted = bytesEachAfter(store, record -> edit(site.workload(), record, Op.DELETE, merge));
                report.put(name + "_record_bytes", written).put(name + "_replaced_value_bytes", replaced - written);
                report.put(name + "_deleted_record_bytes", deleted);
            }
        }
    }

    private static Edit edit(Workload workload, int record, Op op, Merge merge) {
        Edit put = workload.preloaded(record, 0);
        return new Edit(op, merge, put.key(), op == Op.PUT ? put.fields() : List.of(), List.of());
    }

    /** Edits every record, each by a writer that has not touched it, and not its neighbours either. */
    private double bytesEachAfter(Store store, IntFunction<Edit> editOf) {
        for (int writer = 0; writer < Workload.WRITERS; writer++) {
            int first = writer;
            Clock clock = new Clock(RandomGenerator.getDefault().nextLong(), "writer-" + lineage.size(), List.of());
            lineage.add(clock);
            List<Edit> edits = IntStream.range(0, RECORDS_PER_WRITER)
                    .mapToObj(i -> editOf.apply(first + i * Workload.WRITERS))
                    .toList();
            List<Write> writes =
                    store.prepare(edits, clock.writer(), new Tag(clock.id(), 1), System.currentTimeMillis());
            store.applyLocal(
                    writes,
                    List.of(TickRanges.of(writes.stream().map(Write::tag).toList(), _ -> clock)));
        }
        long bytes = 0;
        try (SnapshotReader snapshot = store.readSnapshot(ClockMap.EMPTY)) {
            for (SnapshotChunk chunk; (chunk = snapshot.nextChunk()) != null; ) {
                bytes += chunk.bytes().length;
            }
        }
        return (double) bytes / RECORDS;
    }
}
