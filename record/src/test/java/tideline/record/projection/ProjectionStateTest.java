package tideline.record.projection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.Field;
import tideline.record.Merged;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RandomHistory;

/**
 * Holds the state of two fields, which forgets tombstones, against the whole record's through random histories. Each
 * tempting shortcut must be caught by the same histories, which shows both that it is wrong and that they are thorough.
 */
class ProjectionStateTest {
    private static final List<String> FIELDS = List.of("a", "b");
    private static final FieldProjection PROJECTION = new FieldProjection(FIELDS);
    private static final int HISTORIES = Integer.getInteger("histories", 1_500);

    enum Shortcut {
        NONE,
        /** A deleted winner uncovers a conflicting value. */
        KEEPING_ONLY_WINNERS,
        /** A snapshot brings versions again, whose tombstones have been forgotten. */
        TAKING_A_VERSION_TWICE,
        /** The tombstones that a join makes up carry old tags. */
        SKIPPING_KNOWN_WRITES_TOMBSTONES,
        /** They hide older values that arrive later. */
        DROPPING_BLANKS,
        DROPPING_THE_MARKS_OF_PUTS_AND_DELETES,
        /** Its tombstones still count. */
        IGNORING_A_WRITE_THAT_SETS_NEITHER_FIELD,
        /** A tombstone may then come before its value. */
        MERGING_A_STEP_IN_PIECES
    }

    @Test
    void aProjectionShowsTheSameValuesAndConflictsAsTheWholeRecord() {
        new Random().longs(HISTORIES).forEach(seed -> assertFalse(goesWrong(seed, Shortcut.NONE), "seed " + seed));
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void aShortcutGivesAWrongAnswer(Shortcut shortcut) {
        assertTrue(LongStream.range(0, HISTORIES).anyMatch(seed -> goesWrong(seed, shortcut)));
    }

    private static boolean goesWrong(long seed, Shortcut shortcut) {
        Random random = new Random(seed);
        List<Follower> followers = Stream.generate(() -> new Follower(shortcut, random))
                .limit(RandomHistory.REPLICAS)
                .toList();
        new RandomHistory(
                        random,
                        (replica, entries, known, whole) ->
                                followers.get(replica).take(entries, known, whole))
                .run(80);
        return followers.stream().anyMatch(follower -> follower.wasWrong);
    }

    /** Keeps the surviving versions between steps, as an index does. */
    private static final class Follower {
        private record Kept(int kind, long stamp, long clock, long tick, int valued, int blank, int[] values) {}

        private final Shortcut shortcut;
        private final Random random;
        private final ProjectionState state = new ProjectionState(
                PROJECTION, (_, json, from, to) -> Integer.parseInt(new String(json, from, to - from, UTF_8)));
        private List<Kept> kept = List.of();
        private boolean wasWrong;

        Follower(Shortcut shortcut, Random random) {
            this.shortcut = shortcut;
            this.random = random;
        }

        void take(byte[] step, CachedCausalContext known, Merged whole) {
            List<RecordEntry> entries = entriesOf(sifted(step));
            Set<Long> settingWrites = entries.stream()
                    .flatMap(entry -> entry instanceof RecordVersion version
                            ? Stream.of(version.clock() << 32 | version.tick())
                            : Stream.empty())
                    .collect(Collectors.toSet());
            entries.removeIf(entry -> entry instanceof Tombstone tombstone
                    && (shortcut == Shortcut.SKIPPING_KNOWN_WRITES_TOMBSTONES
                            ? tombstone.isKnownTo(known)
                            : shortcut == Shortcut.IGNORING_A_WRITE_THAT_SETS_NEITHER_FIELD
                                    && !settingWrites.contains(
                                            tombstone.removerClock() << 32 | tombstone.removerTick())));
            Collections.shuffle(entries, random);
            int cut = shortcut == Shortcut.MERGING_A_STEP_IN_PIECES ? entries.size() / 2 : 0;
            for (List<RecordEntry> piece : List.of(entries.subList(0, cut), entries.subList(cut, entries.size()))) {
                merge(piece, shortcut == Shortcut.TAKING_A_VERSION_TWICE ? null : known);
            }
            wasWrong |= IntStream.range(0, FIELDS.size())
                    .anyMatch(place -> !valuesIn(place).equals(valuesIn(whole, FIELDS.get(place))));
        }

        /** Either way of sifting must do, and so must none. */
        private byte[] sifted(byte[] step) {
            ByteWriter out = new ByteWriter();
            switch (shortcut == Shortcut.NONE ? random.nextInt(3) : 0) {
                case 0 -> PROJECTION.appendEntries(step, 0, step.length, out);
                case 1 ->
                    PROJECTION.appendEntries(
                            new LargeRecord(List.of(EntrySource.of(step, 0, step.length))), 1 << 20, out);
                default -> out.raw(step);
            }
            return out.toBytes();
        }

        private void merge(List<RecordEntry> entries, CachedCausalContext known) {
            ByteWriter bytes = new ByteWriter();
            for (RecordEntry entry : entries) {
                switch (entry) {
                    case RecordVersion version -> version.writeTo(bytes);
                    case Tombstone tombstone -> tombstone.writeTo(bytes);
                }
            }
            state.clear();
            state.addEntries(bytes.buffer(), 0, bytes.size(), known);
            kept.forEach(this::restore);
            if (state.reduce()) {
                kept = survivors();
            }
        }

        private void restore(Kept old) {
            ProjectionVersion version = state.addOldVersion();
            version.kind = old.kind();
            version.stamp = old.stamp();
            version.clock = old.clock();
            version.tick = old.tick();
            version.valued = old.valued();
            version.blank = old.blank();
            System.arraycopy(old.values(), 0, version.values, 0, FIELDS.size());
        }

        private List<Kept> survivors() {
            List<Kept> survivors = new ArrayList<>();
            int won = 0;
            for (int i = 0; i < state.size(); i++) {
                ProjectionVersion each = state.version(i);
                int valued = shortcut == Shortcut.KEEPING_ONLY_WINNERS ? each.valued & ~won : each.valued;
                int blank = shortcut == Shortcut.DROPPING_BLANKS ? 0 : each.blank;
                won |= valued;
                if ((valued | blank) != 0
                        || (each.kind == RecordVersion.LATEST_WHOLE
                                && shortcut != Shortcut.DROPPING_THE_MARKS_OF_PUTS_AND_DELETES)) {
                    survivors.add(
                            new Kept(each.kind, each.stamp, each.clock, each.tick, valued, blank, each.values.clone()));
                }
            }
            return survivors;
        }

        private List<String> valuesIn(int place) {
            return kept.stream()
                    .filter(each -> (each.valued() & 1 << place) != 0)
                    .map(each -> "" + each.values()[place])
                    .toList();
        }

        private static List<String> valuesIn(Merged record, String name) {
            Stream<Field> all = record == null
                    ? Stream.empty()
                    : Stream.concat(
                            record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field));
            return all.filter(field -> field.name().equals(name))
                    .map(field -> new String(field.json(), UTF_8))
                    .toList();
        }

        private static List<RecordEntry> entriesOf(byte[] bytes) {
            List<RecordEntry> entries = new ArrayList<>();
            for (var entry = new EntryScanner(bytes, 0, bytes.length); entry.next(); ) {
                entries.add(entry.isTombstone() ? entry.tombstone() : entry.version());
            }
            return entries;
        }
    }
}
