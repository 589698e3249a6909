package tideline.files.link;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;

/**
 * Where a question goes.
 *
 * @param via for a distant train, the depot that it is linked to, directly or through neighbours.
 *     Null for a depot, or a train that is linked here.
 */
public record FileAddress(String name, @Nullable String via) {
    public static FileAddress of(String name) {
        return new FileAddress(name, null);
    }

    void writeTo(ByteWriter out) {
        out.string(name).bool(via != null);
        if (via != null) {
            out.string(via);
        }
    }

    static FileAddress readFrom(ByteReader in) {
        return new FileAddress(Clock.readWriter(in), in.bool() ? Clock.readWriter(in) : null);
    }
}
