package tideline.sync.commit;

import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;

/**
 * Writes that this replica took for delivered, though the fleet had only their tags and no trace of their values. Nearly always
 * they arrived and were replaced. If their writer was reverted instead, these are their last copies, and {@code tideline
 * salvage} prints them. The oldest give way to a bound. Blocks.
 *
 * @param disk the outbox's folder
 */
public record DoubtfulWrites(Disk disk) {
    private static final String PREFIX = "doubtful-";
    private static final int FILE_BYTES = 2 << 20;
    private static final int MOST_FILES = 1_000;
    private static final long MOST_BYTES = 64 << 20;

    /** Keeps the span's writes, apart from the superseded ones. */
    public static void keep(TickSpan span, TickSet superseded, Environment env) {
        for (TickSpan left = span; !left.isEmpty(); ) {
            List<Write> writes = left.readFirst(env, Integer.MAX_VALUE, FILE_BYTES);
            new DoubtfulWrites(env.outbox().folder())
                    .keep(writes.stream()
                            .filter(write -> !superseded.contains(write.tag()))
                            .toList());
            left = left.after(
                    writes.isEmpty() ? left.lastTick() : writes.getLast().tag().tick());
        }
    }

    /** A full disk keeps none. */
    public void keep(List<Write> writes) {
        if (!writes.isEmpty()) {
            DiskRoom.suffices(() -> save(writes));
        }
    }

    private void save(List<Write> writes) {
        Write first = writes.getFirst();
        // Their tags are of no more use, and these need no clock's definition.
        List<Block> blocks = Blocks.encode(ForkCopies.retagged(writes, new Tag(0, 1)), new Lineage());
        disk.replace(
                PREFIX
                        + "%016x-%016x-%d"
                                .formatted(
                                        first.stamp(),
                                        first.tag().clock(),
                                        first.tag().tick()),
                ChecksummedFile.toBytes(new ByteWriter().list(blocks, (block, out) -> out.sized(block.bytes()))));
        long bytes = 0;
        int count = 0;
        for (String name : files().reversed()) {
            if (++count > MOST_FILES || bytes > MOST_BYTES) {
                disk.delete(name);
            } else {
                try (Disk.File file = disk.openToRead(name)) {
                    bytes += file == null ? 0 : file.size();
                }
            }
        }
    }

    /** Oldest first. A damaged file is passed over. */
    public Stream<Write> read() {
        return files().stream()
                .flatMap(name ->
                        ChecksummedFile.parse(disk.readAll(name), in -> in.list(each -> Block.parse(each.sized())))
                                .stream())
                .flatMap(List::stream)
                .flatMap(block -> block.writes().stream());
    }

    private List<String> files() {
        return disk.list().stream()
                .filter(name -> name.startsWith(PREFIX) && !name.endsWith(Disk.DRAFT))
                .toList();
    }
}
