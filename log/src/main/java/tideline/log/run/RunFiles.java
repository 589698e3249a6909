package tideline.log.run;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;
import tideline.log.Log;
import tideline.log.SealedSegment;
import tideline.record.block.Dictionary;
import tideline.record.run.Run;

/**
 * The files of runs of one length. Each covers a <i>group</i> of consecutive segments, and has the number of the first, which is a
 * multiple of their count. One thread adds files, and any may read them.
 */
final class RunFiles {
    private final Log log;
    private final Disk disk;
    private final int groupSegments;
    private final String suffix;
    private final NavigableMap<Long, Long> sizes = new ConcurrentSkipListMap<>();
    private final Set<Long> givenUp = new HashSet<>();

    RunFiles(Log log, int groupSegments) {
        this.log = log;
        disk = log.disk();
        this.groupSegments = groupSegments;
        suffix = "-" + groupSegments + ".run";
    }

    /** Takes on those that an earlier process left. */
    void adopt(List<String> names) {
        Pattern own = Pattern.compile("([0-9]{1,18})" + Pattern.quote(suffix));
        names.stream()
                .map(own::matcher)
                .filter(Matcher::matches)
                .map(name -> Long.parseLong(name.group(1)))
                .forEach(number ->
                        withFile(number, file -> Optional.of(file.size())).ifPresent(size -> sizes.put(number, size)));
    }

    boolean has(SealedSegment group) {
        return sizes.containsKey(group.number());
    }

    long sizeBytes() {
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** A segment's group, as if it were one segment. Empty unless the log has all of it, sealed. */
    Optional<SealedSegment> groupOf(SealedSegment segment) {
        long first = segment.number() - segment.number() % groupSegments;
        return log.sealedSegment(first)
                .flatMap(from -> log.sealedSegment(first + groupSegments - 1)
                        .map(to -> new SealedSegment(first, from.start(), to.end())));
    }

    /** The groups that have no file, newest first. */
    Stream<SealedSegment> missing() {
        return log.sealedSegments().reversed().stream()
                .filter(first ->
                        first.number() % groupSegments == 0 && !has(first) && !givenUp.contains(first.number()))
                .flatMap(first -> groupOf(first).stream());
    }

    /** The group is not {@link #missing} again. */
    void giveUp(SealedSegment group) {
        givenUp.add(group.number());
    }

    void write(SealedSegment group, List<Run> runs) {
        byte[] bytes = RunFile.toBytes(runs);
        try (Disk.File file = disk.open(group.number() + suffix)) {
            file.write(0, bytes);
            sizes.put(group.number(), (long) bytes.length);
        } finally {
            if (!has(group)) {
                delete(group.number());
            }
        }
    }

    /** The runs can be read only within the function. Empty if the file is missing, or turns out to be damaged. */
    <T> Optional<T> withRuns(SealedSegment group, Dictionary likely, Function<List<Run>, Optional<T>> use) {
        return has(group)
                ? withFile(group.number(), file -> use.apply(RunFile.read(file, group, likely)))
                : Optional.empty();
    }

    Optional<Dictionary> newestDictionary() {
        return Optional.ofNullable(sizes.lastEntry())
                .flatMap(newest -> withFile(newest.getKey(), file -> Optional.of(RunFile.dictionaryOf(file))));
    }

    void deleteAll() {
        sizes.keySet().forEach(this::delete);
    }

    void deleteDropped() {
        givenUp.removeIf(number -> log.sealedSegment(number).isEmpty());
        sizes.keySet().stream()
                .filter(number -> log.sealedSegment(number).isEmpty())
                .forEach(this::delete);
    }

    /** False if no file is older than the group. */
    boolean deleteOneBefore(SealedSegment group) {
        Optional<Long> oldest = sizes.headMap(group.number()).keySet().stream().findFirst();
        oldest.ifPresent(this::delete);
        return oldest.isPresent();
    }

    private <T> Optional<T> withFile(long number, Function<Disk.File, Optional<T>> use) {
        try (Disk.File file = disk.openToRead(number + suffix)) {
            if (file != null) {
                return use.apply(file);
            }
        } catch (MalformedException | ReadRefusedException _) {
            // It is made again.
        }
        delete(number);
        return Optional.empty();
    }

    private void delete(long number) {
        disk.delete(number + suffix);
        sizes.remove(number);
    }
}
