package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.large.StreamedReduction;
import tideline.record.merge.ImpliedTombstones;
import tideline.record.merge.RecordState;
import tideline.record.origin.StampChooser;
import tideline.record.origin.WriteDraft;
import tideline.record.origin.WritePreparer;

/** The merge rules alone against the model. With no disk, it can afford far more histories than {@link StoreModelTest}. */
class MergeModelTest {
    @Property(tries = 1_000, shrinking = ShrinkingMode.OFF)
    void deltasAndTrimmedSnapshotsInAnyLegalOrderGiveWhatTheModelDoes(@ForAll Random random) {
        new History(random, false).run();
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void mergesMatchTheModelWhenEveryRecordIsReadInPassesAndOnlyPartlyReduced(@ForAll Random random) {
        new History(random, true).run();
    }

    /** The model never forgets a tombstone. */
    @Property(tries = 1_000, shrinking = ShrinkingMode.OFF)
    void mergesMatchTheModelWhenReplicasReclaimTombstonesAtAnyTime(@ForAll Random random) {
        new History(random, random.nextInt(4) == 0).reclaiming().run();
    }

    @Property(tries = 700, shrinking = ShrinkingMode.OFF)
    void mergesMatchTheModelWhenWritesAreDraftedInSharesWhileOthersArrive(@ForAll Random random) {
        new History(random, random.nextInt(6) == 0).drafting().run();
    }

    @Example
    void aLargeRecordsFieldsComeInTheSameOrderAsAnothers() {
        List<Field> fields = Stream.of(
                        "\uffff", "\ud83d\ude86", "\ue000", "\ud7ff", "é", "", "a", "ab", "b".repeat(200))
                .map(name -> Field.of(name, "1"))
                .toList();
        Key key = RandomEdits.KEYS.getFirst();
        RecordState state = RecordState.of(new Write(new Tag(1, 1), 1, Op.PUT, Merge.KEEP, key, fields, List.of()));
        assertEquals(state.visible(key), large(state, 500).visible(key));
    }

    private static LargeRecord large(RecordState state, int windowBytes) {
        return new LargeRecord(List.of(EntrySource.of(state.bytes(), 0, state.bytes().length)), windowBytes);
    }

    @Property(tries = 500, shrinking = ShrinkingMode.OFF)
    void writesMergeToTheSameBytesHoweverTheyAreOrderedGroupedAndRepeated(@ForAll Random random) {
        History.Replica replica = new History(random, false).run();
        for (Key key : RandomEdits.KEYS) {
            List<RecordState> parts = new ArrayList<>(List.of(RecordState.EMPTY));
            for (Write write : replica.log) {
                if (write.key().equals(key)) {
                    parts.addAll(Collections.nCopies(random.nextInt(1, 3), RecordState.of(write)));
                }
            }
            while (parts.size() > 1) {
                parts.add(parts.remove(random.nextInt(parts.size())).merge(parts.remove(random.nextInt(parts.size()))));
            }
            assertEquals(replica.state(key), parts.getFirst());
        }
    }

    private static final class History {
        private final Random random;
        private final boolean isLarge;
        private final Model model = new Model();
        private final Lineage lineage = new Lineage();
        private boolean reclaims;
        private boolean drafts;

        /** The copies of an edit but its last. The model knows only what they do together. */
        private final Set<Tag> unfinished = new HashSet<>();

        History(Random random, boolean isLarge) {
            this.isLarge = isLarge;
            this.random = random;
        }

        History reclaiming() {
            reclaims = true;
            return this;
        }

        History drafting() {
            drafts = true;
            return this;
        }

        /** Returns one of the replicas. */
        Replica run() {
            List<Replica> replicas =
                    List.of(new Replica("ann"), new Replica("bob"), new Replica("cat"), new Replica("ann"));
            for (int step = 0; step < 60; step++) {
                Replica replica = replicas.get(random.nextInt(replicas.size()));
                Replica peer = replicas.get(random.nextInt(replicas.size()));
                switch (random.nextInt(reclaims ? 13 : 10)) {
                    case 0 -> replica.restart();
                    case 1, 2 -> replica.takeDelta(peer);
                    case 3 -> replica.takeSnapshot(peer);
                    case 10 -> replica.takeSnapshot(peer);
                    case 11, 12 -> replica.reclaim();
                    default -> {
                        if (drafts) {
                            replica.draftBeside(peer);
                        } else {
                            replica.write();
                        }
                    }
                }
                for (Key key : RandomEdits.KEYS) {
                    assertEquals(
                            model.read(key, replica.held), replica.state(key).visible(key));
                    assertEquals(
                            model.read(key, replica.held), replica.stored(key).visible(key));
                }
            }
            return replicas.getFirst();
        }

        final class Replica {
            private final String name;
            private final List<Write> log = new ArrayList<>();
            private final Set<Tag> held = new HashSet<>();
            private final Map<Key, RecordState> states = new HashMap<>();
            private Tag next;
            private ClockMap reclaimed = ClockMap.EMPTY;

            Replica(String name) {
                this.name = name;
                restart();
            }

            void restart() {
                next = new Tag(random.nextLong(), 1);
                lineage.add(new Clock(next.clock(), name, List.of()));
            }

            void write() {
                List<Edit> edits = Stream.generate(() -> RandomEdits.next(random, key -> model.read(key, held)))
                        .limit(random.nextInt(1, 4))
                        .toList();
                long highestStamp = highestStamp();
                List<Write> writes = random.nextBoolean()
                        ? new WritePreparer(this::stored).prepare(edits, next, highestStamp, random.nextInt(20))
                        : prepareInParts(edits, highestStamp);
                next = new Tag(next.clock(), next.tick() + writes.size());
                for (int i = 0; i < writes.size(); i++) {
                    model.record(
                            edits.get(i), writes.get(i).tag(), writes.get(i).stamp(), held);
                    apply(writes.get(i));
                }
            }

            void draftBeside(Replica peer) {
                List<Edit> edits = Stream.generate(() -> RandomEdits.next(random, key -> model.read(key, held)))
                        .limit(random.nextInt(1, 5))
                        .toList();
                var draft = new WriteDraft(
                        edits,
                        next.clock(),
                        highestStamp(),
                        random.nextInt(300),
                        entries -> EntrySource.of(entries, 0, entries.length),
                        records -> records.forEach(record -> {
                            if (random.nextBoolean()) {
                                record.takeInto(stored(record.key()));
                            } else {
                                record.takeInParts(stored(record.key()), random.nextInt(3));
                            }
                        }));
                Set<Tag> seen = new HashSet<>(held);
                takeDelta(peer);

                List<Edit> copies = draft.copies();
                List<Write> writes = new ArrayList<>();
                long[] stamps = new StampChooser().outrankingAll(copies.size(), highestStamp(), random.nextInt(20));
                List<Tag> tags = draft.write(next.tick(), stamps, writes::add);
                next = new Tag(next.clock(), next.tick() + writes.size());
                for (int i = 0; i < writes.size(); i++) {
                    Write write = writes.get(i);
                    Edit copy = copies.get(i);
                    if (copy.replaces() != null
                            && i > 0
                            && unfinished.contains(writes.get(i - 1).tag())) {
                        // Each copy of an edit replaces the one before.
                        Set<Tag> named = new HashSet<>(copy.replaces().tags());
                        named.add(writes.get(i - 1).tag());
                        copy = copy.replacing(named);
                    }
                    model.record(copy, write.tag(), write.stamp(), seen);
                    seen.add(write.tag());
                    apply(write);
                    if (!tags.contains(write.tag())) {
                        unfinished.add(write.tag());
                    }
                }
            }

            private long highestStamp() {
                return log.stream().mapToLong(Write::stamp).max().orElse(0);
            }

            /** As for a commit of very many fields, but with a part for every field or two. */
            private List<Write> prepareInParts(List<Edit> edits, long highestStamp) {
                return WritePreparer.prepare(
                        edits,
                        next,
                        new StampChooser().outrankingAll(edits.size(), highestStamp, random.nextInt(20)),
                        records ->
                                records.forEach(record -> record.takeInParts(stored(record.key()), random.nextInt(3))));
            }

            void takeDelta(Replica source) {
                int left = random.nextInt(20);
                for (Write write : missingFrom(source)) {
                    if (left <= 0
                            && !unfinished.contains(
                                    new Tag(write.tag().clock(), write.tag().tick() - 1))) {
                        return;
                    }
                    apply(write);
                    left--;
                }
            }

            void takeSnapshot(Replica source) {
                CausalContext base = new CausalContext(lineage, ClockMap.of(held));
                if (base.covers(source.reclaimed)) {
                    Map.copyOf(source.states).forEach((key, state) -> merge(key, lacking(state, base)));
                } else {
                    RandomEdits.KEYS.forEach(key -> join(key, source, base));
                    reclaimed = reclaimed.join(source.reclaimed, lineage);
                }
                missingFrom(source).forEach(this::note);
            }

            /** Up to some earlier point of the log, and only for some of the records, as a sweep that is under way. */
            void reclaim() {
                List<Write> earlier = log.subList(0, random.nextInt(log.size() + 1));
                reclaimed = reclaimed.join(
                        ClockMap.of(earlier.stream().map(Write::tag).toList()), lineage);
                CausalContext removers = new CausalContext(lineage, reclaimed);
                states.replaceAll((key, state) -> {
                    if (random.nextInt(4) == 0) {
                        return state;
                    }
                    return isLarge
                            ? all(large(state, random.nextInt(2_000)).reclaim(new CachedCausalContext(removers)))
                            : state.reclaiming(removers);
                });
            }

            private void join(Key key, Replica source, CausalContext base) {
                merge(key, source.state(key).lacking(base));
                List<byte[]> lost = new ArrayList<>();
                ImpliedTombstones.find(
                        stored(key),
                        source.stored(key),
                        new CachedCausalContext(new CausalContext(lineage, source.reclaimed)),
                        lost::add);
                lost.forEach(tombstone -> merge(key, new RecordState(tombstone)));
            }

            RecordState state(Key key) {
                return states.getOrDefault(key, RecordState.EMPTY);
            }

            private StoredRecord stored(Key key) {
                return isLarge ? large(state(key), random.nextInt(2_000)) : state(key);
            }

            private RecordState lacking(RecordState state, CausalContext base) {
                if (!isLarge) {
                    return state.lacking(base);
                }
                // A whole snapshot brings second copies of versions, each with a different part of it left.
                return !reclaims && random.nextBoolean()
                        ? state
                        : all(large(state, random.nextInt(2_000)).reduceLacking(new CachedCausalContext(base)));
            }

            private void merge(Key key, RecordState more) {
                if (!isLarge) {
                    states.put(key, state(key).merge(more));
                    return;
                }
                List<RecordState> parts = random.nextBoolean() ? List.of(more, state(key)) : List.of(state(key), more);
                LargeRecord both = new LargeRecord(
                        parts.stream()
                                .map(part -> EntrySource.of(part.bytes(), 0, part.bytes().length))
                                .toList(),
                        random.nextInt(2_000));
                boolean isThorough = random.nextBoolean();
                RecordState reduced = all(isThorough ? both.reduce() : both.reduceQuickly());
                if (isThorough) {
                    assertEquals(state(key).merge(more).bytes().length, reduced.bytes().length);
                }
                states.put(key, reduced);
            }

            private static RecordState all(StreamedReduction entries) {
                ByteWriter out = new ByteWriter();
                entries.appendAll(out);
                assertEquals(out.size(), entries.sizeBytes());
                return new RecordState(out.toBytes());
            }

            private List<Write> missingFrom(Replica source) {
                return source.log.stream()
                        .filter(write -> !held.contains(write.tag()))
                        .toList();
            }

            private void apply(Write write) {
                merge(write.key(), RecordState.of(write));
                note(write);
            }

            private void note(Write write) {
                log.add(write);
                held.add(write.tag());
            }
        }
    }
}
