package tideline.sync.fork;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.wire.WriteFingerprint;

/** Takes the fingerprints of any number of writes in one pass over the log, and one over the outbox. Blocks. */
final class FingerprintReader {
    private static final int STEP_BYTES = 256 << 10;

    private final Environment env;
    private final NavigableSet<Tag> wanted;
    private final Map<Tag, WriteFingerprint> found = new LinkedHashMap<>();

    FingerprintReader(Environment env, Collection<Tag> tags) {
        this.env = env;
        wanted = new TreeSet<>(tags);
    }

    /** @param areKept false if the writes are unlikely to be in the outbox, in which case only a small one is read */
    Map<Tag, WriteFingerprint> search(boolean areKept) {
        searchLogFrom(env.log().cachedFrom());
        searchLogFrom(0);
        return (areKept || env.outbox().sizeBytes() < STEP_BYTES ? searchOutbox() : this).found;
    }

    /** A writer counts as held except around its wanted tags, so the log skips every segment that has none. */
    private void searchLogFrom(long start) {
        LogExtent log = env.log().extent();
        CausalContext logged = env.causalContext(log.newest());
        CausalContext cut = env.causalContext(log.oldest());
        Map<String, List<Tag>> heads = byWriter(log.newest().heads());
        Map<String, List<Tag>> sought = byWriter(wanted.stream()
                .filter(tag -> logged.covers(tag) && !cut.covers(tag))
                .toList());
        CausalContext skipped = env.causalContext(log.newest().where(head -> !sought.containsKey(writerOf(head))));
        sought.values()
                .forEach(tags -> tags.stream()
                        .map(tag -> new TickSpan(tag.clock(), tag.tick() - 1, tag.tick()).before(env))
                        .filter(earlier -> tags.stream().noneMatch(env.causalContext(earlier)::covers))
                        .forEach(skipped::add));
        for (long position = Math.max(start, env.log().find(skipped));
                !sought.isEmpty()
                        && position < log.end()
                        && env.log().read(position, log.end(), skipped, STEP_BYTES) instanceof LogRead.Found read;
                position = read.next()) {
            for (Block block : read.blocks()) {
                for (Tag tag : takeFrom(block)) {
                    if (sought.get(writerOf(tag)) instanceof List<Tag> left && left.remove(tag) && left.isEmpty()) {
                        sought.remove(writerOf(tag));
                        heads.getOrDefault(writerOf(tag), List.of()).forEach(skipped::add);
                    }
                }
            }
        }
    }

    FingerprintReader searchOutbox() {
        ClockMap kept = env.outbox().lastTags();
        if (wanted.stream().anyMatch(tag -> tag.tick() <= kept.headTick(tag.clock()))) {
            env.outbox().forEach(entry -> entry.parcel().blocks().forEach(this::takeFrom));
        }
        return this;
    }

    private List<Tag> takeFrom(Block block) {
        List<Tag> tags = block.ranges().lastTags().stream()
                .flatMap(last -> {
                    long firstTick = block.ranges().firstTick(block.ranges().indexOf(last.clock()));
                    return wanted.subSet(new Tag(last.clock(), firstTick), true, last, true).stream();
                })
                .toList();
        if (!tags.isEmpty()) {
            DecodedBlock rows = block.decoded();
            for (int row = 0; row < rows.size(); row++) {
                var tag = new Tag(rows.clock(row), rows.tick(row));
                if (wanted.remove(tag)) {
                    found.put(tag, WriteFingerprint.of(rows.write(row)));
                }
            }
        }
        return tags;
    }

    private Map<String, List<Tag>> byWriter(List<Tag> tags) {
        return tags.stream().collect(Collectors.groupingBy(this::writerOf));
    }

    private String writerOf(Tag tag) {
        return env.lineage().require(tag.clock()).writer();
    }
}
