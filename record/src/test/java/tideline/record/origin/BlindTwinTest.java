package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;

/**
 * A train loses its store, and its twin does not. Both take the same edits, which the train must make blind, and a peer that
 * admits them makes their removals. None of those may remove a value that the twin still has.
 */
class BlindTwinTest {
    private static final Key KEY = new Key("notes", "1");
    private static final int HISTORIES = Integer.getInteger("histories", 10_000);
    private static final int PEERS = 3;

    @Test
    void noRemovalRemovesAValueThatTheTwinKeeps() {
        int removed = 0;
        for (int seed = 0; seed < HISTORIES; seed++) {
            removed += new History(seed).play();
        }
        assertTrue(removed > HISTORIES / 2, "the removals took only " + removed);
    }

    private static final class Replica {
        final String name;
        final Set<Write> held = new LinkedHashSet<>();
        long clock;
        long tick;

        Replica(String name) {
            this.name = name;
        }

        RecordState state() {
            return stateOf(held);
        }

        long highestStamp() {
            return held.stream().mapToLong(Write::stamp).max().orElse(0);
        }
    }

    private static final class History {
        private final int seed;

        private final Random random;
        private final Lineage lineage = new Lineage();
        private final Replica train = new Replica("train");
        private final Replica twin = new Replica("train");
        private final List<Replica> peers = new ArrayList<>();
        private final List<Write> all = new ArrayList<>();

        /** What each write's author held. Nobody gets the write without those. */
        private final Map<Write, List<Write>> pasts = new HashMap<>();

        private final Deque<Write> parked = new ArrayDeque<>();
        private final StringBuilder story = new StringBuilder();

        private final Set<Write> removalWrites = new HashSet<>();
        private long millis = 1_000;
        private int removed;

        History(int seed) {
            this.seed = seed;
            this.random = new Random(seed);
        }

        /** Returns how many values the removals took. */
        int play() {
            restart(train);
            for (int i = 0; i < PEERS; i++) {
                peers.add(new Replica("peer-" + i));
                restart(peers.getLast());
            }
            for (int steps = 2 + random.nextInt(7); steps > 0; steps--) {
                writeAt(random.nextInt(5) == 0 ? train : any(peers));
            }
            all.stream().filter(_ -> random.nextInt(8) > 0).forEach(write -> deliver(write, train));
            twin.held.addAll(train.held);
            restart(train);
            story.append("damage\n");
            for (int steps = 2 + random.nextInt(14); steps > 0; steps--) {
                step();
            }
            while (!parked.isEmpty()) {
                admitSome();
            }
            return removed;
        }

        private void step() {
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> editBlind();
                case 4, 5 -> writeAt(any(peers));
                case 6, 7, 8 -> deliverToTrain(any(all));
                case 9 -> restart(random.nextBoolean() ? train : any(peers));
                default -> admitSome();
            }
        }

        /** What the train "holds" is its shown map, of which it can read nothing. */
        private void editBlind() {
            Edit edit = randomEdit();
            var tag = new Tag(train.clock, ++train.tick);
            millis += 10;
            var needs = new CausalContext(lineage, mapOf(train.held));
            Write made = BlindEdit.writesOf(List.of(edit), tag, needs, train.highestStamp(), wallMillisAt(train))
                    .getFirst();
            twin.held.addAll(
                    new WritePreparer(_ -> twin.state()).prepare(List.of(edit), tag, new long[] {made.stamp()}));
            pasts.put(made, List.copyOf(train.held));
            train.held.add(made);
            parked.add(made);
            story.append("blind ").append(made).append('\n');
        }

