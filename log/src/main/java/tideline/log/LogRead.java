package tideline.log;

import java.util.List;
import tideline.record.block.Block;

/** The outcome of {@link Log#read}. */
public sealed interface LogRead {
    /** There may be no blocks, if a long stretch held nothing wanted. Reading goes on from {@code next}. */
    record Found(List<Block> blocks, long next) implements LogRead {}

    /** The position has been truncated away, or damage or a sparse block there has taken writes that the reader lacks. */
    record Gone() implements LogRead {}

    /** A checksum failed, or the disk refused a read, in the segment that ends at position {@code through}. */
    record Damaged(long through) implements LogRead {}
}
