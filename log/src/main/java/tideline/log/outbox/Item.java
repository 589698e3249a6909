package tideline.log.outbox;

import java.util.function.ObjIntConsumer;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.FramedFile;
import tideline.clock.ClockMap;
import tideline.log.LogFrame;
import tideline.log.UnknownFormatException;

/**
 * What the journal's frames hold. Each item has its own length and checksum, so that one parcel can be read alone.
 *
 * <p>A whole fleet's map takes 30 KB, and parcels that arrive together have nearly the same needs. So only a segment's
 * head has a whole map. A base is coded against the head, and a parcel's needs against a base or the head.
 */
sealed interface Item {
    int VERSION = 1;

    /** Where a segment's head is. */
    long HEAD_OFFSET = LogFrame.HEADER_BYTES;

    /** Alone in a segment's first frame. */
    record Head(ClockMap shown, long highestStamp) implements Item {}

    /** @param changes from the previous shown map in this segment */
    record Shown(byte[] changes, long highestStamp) implements Item {}

    /** @param changes from the head's map */
    record Base(byte[] changes) implements Item {}

    /** @param baseOffset of the head or a base in the same segment */
    record Stored(long baseOffset, byte[] parcel) implements Item {}

    default void appendTo(ByteWriter frame) {
        var out = new ByteWriter();
        switch (this) {
            case Head head -> head.shown.writeTo(out.oneByte(0).oneByte(VERSION).fixedLong(head.highestStamp));
            case Shown shown -> out.oneByte(1).fixedLong(shown.highestStamp).raw(shown.changes);
            case Base base -> out.oneByte(2).raw(base.changes);
            case Stored stored -> out.oneByte(3).varLong(stored.baseOffset).raw(stored.parcel);
        }
        byte[] bytes = out.toBytes();
        frame.raw(FramedFile.headerOf(bytes)).raw(bytes);
    }

    static Item parse(byte[] bytes) {
        var in = new ByteReader(bytes);
        return switch (in.oneByte()) {
            case 0 -> {
                int version = in.oneByte();
                if (version != VERSION) {
                    throw new UnknownFormatException("the outbox", version, VERSION);
                }
                long highestStamp = in.fixedLong();
                yield new Head(ClockMap.readFrom(in), highestStamp);
            }
            case 1 -> {
                long highestStamp = in.fixedLong();
                yield new Shown(in.raw(in.remaining()), highestStamp);
            }
            case 2 -> new Base(in.raw(in.remaining()));
            case 3 -> new Stored(in.varLong(), in.raw(in.remaining()));
            default -> throw new MalformedException("the outbox has an item of an unknown kind");
        };
    }

    /** Gives each item with its offset in the segment. */
    static void forEachIn(MirroredFile.Frame frame, ObjIntConsumer<Item> action) {
        for (int at = 0; FramedFile.frameAt(frame.payload(), at) instanceof byte[] bytes; ) {
            action.accept(parse(bytes), (int) frame.offset() + LogFrame.HEADER_BYTES + at);
            at = (int) FramedFile.offsetAfter(at, bytes);
        }
    }
}
