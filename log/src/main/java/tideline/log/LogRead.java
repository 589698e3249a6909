package tideline.log;

import java.util.List;
import tideline.record.block.Block;

/** The outcome of {@link Log#read}. */
public sealed interface LogRead {
    /** There may be no blocks, if a long stretch held nothing wanted. Reading goes on from {@code next}. */
    record Found(List<Block> blocks, long next) implements LogRead {}

    /** The position has been truncated away. */
    record Gone() implements LogRead {}

    /** A checksum failed, and the writes before position {@code through} cannot be had from this log. */
    record Damaged(long through) implements LogRead {}
}
