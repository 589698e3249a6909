package tideline.sync.stream;

import java.util.OptionalDouble;

/** A stream that brings writes one by one, and measures what decides whether the rest should come compacted. */
public interface WriteReceiver extends StreamReceiver {
    /** On the link, so far. */
    OptionalDouble bytesPerWrite();

    /** Empty unless the replica's cores are known to be the limit. */
    OptionalDouble coresWritesPerSecond();

    /** How many writes of the present gap have been saved. */
    long loggedOfGap();
}
