package tideline.record.origin;

import java.util.Optional;
import tideline.clock.Tag;
import tideline.record.Replaced;

/**
 * Consecutive writes of one clock that have been {@linkplain Reissue reissued}.
 *
 * @param first the first original
 * @param clock that of the copies, whose ticks run from 1 to the length
 */
public record CopiedRun(Tag first, long clock, long length) {
    public long lastOriginalTick() {
        return first.tick() + length - 1;
    }

    public boolean hasCopyOf(Tag original) {
        return original.clock() == first.clock()
                && first.tick() <= original.tick()
                && original.tick() <= lastOriginalTick();
    }

    /** The same values among these copies, if they have any. */
    Optional<Replaced> copiesOf(Replaced originals) {
        if (originals.tag().tick() < first.tick() || originals.afterTick() >= lastOriginalTick()) {
            return Optional.empty();
        }
        long afterTick = Math.max(0, originals.afterTick() - first.tick() + 1);
        return Optional.of(new Replaced(
                lastCopyUpTo(originals.tag().tick()), originals.fields(), originals.presence(), afterTick));
    }

    /** The last copy of the originals up to a tick, which must not be below the first. */
    public Tag lastCopyUpTo(long originalTick) {
        return new Tag(clock, Math.min(length, originalTick - first.tick() + 1));
    }
}
