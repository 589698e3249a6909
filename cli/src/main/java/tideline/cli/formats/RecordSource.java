package tideline.cli.formats;

import java.io.IOException;
import java.util.function.Consumer;

/** A file's records, which can be read more than once. */
interface RecordSource {
    /** @throws IllegalArgumentException if the file is not well formed, with the place and the cause */
    void forEach(Consumer<SourceRecord> visit) throws IOException;
}
