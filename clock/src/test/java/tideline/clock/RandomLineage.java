package tideline.clock;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A random fleet history with restarts, restored disks and wipes. What a replica holds is a plain set of tags. */
final class RandomLineage {
    /** What one replica held at one moment: the truth, and the map that {@link ClockMap#advance} made of it. */
    record Moment(Set<Tag> tags, ClockMap map) {}

    final Lineage lineage = new Lineage();
    final List<Tag> allTags = new ArrayList<>();
    final List<Moment> moments = new ArrayList<>();

    private final Random random;

    private final class Replica {
        final String name;
        final List<Moment> backups = new ArrayList<>(List.of(new Moment(Set.of(), ClockMap.EMPTY)));
        Set<Tag> log = new LinkedHashSet<>();
        ClockMap map = ClockMap.EMPTY;
        Tag last;

        Replica(String name) {
            this.name = name;
        }

        void write() {
            if (last == null) {
                last = new Tag(random.nextLong(), 0);
                lineage.add(new Clock(
                        last.clock(), name, map.writtenBy(name, lineage).heads()));
            }
            last = new Tag(last.clock(), last.tick() + 1);
            allTags.add(last);
            append(List.of(last));
        }

        void append(List<Tag> tags) {
            log.addAll(tags);
            map = map.advance(TickRanges.of(tags, lineage::require));
        }

        void restore(Moment backup) {
            log = new LinkedHashSet<>(backup.tags());
            map = backup.map();
            last = null;
        }
    }

    RandomLineage(long seed) {
        random = new Random(seed);
        List<Replica> fleet = List.of(new Replica("a"), new Replica("b"), new Replica("c"));
        // Writers that never fork take a shorter way, so half the histories restore only one of them.
        boolean restoresAll = random.nextBoolean();
        for (int step = 0; step < 120; step++) {
            Replica replica = pick(fleet);
            switch (random.nextInt(10)) {
                case 0, 1 -> replica.last = null;
                case 2 ->
                    replica.restore(
                            restoresAll || replica.name.equals("a")
                                    ? pick(replica.backups)
                                    : replica.backups.getLast());
                case 3, 4, 5 -> {
                    List<Tag> missing = pick(fleet).log.stream()
                            .filter(tag -> !replica.log.contains(tag))
                            .toList();
                    replica.append(missing.subList(0, random.nextInt(missing.size() + 1)));
                }
                default -> replica.write();
            }
            moments.add(new Moment(new LinkedHashSet<>(replica.log), replica.map));
            replica.backups.add(moments.getLast());
        }
    }

    Moment anyMoment() {
        return pick(moments);
    }

    CausalContext coverage(ClockMap map) {
        return new CausalContext(lineage, map);
    }

    /** The heads of a set of tags, by definition: each clock's last tag, unless a held clock names it as a parent. */
    ClockMap headsOf(Set<Tag> tags) {
        Set<Tag> heads = new HashSet<>(ClockMap.of(tags).heads());
        tags.forEach(tag -> lineage.require(tag.clock()).parents().forEach(heads::remove));
        return ClockMap.of(heads);
    }

    /** Every tag of the history, in an order that makes lazy expansion work differently each time. */
    List<Tag> shuffledTags() {
        long salt = random.nextLong();
        return allTags.stream()
                .sorted(Comparator.comparingLong(tag -> tag.hashCode() * salt))
                .toList();
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
