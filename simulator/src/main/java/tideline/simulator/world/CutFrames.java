package tideline.simulator.world;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tideline.simulator.model.Violation;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.PayloadPrefix;

/** Remembers the frames that links were cut in, so that a {@link WireTap} can audit a resumed one as if it went whole. */
final class CutFrames {
    private static final byte CONTINUATION = 'k';

    private final Map<PrefixHeld, PayloadPrefix> prefixes = new HashMap<>();

    void note(byte[] wholeFrame, int missingBytes) {
        byte[] arrived = Arrays.copyOf(wholeFrame, Math.max(0, wholeFrame.length - missingBytes));
        PayloadPrefix.in(arrived, _ -> Optional.empty()).ifPresent(prefix -> prefixes.put(prefix.name(), prefix));
    }

    byte[] whole(byte[] frame) {
        if (frame[0] != CONTINUATION) {
            return frame;
        }
        Continuation continuation = (Continuation) new Codec().decode(frame);
        if (prefixes.get(continuation.prefix()) instanceof PayloadPrefix prefix) {
            return prefix.complete(continuation);
        }
        throw new Violation("a frame leaves out bytes that never crossed");
    }
}
