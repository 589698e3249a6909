package tideline.record.block;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/**
 * What a {@link Seal}'s signer held before the block, and so all that its writers can have seen. That is a base map and some
 * more heads, less the block's own clocks. A fleet's map is larger than most blocks, so the base travels apart from them.
 *
 * <pre>whether it has a base  [the base's id:16]  more</pre>
 *
 * @param base the map of that id, if it is at hand. It is no part of the bytes
 */
public record Needs(
        @Nullable UUID baseId, ClockMap more, @Nullable ClockMap base) {
    public static final Needs NONE = of(ClockMap.EMPTY);

    public static final int MOST_MORE_HEADS = 16;

    public static Needs of(ClockMap few) {
        return new Needs(null, few, null);
    }

    public static Needs of(BaseMap base, ClockMap more) {
        return new Needs(base.id(), more, base.map());
    }

    public Needs withBase(@Nullable ClockMap map) {
        return new Needs(baseId, more, map);
    }

    public void writeTo(ByteWriter out) {
        out.bool(baseId != null);
        if (baseId != null) {
            BaseMap.writeId(baseId, out);
        }
        more.writeTo(out);
    }

    static Needs readFrom(ByteReader in) {
        var needs = new Needs(in.bool() ? BaseMap.readId(in) : null, ClockMap.readFrom(in), null);
        MalformedException.unless(needs.more.size() <= MOST_MORE_HEADS, "a seal names too many needs");
        return needs;
    }
}
