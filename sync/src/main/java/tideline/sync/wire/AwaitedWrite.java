package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Tag;

/**
 * A write that one boot of a depot has announced, and that some replica has long been waiting for.
 *
 * @param ageMillis how long ago that replica said so
 */
public record AwaitedWrite(long bootId, Tag write, long ageMillis) {
    void writeTo(FieldWriter out) {
        out.number(1, bootId).value(2, write::writeTo).number(3, ageMillis);
    }

    static AwaitedWrite readFrom(FieldReader in) {
        return new AwaitedWrite(in.number(1), in.value(2, Tag::readFrom), in.numberUpTo(3, Integer.MAX_VALUE));
    }
}
