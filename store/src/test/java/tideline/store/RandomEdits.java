package tideline.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;

/** Edits of every kind to very few records and fields, so that nearly every one meets another. */
public final class RandomEdits {
    /** In export order. */
    static final List<Key> KEYS =
            List.of(new Key("a", "x"), new Key("a", "x\0"), new Key("a", "é/long-enough-to-sort"), new Key("a-b", "x"));

    private static final List<String> NAMES = List.of("", "p", "q", "ß");
    private static final List<String> ODD_VALUES = List.of(
            "null", "-0", "1.50", "-0.000001", "1e400", "\"é\"", "{\"a\":[]}", "123456789012345678901234567890");

    private RandomEdits() {}

    public static Edit next(Random random, Function<Key, Merged> shown) {
        Key key = KEYS.get(Math.min(random.nextInt(KEYS.size()), random.nextInt(KEYS.size())));
        Op op = random.nextInt(10) == 0 ? Op.DELETE : random.nextInt(4) == 0 ? Op.PUT : Op.PATCH;
        List<Field> fields = new ArrayList<>();
        for (String name : NAMES) {
            if (op != Op.DELETE && random.nextBoolean()) {
                fields.add(
                        op == Op.PATCH && random.nextInt(5) == 0
                                ? Field.tombstone(name)
                                : Field.of(name, value(random)));
            }
        }
        if (op != Op.DELETE && random.nextInt(30) == 0) {
            // Past the size at which the rules stop searching lists.
            IntStream.range(0, 15).forEach(i -> fields.add(Field.of("wide" + i, value(random))));
        }
        Collections.shuffle(fields, random);
        Merged record = shown.apply(key);
        if (random.nextInt(4) == 0) {
            return new Edit(op, Merge.KEEP, key, fields, List.of()).replacing(someTagsNear(record, random));
        }
        List<Tag> resolves = record == null
                ? List.of()
                : record.conflicts().stream()
                        .map(Merged.Conflict::tag)
                        .filter(_ -> random.nextInt(4) == 0)
                        .toList();
        return new Edit(op, random.nextInt(5) == 0 ? Merge.LATEST : Merge.KEEP, key, fields, resolves);
    }

    /** Makes some values so long that a few of them need an overflow, and a few more make a large record. */
    static Edit inflate(Edit edit, Random random) {
        List<Field> fields = edit.fields().stream()
                .map(field -> field.json() == null || field.name().startsWith("wide") || random.nextBoolean()
                        ? field
                        : Field.of(
                                field.name(),
                                '"' + (random.nextInt(1000, 9999) + " ").repeat(random.nextInt(70_000)) + '"'))
                .toList();
        return new Edit(edit.op(), edit.merge(), edit.key(), fields, edit.resolves()).replacing(edit.replaces());
    }

    /** Of values that stand, of values that are gone, and of no write at all. */
    private static Set<Tag> someTagsNear(Merged record, Random random) {
        Set<Tag> tags = new HashSet<>();
        if (record != null) {
            Stream.concat(
                            Stream.of(record.tag()),
                            record.conflicts().stream()
                                    .flatMap(conflict -> Stream.of(conflict.tag(), conflict.winnerTag())))
                    .flatMap(tag -> LongStream.rangeClosed(Math.max(1, tag.tick() - 3), tag.tick())
                            .mapToObj(tick -> new Tag(tag.clock(), tick)))
                    .distinct()
                    .filter(_ -> random.nextInt(3) > 0)
                    .forEach(tags::add);
        }
        tags.add(new Tag(random.nextLong(), 1));
        return tags;
    }

    private static String value(Random random) {
        if (random.nextInt(50) == 0) {
            // Large enough for the store to treat the record as a hot one.
            return '"' + "x".repeat(10_000) + '"';
        }
        return random.nextInt(4) == 0
                ? ODD_VALUES.get(random.nextInt(ODD_VALUES.size()))
                : Integer.toString(random.nextInt(-1000, 1000));
    }
}
