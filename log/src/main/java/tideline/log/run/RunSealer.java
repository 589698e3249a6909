package tideline.log.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tideline.log.Log;
import tideline.log.SealedSegment;
import tideline.record.block.Dictionary;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.record.run.Runs;
import tideline.record.run.SectionHead;

/** Makes short runs from the log's segments, and long runs from the short ones. For one thread, apart from {@link #dictionary}. */
final class RunSealer {
    private final Log log;
    private final LogSorter sorter;
    private final RunFiles shortRuns;
    private final RunFiles longRuns;
    private volatile Dictionary dictionary = Dictionary.EMPTY;

    RunSealer(LogSorter sorter, RunFiles shortRuns, RunFiles longRuns) {
        log = sorter.log();
        this.sorter = sorter;
        this.shortRuns = shortRuns;
        this.longRuns = longRuns;
    }

    Dictionary dictionary() {
        return dictionary;
    }

    void adoptFiles() {
        List<String> names = log.disk().list();
        shortRuns.adopt(names);
        longRuns.adopt(names);
        dictionary = shortRuns.newestDictionary().orElse(Dictionary.EMPTY);
    }

    /** Makes the newest file that is missing, since the most trains need that. False if there is none, or no room. */
    boolean sealNext() {
        Optional<SealedSegment> segment = shortRuns.missing().findFirst();
        Optional<SealedSegment> group = longRuns.missing()
                .findFirst()
                .filter(each ->
                        each.number() > segment.map(SealedSegment::number).orElse(-1L)
                                && hasRoomFor((long) RunShelf.LONG_RUN_SEGMENTS
                                        * log.limits().segmentBytes()));
        if (group.isPresent()) {
            join(group.get());
        } else if (segment.isPresent() && makeRoomFor(segment.get())) {
            seal(segment.get());
        } else {
            return false;
        }
        return true;
    }

    private boolean makeRoomFor(SealedSegment segment) {
        while (!hasRoomFor(log.limits().segmentBytes())) {
            if (!longRuns.deleteOneBefore(segment) && !shortRuns.deleteOneBefore(segment)) {
                return false;
            }
        }
        return true;
    }

    /** Runs never take more than they leave free. */
    private boolean hasRoomFor(long bytes) {
        return shortRuns.sizeBytes() + longRuns.sizeBytes() + bytes
                <= log.disk().usableBytes() - bytes;
    }

    private void seal(SealedSegment segment) {
        List<Run> runs = new ArrayList<>();
        Dictionary before = dictionary;
        boolean isWhole = sorter.sort(segment.start(), segment.end(), piece -> {
            Dictionary chosen = runs.isEmpty()
                    ? before.renewedFor(piece.blocks())
                    : runs.getFirst().dictionary();
            runs.add(piece.sorted().writes().slice(RangeSet.ALL, chosen));
        });
        if (isWhole && !runs.isEmpty()) {
            dictionary = runs.getFirst().dictionary();
            shortRuns.write(segment, runs);
        } else {
            shortRuns.giveUp(segment);
        }
    }

    private void join(SealedSegment group) {
        List<Run> runs = new ArrayList<>();
        for (int i = 0; i < RunShelf.LONG_RUN_SEGMENTS; i++) {
            log.sealedSegment(group.number() + i)
                    .flatMap(segment -> shortRuns.withRuns(
                            segment,
                            dictionary,
                            read -> Optional.of(read.stream().map(Run::inMemory).toList())))
                    .ifPresent(runs::addAll);
        }
        if (canJoin(runs, group)) {
            longRuns.write(group, List.of(Runs.join(runs, dictionary)));
        } else {
            longRuns.giveUp(group);
        }
    }

    /** A snapshot leaves a gap between two runs. Joining has a section of each decoded at once. */
    private boolean canJoin(List<Run> runs, SealedSegment group) {
        long decodedBytes = runs.stream()
                .mapToLong(run -> run.head().sections().stream()
                        .mapToLong(SectionHead::rawBytes)
                        .max()
                        .orElse(0))
                .sum();
        return runs.stream().mapToLong(run -> run.head().writeCount()).sum() == group.writeCount()
                && decodedBytes <= sorter.pieceRawBytes()
                && IntStream.range(1, runs.size())
                        .allMatch(i -> runs.get(i)
                                .stretch()
                                .start()
                                .equals(runs.get(i - 1).stretch().end()));
    }
}
