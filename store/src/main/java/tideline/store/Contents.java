package tideline.store;

import java.util.List;
import java.util.stream.Stream;
import tideline.store.rocks.Edition;
import tideline.store.run.Run;

/**
 * All that the store holds at one instant. Immutable, so taking a view is reading one reference.
 *
 * @param flushed what is in {@code disk}
 * @param flushing runs on their way to disk
 * @param fresh runs that came after those
 * @param applied what is in all three
 */
record Contents(Edition disk, Applied flushed, List<Run> flushing, List<Run> fresh, Applied applied) {
    static Contents of(Edition disk) {
        Applied flushed = Applied.fromLabel(disk.label());
        return new Contents(disk, flushed, List.of(), List.of(), flushed);
    }

    List<Run> runs() {
        return concat(flushing, fresh);
    }

    long freshBytes() {
        return fresh.stream().mapToLong(Run::sizeBytes).sum();
    }

    long heapBytes() {
        return freshBytes() + flushing.stream().mapToLong(Run::sizeBytes).sum();
    }

    Contents adding(List<Run> runs, Applied withThem) {
        return new Contents(disk, flushed, flushing, concat(fresh, runs), withThem);
    }

    /** No change if a flush, or another merge, has taken any of the parts meanwhile. */
    Contents replacing(List<Run> parts, Run merged) {
        List<Run> others = fresh.stream().filter(run -> !parts.contains(run)).toList();
        return others.size() + parts.size() == fresh.size()
                ? new Contents(disk, flushed, flushing, concat(others, List.of(merged)), applied)
                : this;
    }

    Contents startingFlush() {
        return new Contents(disk, flushed, runs(), List.of(), applied);
    }

    Contents afterIngest(Edition newDisk, Applied nowFlushed, Applied nowApplied) {
        return new Contents(newDisk, nowFlushed, List.of(), fresh, nowApplied);
    }

    private static List<Run> concat(List<Run> some, List<Run> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
