package tideline.record.block;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * Legal writes, as awkward as they come. The seed also picks a style for each field and for the ids, mostly kept to,
 * so that a codec meets both the regularities that it looks for and the exceptions that spoil them.
 */
public final class RandomWrites {
    private static final List<String> NAMES = List.of("a", "wear", "", "näme", "\"q\"", "😀", "x1", "note", "at");
    private static final List<String> WORDS = List.of("rail", "bolt", "", "ünï", "a\\\"b", "😀", "7", "x\\u00e9", "up");
    private static final int VALUE_STYLES = 19;
    private static final int ID_STYLES = 6;

    final Lineage lineage = new Lineage();

    private final Random random;
    private final Writer[] writers;
    private final int[] valueStyles;
    private final int idStyle;
    private final int stampStyle;
    private final double surprise;
    private final List<Write> made = new ArrayList<>();
    private long millis = 1_800_000_000_000L;

    private static final class Writer {
        long clock;
        long tick;
        long skewMillis;
        long counter;
    }

    public RandomWrites(long seed) {
        random = new Random(seed);
        writers = new Writer[1 + random.nextInt(1 << random.nextInt(10))];
        for (int i = 0; i < writers.length; i++) {
            Writer writer = writers[i] = new Writer();
            writer.clock = seed % 2 == 0 ? random.nextLong() : i - 1;
            writer.tick = random.nextBoolean() ? 0 : anyMagnitude() >>> 21;
            writer.skewMillis = random.nextInt(10_000);
            writer.counter = random.nextInt(1 << random.nextInt(1, 30));
            lineage.add(new Clock(writer.clock, "w" + i, List.of()));
        }
        valueStyles = random.ints(NAMES.size(), 0, VALUE_STYLES).toArray();
        idStyle = random.nextInt(ID_STYLES);
        stampStyle = random.nextInt(4);
        surprise = pick(List.of(0.0, 0.01, 0.5));
    }

    List<Write> next(int count) {
        return Stream.generate(this::next).limit(count).toList();
    }

    /** Values for one field. */
    public List<String> column(int count) {
        return Stream.generate(() -> value(style(valueStyles[0], VALUE_STYLES), writers[0]))
                .limit(count)
                .toList();
    }

    private Write next() {
        Writer writer = writers[random.nextInt(1 + random.nextInt(writers.length))];
        millis += random.nextInt(3);
        Op op = pick(List.of(Op.PATCH, Op.PATCH, Op.PUT, Op.DELETE));
        List<Field> fields = new ArrayList<>();
        for (String name : op == Op.DELETE ? List.<String>of() : someNames()) {
            int style = style(valueStyles[NAMES.indexOf(name)], VALUE_STYLES);
            boolean removed = op == Op.PATCH && random.nextDouble() < surprise / 2;
            fields.add(removed ? Field.tombstone(name) : Field.of(name, value(style, writer)));
        }
        Key key = new Key(pick(List.of("assets", "assets", "d_2")), id(writer));
        List<Replaced> replaced =
                Stream.generate(this::replaced).limit(random.nextInt(8) / 3).toList();
        Tag tag = new Tag(writer.clock, ++writer.tick);
        long stamp = stamp(writer);
        Merge merge = pick(List.of(Merge.values()));
        String author = stamp % 3 == 0 ? "user-" + Math.floorMod(writer.tick * stamp, 23) : null;
        made.add(
                new Write(tag, stamp, op, merge, key, fields, replaced, merge == Merge.KEEP && stamp % 5 == 0, author));
        return made.getLast();
    }

    private long stamp(Writer writer) {
        return switch (style(stampStyle, 4)) {
            case 0 -> millis << 16;
            case 1 -> (millis + writer.skewMillis) << 16;
            case 2 -> (millis / 100 << 16) + writer.tick % 70_000;
            default -> anyMagnitude() >>> 2;
        };
    }

