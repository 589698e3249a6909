package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Write;

/** Says which write a tag names at some replica. */
public record WriteFingerprint(Tag tag, long stamp, long hash) {
    /** The hash is part of the protocol, and must not change. */
    public static WriteFingerprint of(Write write) {
        ByteWriter out = new ByteWriter().fixedLong(write.stamp());
        out.string(write.op().name()).string(write.merge().name());
        out.string(write.key().collection()).string(write.key().id());
        for (Field field : write.fields()) {
            out.string(field.name()).sized(field.json() == null ? new byte[0] : field.json());
        }
        if (write.author() instanceof String author) {
            out.string(author);
        }
        long hash = new ByteReader(Checksums.sha256().digest(out.toBytes())).fixedLong();
        return new WriteFingerprint(write.tag(), write.stamp(), hash);
    }

    /** Names a forked clock from this tag on, where no write is at hand. */
    public static WriteFingerprint blank(Tag tag) {
        return new WriteFingerprint(tag, 0, 0);
    }

    public boolean isBlank() {
        return hash == 0;
    }

    public void writeTo(ByteWriter out) {
        tag.writeTo(out);
        out.fixedLong(stamp).fixedLong(hash);
    }

    public static WriteFingerprint readFrom(ByteReader in) {
        return new WriteFingerprint(Tag.readFrom(in), in.fixedLong(), in.fixedLong());
    }
}
