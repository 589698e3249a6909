package tideline.log.run;

import tideline.log.LogRead;
import tideline.record.run.Run;

/** The outcome of {@link SliceReader#next}. */
public sealed interface SliceRead {
    /** A slice with no sections still adds its stretch's ticks to the cover. */
    record Found(Run slice) implements SliceRead {}

    /** @param hasMore false if nothing can follow until the limit grows */
    record Nothing(boolean hasMore) implements SliceRead {}

    /** @param obstacle {@link LogRead.Gone} or {@link LogRead.Damaged} */
    record Failed(LogRead obstacle) implements SliceRead {}
}
