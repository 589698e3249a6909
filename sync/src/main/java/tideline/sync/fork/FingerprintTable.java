package tideline.sync.fork;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.WriteFingerprint;

/**
 * A few fingerprints of each writer's writes, which outlast the log and the tombstones. Which are kept does not depend on
 * the order in which they came, so depots that pass them round fall quiet. Losing the file costs only evidence. On the loop.
 */
final class FingerprintTable {
    private static final String FILE = "fingerprints";
    /** So many of a writer's newest are kept, and also the newest of each of its latest clocks. */
    private static final int MOST_NEWEST = 8;

    private static final int MOST_CLOCKS = 32;

    private static final long SAVED_BYTES_A_MILLI = 20;
    private static final Comparator<WriteFingerprint> NEWEST_FIRST = Comparator.comparingLong(WriteFingerprint::stamp)
            .thenComparing(WriteFingerprint::tag)
            .thenComparingLong(WriteFingerprint::hash)
            .reversed();

    /** @param revision rises with each entry that is added or changed */
    record Entry(String writer, WriteFingerprint fingerprint, boolean isRepaired, long revision) {}

    private final Environment env;
    private final Map<String, SortedMap<WriteFingerprint, Entry>> byWriter = new HashMap<>();
    private final NavigableMap<Long, Entry> byRevision = new TreeMap<>();
    /** Those that this process took itself, where one of its own links ended a run. */
    private final NavigableSet<Tag> taken = new TreeSet<>();

    private long revision;
    private long savedRevision;
    private long saveMillis = Long.MIN_VALUE;

    FingerprintTable(Environment env) {
        this.env = env;
        ChecksummedFile.parse(
                        env.storage().disk().readIfAble(FILE),
                        in -> in.list(_ -> new Entry(in.string(), WriteFingerprint.readFrom(in), in.bool(), 0)))
                .orElse(List.of())
                .forEach(entry -> put(entry.writer(), entry.fingerprint(), entry.isRepaired()));
        savedRevision = revision;
    }

    /** Returns whether it is news, and is kept. */
    boolean add(WriteFingerprint fingerprint, boolean isRepaired) {
        return !fingerprint.isBlank()
                && !(find(fingerprint) instanceof Entry known && (known.isRepaired() || !isRepaired))
                && env.lineage().writerOf(fingerprint.tag().clock()) instanceof String writer
                && put(writer, fingerprint, isRepaired);
    }

    void take(WriteFingerprint fingerprint) {
        add(fingerprint, false);
        if (find(fingerprint) != null) {
            taken.add(fingerprint.tag());
        }
    }

    Optional<Tag> firstTakenFrom(Tag tag) {
        return Optional.ofNullable(taken.ceiling(tag)).filter(end -> end.clock() == tag.clock());
    }

    @Nullable
    Entry find(WriteFingerprint fingerprint) {
        var kept = byWriter.get(env.lineage().writerOf(fingerprint.tag().clock()));
        return kept == null ? null : kept.get(fingerprint);
    }

    boolean isRepaired(WriteFingerprint fingerprint) {
        return find(fingerprint) instanceof Entry entry && entry.isRepaired();
    }

    List<Entry> of(@Nullable String writer) {
        return List.copyOf(
                byWriter.getOrDefault(writer, Collections.emptySortedMap()).values());
    }

    Set<String> writers() {
        return byWriter.keySet();
    }

    long revision() {
        return revision;
    }

    List<Entry> after(long seenRevision) {
        return byRevision.tailMap(seenRevision, false).values().stream()
                .limit(ForkMessage.MOST_FINGERPRINTS)
                .toList();
    }

    /** The larger the file, the less often. */
    void saveIfDue() {
        if (revision == savedRevision || env.nowMillis() < saveMillis) {
            return;
        }
        long saving = revision;
        byte[] bytes = ChecksummedFile.toBytes(new ByteWriter().list(List.copyOf(byRevision.values()), (entry, out) -> {
            entry.fingerprint().writeTo(out.string(entry.writer()));
            out.bool(entry.isRepaired());
        }));
        saveMillis = Long.MAX_VALUE;
        env.runRetryable(
                Lane.UPKEEP, "saving fingerprints", () -> env.storage().disk().replace(FILE, bytes), isSaved -> {
                    savedRevision = isSaved ? saving : savedRevision;
                    saveMillis = env.nowMillis() + bytes.length / SAVED_BYTES_A_MILLI;
                });
    }

    private boolean put(String writer, WriteFingerprint fingerprint, boolean isRepaired) {
        var kept = byWriter.computeIfAbsent(writer, _ -> new TreeMap<>(NEWEST_FIRST));
        var added = new Entry(writer, fingerprint, isRepaired, ++revision);
        if (kept.put(fingerprint, added) instanceof Entry before) {
            byRevision.remove(before.revision());
        }
        byRevision.put(revision, added);
        Set<Long> clocks = new HashSet<>();
        int rank = 0;
        for (Entry entry : List.copyOf(kept.values())) {
            boolean standsForClock = clocks.add(entry.fingerprint().tag().clock()) && clocks.size() <= MOST_CLOCKS;
            if (++rank > MOST_NEWEST && !standsForClock) {
                kept.remove(entry.fingerprint());
                taken.remove(entry.fingerprint().tag());
                byRevision.remove(entry.revision());
            }
        }
        return kept.containsKey(fingerprint);
    }
}
