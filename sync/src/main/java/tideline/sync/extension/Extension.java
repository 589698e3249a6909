package tideline.sync.extension;

import org.jspecify.annotations.Nullable;
import tideline.sync.link.LinkFeatureFactory;
import tideline.sync.wire.ExtensionMessage;

/** A feature of another module, which exchanges {@link ExtensionMessage}s on the replica's links. On the loop. */
public interface Extension extends LinkFeatureFactory {
    Extension NONE = _ -> ExtensionMessage.class::isInstance;

    /** About twice a second. */
    default void tick() {}

    /** As {@link tideline.sync.state.Handover#handedOverAgoMillis}, for what the extension keeps. */
    default @Nullable Long handedOverAgoMillis() {
        return 0L;
    }
}
