package tideline.record.update;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.update.UpdatingReplica.KEY;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;

/**
 * Random histories against a model that keeps every change by itself: a change counts unless a write that had seen it has
 * set or removed its field, or pulled its element.
 */
class UpdateModelTest {
    private static final int PLAIN = 100;

    /** @param element null for an increment */
    private record Change(long amount, Integer element) {}

    private static final class Known {
        final BitSet seen = new BitSet();
        final BitSet cancelled = new BitSet();

        Known add(Known other) {
            seen.or(other.seen);
            cancelled.or(other.cancelled);
            return this;
        }
    }

    /** @param twin gets the same edits without their operators, and so has the plain values */
    private record Site(UpdatingReplica real, UpdatingReplica twin, Known model) {
        void learnFrom(Site other) {
            real.state = real.state.merge(other.real.state);
            twin.state = twin.state.merge(other.twin.state);
            model.add(other.model);
        }

        Site restored() {
            var copy = new Site(real.snapshot(), twin.snapshot(), new Known().add(model));
            copy.real.restart();
            copy.twin.restart();
            return copy;
        }
    }

    @Property(tries = 100)
    void everyReplicaShowsWhatTheModelDoesAfterEveryStep(@ForAll long seed) {
        var history = new History(new Random(seed));
        for (int step = 0; step < 80; step++) {
            history.step();
            history.sites.forEach(history::check);
        }
        RecordState last = history.anySite().real.state;
        Merged small = last.visible(KEY);
        assertEquals(small, new LargeRecord(last.sources(), 1_500).visible(KEY));
        assertTrue(small == null || !PartName.isAmong(small.body()));
    }

    private static final class History {
        final UpdatingReplica.World world = new UpdatingReplica.World();
        final List<Site> sites = new ArrayList<>();
        final List<Change> changes = new ArrayList<>();
        final List<Write> writes = new ArrayList<>();
        final List<Known> knownAtWrite = new ArrayList<>();
        final Random random;

        History(Random random) {
            this.random = random;
            for (String name : List.of("a", "b", "c")) {
                sites.add(new Site(new UpdatingReplica(world, name), new UpdatingReplica(world, name), new Known()));
            }
        }

        void step() {
            Site site = anySite();
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3, 4, 5 -> site.learnFrom(anySite());
                case 6 -> site.real.restart();
                case 7 -> sites.add(site.restored());
                case 8 -> copyAnyWrite(site);
                case 9 -> reclaim();
                case 10 -> {
                    // It then has seen all older changes, and the others go on without having seen it.
                    sites.forEach(site::learnFrom);
                    commit(site, Merge.LATEST);
                }
                default -> commit(site, Merge.KEEP);
            }
        }

        void check(Site site) {
            List<Change> live = site.model.seen.stream()
                    .filter(number -> !site.model.cancelled.get(number))
                    .mapToObj(changes::get)
                    .toList();
            String plain = site.twin.get("n");
            long sum = live.stream().mapToLong(Change::amount).sum() + (plain == null ? 0 : PLAIN);
            boolean hasIncrements = live.stream().anyMatch(change -> change.element == null);
            assertEquals(hasIncrements ? Long.toString(sum) : plain, site.real.get("n"));
            String members = live.stream()
                    .filter(change -> change.element != null)
                    .map(change -> change.element.toString())
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining(",", "[", "]"));
            assertEquals(members, Objects.requireNonNullElse(site.real.get("s"), "[]"));
        }

        private void commit(Site site, Merge merge) {
            List<Edit> edits = new ArrayList<>();
            for (int i = random.nextInt(3); i >= 0; i--) {
                edits.add(anyEdit(site, merge));
                knownAtWrite.add(new Known().add(site.model));
            }
            site.real.isReadInPasses = random.nextInt(4) == 0;
            writes.addAll(site.real.commit(edits));
        }

        private Edit anyEdit(Site site, Merge merge) {
            int element = random.nextInt(3);
            int amount = random.nextInt(-9, 10);
            return switch (random.nextInt(merge == Merge.LATEST ? 6 : 20)) {
                case 0 -> replace(site, Op.PATCH, merge, Field.of("n", "" + PLAIN));
                case 1 -> replace(site, Op.PATCH, merge, Field.tombstone(random.nextBoolean() ? "n" : "s"));
                case 2 ->
                    random.nextBoolean()
                            ? replace(site, Op.DELETE, merge)
                            : replace(site, Op.PUT, merge, Field.of("n", "" + PLAIN));
                case 4, 8, 9 -> {
                    site.model.seen.set(numberOf(new Change(0, element)));
                    yield patch(Operators.add("s", SetElement.of("" + element)));
                }
                case 10, 11 -> {
                    cancel(site, change -> Objects.equals(change.element, element));
                    yield patch(Operators.pull("s", SetElement.of(element + ".0")));
                }
                default -> {
                    site.model.seen.set(numberOf(new Change(amount, null)));
                    yield patch(Operators.increment("n", amount));
                }
            };
        }

        private Edit replace(Site site, Op op, Merge merge, Field... fields) {
            cancel(site, change -> op != Op.PATCH || fields[0].name().equals(change.element == null ? "n" : "s"));
            site.twin.write(op, merge, fields);
            return new Edit(op, merge, KEY, List.of(fields), List.of());
        }

        /** Of a write's totals and marks, at a replica that knows all that its writer did. */
        private void copyAnyWrite(Site site) {
            int number = random.nextInt(writes.size() + 1);
            if (number == writes.size()) {
                return;
            }
            Known both = new Known().add(site.model).add(knownAtWrite.get(number));
            Write write = writes.get(number);
            List<Field> parts = write.fields().stream()
                    .filter(field -> field.json() != null
                            && PartName.parse(field.name()) instanceof PartName part
                            && part.kind().isOfCounter())
                    .toList();
            if (write.merge() == Merge.KEEP
                    && !parts.isEmpty()
                    && both.seen.equals(site.model.seen)
                    && both.cancelled.equals(site.model.cancelled)) {
                site.real.applyCopyOf(
                        new Write(write.tag(), write.stamp(), Op.PATCH, Merge.KEEP, KEY, parts, List.of()));
            }
        }

        private void reclaim() {
            sites.forEach(sites.getFirst()::learnFrom);
            sites.forEach(site -> site.learnFrom(sites.getFirst()));
            var all = new CausalContext(
                    world.lineage, ClockMap.of(writes.stream().map(Write::tag).toList()));
            sites.forEach(site -> site.real.state = site.real.state.reclaiming(all));
        }

        private void cancel(Site site, Predicate<Change> isReached) {
            site.model.seen.stream()
                    .filter(number -> isReached.test(changes.get(number)))
                    .forEach(site.model.cancelled::set);
        }

        private int numberOf(Change change) {
            changes.add(change);
            return changes.size() - 1;
        }

        private Site anySite() {
            return sites.get(random.nextInt(sites.size()));
        }

        private static Edit patch(Field... fields) {
            return new Edit(Op.PATCH, Merge.KEEP, KEY, List.of(fields), List.of());
        }
    }
}
