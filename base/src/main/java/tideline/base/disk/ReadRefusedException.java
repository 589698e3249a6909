package tideline.base.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk would not give some bytes. It may give them later, so this never shows that they are gone. */
public final class ReadRefusedException extends UncheckedIOException {
    public ReadRefusedException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
