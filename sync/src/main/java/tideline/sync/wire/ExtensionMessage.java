package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.ClockMap;

/** A message of another module, which gives its kind and its body their meaning. */
public record ExtensionMessage(int kind, byte[] body) implements Message.Tagged {
    @Override
    public void writeTo(FieldWriter out, ClockMap base) {
        out.bytes(1, body);
    }

    static ExtensionMessage read(int kind, FieldReader in, ClockMap base) {
        return new ExtensionMessage(kind, in.bytes(1));
    }
}
