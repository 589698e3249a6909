package tideline.lab.sim;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.merge.RecordState;
import tideline.store.SnapshotInstaller;

/** Stages {@link MemorySnapshot}s and writes for a {@link MemoryStore}, and keeps account of what it was really given. */
final class MemoryInstaller implements SnapshotInstaller {
    private record Header(int id, long records) {}

    private final Ledger ledger;
    private final Lineage lineage;
    private final Runnable touchDisk;
    private final BiConsumer<Contents, WriteSet> install;
    private final Runnable onClose;
    private final SortedMap<Key, RecordState> records = new TreeMap<>(Contents.KEY_ORDER);
    private WriteSet writes = WriteSet.EMPTY;
    /** What the snapshots left out, and nothing staged before them had brought. */
    private WriteSet leftOut = WriteSet.EMPTY;

    private long highestStamp;
    private ClockMap map = ClockMap.EMPTY;
    private @Nullable Header header;
    private long chunks;
    private boolean closed;

    /** @param install is given what was staged, and the writes that it needs the store to have */
    MemoryInstaller(
            Ledger ledger,
            Lineage lineage,
            Runnable touchDisk,
            BiConsumer<Contents, WriteSet> install,
            Runnable onClose) {
        this.ledger = ledger;
        this.lineage = lineage;
        this.touchDisk = touchDisk;
        this.install = install;
        this.onClose = onClose;
    }

    @Override
    public void begin(ClockMap next) {
        map = next;
        header = null;
        chunks = 0;
    }

    @Override
    public void add(byte[] chunk) {
        use();
        ByteReader in = new ByteReader(chunk);
        int id = in.fixedInt();
        MalformedException.unless(in.varLong() == chunks++, "chunk out of turn");
        if (header == null) {
            header = new Header(id, in.varLong());
            in.list(Clock::readFrom).forEach(lineage::add);
            leftOut = leftOut.plus(ledger.claimedBy(ClockMap.readFrom(in)).minus(writes));
            MalformedException.unless(ClockMap.readFrom(in).equals(map), "snapshot has another map");
            highestStamp = Math.max(highestStamp, in.fixedLong());
            writes = writes.plus(WriteSet.fromBytes(in.sized()));
        } else {
            MalformedException.unless(id == header.id(), "chunk of another snapshot");
            records.merge(new Key(in.string(), in.string()), new RecordState(in.sized()), RecordState::merge);
        }
        in.expectEnd();
    }

    @Override
    public void addWrites(List<Block> blocks) {
        use();
        for (Write write :
                blocks.stream().flatMap(block -> block.writes().stream()).toList()) {
            writes = writes.plus(ledger.numberOf(write));
            records.merge(write.key(), RecordState.of(write), RecordState::merge);
            highestStamp = Math.max(highestStamp, write.stamp());
        }
    }

    @Override
    public void install(ClockMap claimed) {
        use();
        MalformedException.unless(header != null && chunks == 1 + header.records(), "snapshot is incomplete");
        install.accept(new Contents(records, claimed, highestStamp, writes), leftOut);
    }

    @Override
    public void discard() {
        close();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onClose.run();
        }
    }

    private void use() {
        Violation.unless(!closed, "an installer is used after it was closed");
        touchDisk.run();
    }
}