        private void admitSome() {
            List<Write> blind = Stream.generate(parked::poll)
                    .limit(1 + random.nextInt(3))
                    .filter(Objects::nonNull)
                    .toList();
            Replica admitter = any(peers);
            blind.forEach(write -> pasts.get(write).stream()
                    .filter(need -> !blind.contains(need))
                    .forEach(need -> deliver(need, admitter)));
            RecordState before = admitter.state();
            restart(admitter);
            var removals = new BlindRemovals(_ -> before, new Tag(admitter.clock, 1), 0, millis);
            blind.forEach(
                    write -> removals.add(write, new FormerWrites(lineage, "train", mapOf(pasts.get(write))), true));
            restart(admitter);

            Set<String> gone = valuesOf(stateOf(all).merge(stateOf(blind)));
            removals.writes().forEach(write -> log(admitter, write));
            removalWrites.addAll(removals.writes());
            blind.forEach(write -> log(admitter, write));
            gone.removeAll(valuesOf(stateOf(all)));
            removed += gone.size();
            gone.retainAll(valuesOf(twin.state()));

            assertEquals(Set.of(), gone, () -> "seed " + seed + "\n" + story);
        }

        private void writeAt(Replica replica) {
            all.stream().filter(_ -> random.nextInt(4) == 0).forEach(write -> deliver(write, replica));
            write(replica, randomEdit());
        }

        private Write write(Replica replica, Edit edit) {
            millis += 10;
            Write write = prepare(replica, edit, new Tag(replica.clock, ++replica.tick));
            log(replica, write);
            return write;
        }

        /** The train's is slow in some histories. */
        private long wallMillisAt(Replica replica) {
            return !peers.contains(replica) && seed % 4 == 0 ? millis - 55 : millis;
        }

        private Write prepare(Replica replica, Edit edit, Tag tag) {
            return new WritePreparer(_ -> replica.state())
                    .prepare(List.of(edit), tag, replica.highestStamp(), wallMillisAt(replica))
                    .getFirst();
        }

        private void log(Replica replica, Write write) {
            pasts.put(write, List.copyOf(replica.held));
            replica.held.add(write);
            all.add(write);
            story.append(replica.name).append(' ').append(write).append('\n');
        }

        private void deliver(Write write, Replica to) {
            to.held.addAll(pasts.get(write));
            to.held.add(write);
        }

        private void deliverToTrain(Write write) {
            story.append("the train gets ").append(write.tag()).append('\n');
            deliver(write, train);
            train.held.stream()
                    .filter(each -> !removalWrites.contains(each)
                            && !train.name.equals(lineage.writerOf(each.tag().clock())))
                    .forEach(twin.held::add);
        }

        private void restart(Replica replica) {
            replica.clock = random.nextLong(1, Long.MAX_VALUE);
            replica.tick = 0;
            lineage.add(new Clock(replica.clock, replica.name, List.of()));
        }

        private Edit randomEdit() {
            int dice = random.nextInt(12);
            Op op = dice == 0 ? Op.DELETE : dice < 3 ? Op.PUT : Op.PATCH;
            Merge merge = random.nextInt(15) == 0 ? Merge.LATEST : Merge.KEEP;
            List<Field> fields = Stream.of("a", "b")
                    .filter(_ -> op != Op.DELETE && random.nextInt(3) > 0)
                    .map(name -> op == Op.PATCH && random.nextInt(6) == 0 ? Field.tombstone(name) : Field.of(name, "1"))
                    .toList();
            boolean resolves = merge == Merge.KEEP && !all.isEmpty() && random.nextInt(4) == 0;
            return new Edit(op, merge, KEY, fields, resolves ? List.of(any(all).tag()) : List.of());
        }

        private ClockMap mapOf(Collection<Write> writes) {
            return ClockMap.of(writes.stream().map(Write::tag).toList());
        }

        private <T> T any(List<T> some) {
            return some.get(random.nextInt(some.size()));
        }
    }

    private static RecordState stateOf(Collection<Write> writes) {
        return writes.stream().map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    private static Set<String> valuesOf(RecordState state) {
        Set<String> values = new TreeSet<>();
        for (RecordVersion version : state.survivors()) {
            OwedRemovals.namesWithValues(version)
                    .forEach(name -> values.add((name.isNone() ? "existence" : name.text()) + " of " + version.tag()));
        }
        return values;
    }
}
