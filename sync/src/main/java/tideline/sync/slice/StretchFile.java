package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.record.block.Block;
import tideline.record.block.KeySplit;
import tideline.record.block.RowFilter;

/**
 * One file of the {@link RangeIndex}, which has a stretch of the log as a {@link KeySplit}. It is never synced, so every read
 * checks what it gets: the head against the checksum that is kept here, and each body against the head.
 *
 * <p>The file has the head's length and checksum, the head, and the bodies. The head has the version, the stretch's positions
 * and fingerprint, the outline, whether the split is plain, and each part with the length and checksum of its body.
 *
 * @param fingerprint of the log's blocks from which it was made
 */
record StretchFile(long from, long to, long fingerprint, int headBytes, int headChecksum, long sizeBytes) {
    private static final int VERSION = 2;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private record Listed(KeySplit.Part part, int offset, int length, int checksum) {
        void writeTo(ByteWriter out) {
            out.sized(part.fromKey()).sized(part.untilKey());
            out.varLong(part.rows()).varLong(part.rawBytes());
            out.fixedInt(offset).fixedInt(length).fixedInt(checksum);
        }

        static Listed readFrom(ByteReader in) {
            var part = new KeySplit.Part(
                    in.sized(), in.sized(), (int) in.upTo(Block.MAX_WRITES), (int) in.upTo(Block.MAX_BYTES));
            return new Listed(part, in.fixedInt(), in.fixedInt(), in.fixedInt());
        }
    }

    /** Of a block and those before it, starting from 0. A block ends with its checksum. */
    static long fingerprint(long before, Block block) {
        byte[] bytes = block.bytes();
        int checksum = new ByteReader(bytes, bytes.length - Integer.BYTES, Integer.BYTES).fixedInt();
        return (before + ((long) bytes.length << Integer.SIZE) + checksum) * 0x9e3779b97f4a7c15L;
    }

    static StretchFile write(Disk disk, long from, List<Block> blocks, int parts) {
        KeySplit split = KeySplit.of(blocks, parts);
        long fingerprint = 0;
        for (Block block : blocks) {
            fingerprint = fingerprint(fingerprint, block);
        }
        var bodies = new ByteWriter(split.storedBytes());
        List<Listed> listed = new ArrayList<>();
        for (int i = 0; i < split.parts().size(); i++) {
            byte[] body = split.bodies().get(i);
            listed.add(new Listed(split.parts().get(i), bodies.size(), body.length, checksumOf(body)));
            bodies.raw(body);
        }
        long to = from + split.outline().writeCount();
        byte[] head = new ByteWriter()
                .oneByte(VERSION)
                .fixedLong(from)
                .fixedLong(to)
                .fixedLong(fingerprint)
                .sized(split.outline().bytes())
                .bool(split.isPlain())
                .list(listed, Listed::writeTo)
                .toBytes();
        byte[] all = new ByteWriter(PREFIX_BYTES + head.length + bodies.size())
                .fixedInt(head.length)
                .fixedInt(checksumOf(head))
                .raw(head)
                .raw(bodies.buffer(), 0, bodies.size())
                .toBytes();
        try (Disk.File file = disk.open(nameOf(from))) {
            file.write(0, all);
        }
        return new StretchFile(from, to, fingerprint, head.length, checksumOf(head), all.length);
    }

    /**
     * A file that an earlier process left. It may be of another log.
     *
     * @throws MalformedException if it is torn or damaged, or of another version
     */
    static StretchFile find(Disk disk, String name) {
        try (Disk.File file = open(disk, name)) {
            var prefix = new ByteReader(file.read(0, PREFIX_BYTES));
            int headBytes = prefix.fixedInt();
            int checksum = prefix.fixedInt();
            MalformedException.unless(headBytes > 0 && headBytes < file.size(), "the head is cut short");
            var in = new ByteReader(readChecked(file, PREFIX_BYTES, headBytes, checksum));
            MalformedException.unless(in.oneByte() == VERSION, "unknown version");
            var found =
                    new StretchFile(in.fixedLong(), in.fixedLong(), in.fixedLong(), headBytes, checksum, file.size());
            MalformedException.unless(found.name().equals(name), "the file has another's name");
            return found;
        }
    }

    static String nameOf(long from) {
        return from + ".keys";
    }

    String name() {
        return nameOf(from);
    }

    /**
     * The parts that a filter touches. Null if they hold so much that the log is the better source.
     *
     * @throws MalformedException if the file is missing or damaged
     */
    @Nullable
    KeySplit read(Disk disk, RowFilter filter) {
        try (Disk.File file = open(disk, name())) {
            var in = new ByteReader(readChecked(file, PREFIX_BYTES, headBytes, headChecksum));
            in.skip(1 + 3 * Long.BYTES);
            Block outline = Block.parse(in.sized());
            boolean isPlain = in.bool();
            List<Listed> touched = in.list(Listed::readFrom).stream()
                    .filter(each -> filter.touches(each.part()))
                    .toList();
            List<KeySplit.Part> parts = touched.stream().map(Listed::part).toList();
            if (!KeySplit.mayFitOneBlock(parts)) {
                return null;
            }
            long start = (long) PREFIX_BYTES + headBytes;
            return new KeySplit(
                    outline,
                    parts,
                    touched.stream()
                            .map(each -> readChecked(file, start + each.offset(), each.length(), each.checksum()))
                            .toList(),
                    isPlain);
        }
    }

    private static Disk.File open(Disk disk, String name) {
        if (disk.openToRead(name) instanceof Disk.File file) {
            return file;
        }
        throw new MalformedException("the file is missing");
    }

    private static byte[] readChecked(Disk.File file, long offset, int length, int checksum) {
        byte[] bytes = file.read(offset, length);
        MalformedException.unless(bytes.length == length && checksumOf(bytes) == checksum, "a checksum fails");
        return bytes;
    }

    private static int checksumOf(byte[] bytes) {
        return Checksums.of(bytes, 0, bytes.length);
    }
}
