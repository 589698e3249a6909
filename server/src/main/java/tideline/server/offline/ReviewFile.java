package tideline.server.offline;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.clock.Lineage;
import tideline.record.Edit;
import tideline.record.Salvaged;

/** The salvaged edits that only a person can judge. The file is made with the first, so a later run without any leaves it. */
final class ReviewFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReviewFile.class);

    private record Open(Writer out, SalvagePrinter printer) {}

    private final Path file;
    private final Lineage lineage;
    private @Nullable Open open;

    ReviewFile(Path file, Lineage lineage) {
        this.file = file;
        this.lineage = lineage;
    }

    /** Those of one record. */
    void add(List<Edit> edits) throws IOException {
        if (edits.isEmpty()) {
            return;
        }
        if (open == null) {
            Writer out = Files.newBufferedWriter(file);
            open = new Open(out, new SalvagePrinter(lineage, out, Salvaged.DOUBTFUL_OP_PREFIX));
        }
        open.printer.add(edits);
    }

    /** Returns how many lines it has. */
    long finish() throws IOException {
        long lines = open == null ? 0 : open.printer.flush();
        if (lines > 0) {
            LOG.warn(
                    "{} lines are in {} for review. The damaged store has no sound list of its tables, or a bad block, so it cannot"
                            + " say whether those values had been removed. 'tideline import' refuses each until you change"
                            + " \"doubtful-\" in its op to \"salvaged-\"",
                    lines,
                    file);
        }
        return lines;
    }

    @Override
    public void close() throws IOException {
        if (open != null) {
            open.out.close();
        }
    }
}