    private String id(Writer writer) {
        if (!made.isEmpty() && random.nextInt(4) == 0) {
            return pick(made).key().id();
        }
        return switch (style(idStyle, ID_STYLES)) {
            case 0 -> "A%010d".formatted(writer.counter++);
            case 1 -> Long.toString(writer.counter++);
            case 2 -> uuid();
            case 3 -> "9".repeat(random.nextInt(1, 257));
            case 4 -> "é/" + Long.toHexString(writer.counter++) + "/state";
            default -> "é/" + words(3);
        };
    }

    private String value(int style, Writer writer) {
        return switch (style) {
            case 0 -> Integer.toString(random.nextInt(10_000));
            case 1 -> Long.toString(anyMagnitude());
            case 2 -> Long.toString(millis + writer.skewMillis);
            case 3 -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-9, 12)));
            case 4 -> random.nextInt(-90, 90) + ".%06d".formatted(random.nextInt(1_000_000));
            case 5 -> pick(List.of("true", "null", "-0", "0.0", "1E+05", "\"\"", "[]", "{ }", "\"00\"", "\"open\""));
            case 6 -> '"' + words(30) + '"';
            case 7 -> '"' + (random.nextInt(9) == 0 ? uuid().toUpperCase() : uuid()) + '"';
            case 8 -> "1" + repeat(random.nextInt(45), "", () -> pick(List.of("0", "0", "9", "4")));
            case 9 -> "{\"n\":" + value(0, writer) + ", \"k\":" + value(random.nextInt(8), writer) + "}";
            case 10 -> "[" + repeat(random.nextInt(6), ",", () -> value(random.nextInt(10), writer)) + "]";
            case 11 -> Long.toString(writer.tick * 3);
            case 12 -> "\"2027-%02d-%02d\"".formatted(random.nextInt(1, 13), random.nextInt(1, 29));
            case 13 -> "\"" + Instant.ofEpochMilli(millis + writer.skewMillis) + '"';
            case 14 -> '"' + repeat(random.nextInt(1, 5), "", () -> Long.toHexString(random.nextLong())) + '"';
            case 15 -> "{" + repeat(random.nextInt(5), ", ", () -> member(writer)) + "}";
            case 16 -> "\"\\u%04d%d\"".formatted(random.nextInt(2_000), random.nextInt(100));
            case 17 -> Long.toString(new Random(random.nextInt(5)).nextLong());
            default -> "42";
        };
    }

    private String member(Writer writer) {
        int style = random.nextInt(15);
        return "\"k:,%c\": %s".formatted('a' + style, value(style, writer));
    }

    private Replaced replaced() {
        Tag tag = switch (made.isEmpty() ? 0 : random.nextInt(3)) {
            case 0 -> new Tag(random.nextLong(), 1 + (anyMagnitude() >>> 20));
            case 1 -> new Tag(pick(made).tag().clock(), random.nextInt(1, 5_000));
            default -> pick(made).tag();
        };
        List<String> names = someNames();
        boolean presence = random.nextBoolean();
        return new Replaced(tag, names, presence, presence || tag.tick() % 5 > 0 ? 0 : tag.tick() / 2);
    }

    private List<String> someNames() {
        int first = random.nextInt(NAMES.size());
        return IntStream.range(first, first + random.nextInt(4))
                .mapToObj(i -> NAMES.get(i % NAMES.size()))
                .toList();
    }

    private String words(int most) {
        return repeat(random.nextInt(most), " ", () -> pick(WORDS) + (char) random.nextInt('a', 'z'));
    }

    private String uuid() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private long anyMagnitude() {
        return random.nextLong() >> random.nextInt(64);
    }

    private int style(int usual, int styles) {
        return random.nextDouble() < surprise ? random.nextInt(styles) : usual;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String repeat(int times, String separator, Supplier<String> part) {
        return Stream.generate(part).limit(times).collect(Collectors.joining(separator));
    }
}
