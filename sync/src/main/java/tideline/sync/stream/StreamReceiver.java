package tideline.sync.stream;

import org.jspecify.annotations.Nullable;

/** The receiving of what a verdict promised. */
public interface StreamReceiver {
    long missingWrites();

    @Nullable
    Long etaSeconds();

    /** Whether it wants no more, so that the stream must end and another be asked for. */
    boolean isOver();

    void close();
}
