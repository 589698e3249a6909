package tideline.log.outbox;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk refuses to read what may be the only copy of a write. It may answer later, so the outbox is left as it is. */
public final class OutboxUnreadableException extends UncheckedIOException {
    OutboxUnreadableException(String name) {
        super(
                ("the disk refuses to read outbox/%s, which may have unsent writes, and no other copy is whole. Try again,"
                                + " or else copy the data folder to a sound disk with a tool such as ddrescue")
                        .formatted(name),
                new IOException("a read was refused"));
    }
}
