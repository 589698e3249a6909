package tideline.log.outbox;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.ClockMap;
import tideline.log.TolerantFile;

/** One read of the journal. It takes each item from whichever copy has it sound. For one thread. */
final class ParcelReader implements AutoCloseable {
    private final Disk disk;
    private final LongConsumer onDamage;

    /** Of the segment that is being read. */
    private final Map<Copy, Disk.File> files = new EnumMap<>(Copy.class);

    private final Map<Long, ClockMap> bases = new HashMap<>();
    private long segment;

    /** @param onDamage is told of each segment in which a copy is damaged, or that has just been deleted */
    ParcelReader(Disk disk, LongConsumer onDamage) {
        this.disk = disk;
        this.onDamage = onDamage;
    }

    /** Null if it is unreadable in both copies. */
    @Nullable
    Parcel read(long position) {
        if (Position.segment(position) != segment) {
            close();
            segment = Position.segment(position);
        }
        return itemAt(Position.offset(position)) instanceof Item.Stored(long baseOffset, byte[] parcel)
                        && baseAt(baseOffset) instanceof ClockMap base
                ? Parcel.readFrom(new ByteReader(parcel), base)
                : null;
    }

    @Override
    public void close() {
        files.values().forEach(Disk.File::close);
        files.clear();
        bases.clear();
    }

    private @Nullable ClockMap baseAt(long offset) {
        if (!bases.containsKey(offset)) {
            Item item = itemAt(offset);
            if (item instanceof Item.Head head) {
                bases.put(offset, head.shown());
            } else if (item instanceof Item.Base(byte[] changes) && baseAt(Item.HEAD_OFFSET) instanceof ClockMap head) {
                bases.put(offset, MapChanges.read(head, new ByteReader(changes)));
            }
        }
        return bases.get(offset);
    }

    private @Nullable Item itemAt(long offset) {
        for (Copy copy : Copy.values()) {
            Disk.File file =
                    files.computeIfAbsent(copy, _ -> new TolerantFile(disk, copy.of(MirroredFile.nameOf(segment))));
            try {
                return Item.parse(new FramedFile(file).read(offset, (int) file.size()));
            } catch (MalformedException _) {
                onDamage.accept(segment);
            }
        }
        return null;
    }
}
