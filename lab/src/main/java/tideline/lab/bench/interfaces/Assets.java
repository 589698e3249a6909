package tideline.lab.bench.interfaces;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Made-up records of about 330 bytes, whose ids come in no order, and the right answers about them. Thread-safe once made. */
final class Assets {
    static final int LINES = 400;
    static final int TOP = 20;
    static final int PAGE = 100;
    static final int WORN_UM = 5_000;

    private static final long FIRST_SEEN_MILLIS = 1_767_600_000_000L;

    private final Path file;
    private final long[] sortedIds;
    private final int[] wornByLine = new int[LINES];
    private final List<TreeMap<Long, String>> newestByLine =
            Stream.generate(TreeMap<Long, String>::new).limit(LINES).toList();

    /** Writes them to a file, one a line. */
    Assets(int count, long seed, Path file) throws IOException {
        this.file = file;
        var random = new SplittableRandom(seed);
        sortedIds = random.longs(count, 0, Long.MAX_VALUE).toArray();
        List<String> words = Stream.generate(() -> word(random)).limit(5_000).toList();
        try (Writer out = Files.newBufferedWriter(file)) {
            for (int number = 0; number < count; number++) {
                // No two are seen at the same time, so no database's rule for ties matters.
                long seenAt = FIRST_SEEN_MILLIS + random.nextLong(10_000) * count + number;
                out.write(describe(textOf(sortedIds[number]), seenAt, words, random));
            }
        }
        Arrays.sort(sortedIds);
    }

    Path file() {
        return file;
    }

    int count() {
        return sortedIds.length;
    }

    String id(int rank) {
        return textOf(sortedIds[rank]);
    }

    /** A few records are drawn far more often than the rest, and they lie all over the collection. */
    int drawRank(RandomGenerator random) {
        long popularity = (long) Math.pow(count(), random.nextDouble());
        return (int) (popularity * 7_919 % count());
    }

    static int gaugeOf(String id) {
        return 1_430_000 + Math.floorMod(id.hashCode(), 15_000);
    }

    List<String> pageAfter(int rank) {
        return IntStream.range(rank + 1, Math.min(count(), rank + 1 + PAGE))
                .mapToObj(this::id)
                .toList();
    }

    List<String> lastIds() {
        return IntStream.rangeClosed(1, TOP)
                .mapToObj(back -> id(count() - back))
                .toList();
    }

    long worn(int line) {
        return wornByLine[line];
    }

    List<String> newest(int line) {
        return new ArrayList<>(newestByLine.get(line).descendingMap().values());
    }

    private String describe(String id, long seenAt, List<String> words, RandomGenerator random) {
        int line = random.nextInt(LINES);
        int wear = random.nextInt(2 * WORN_UM);
        wornByLine[line] += wear >= WORN_UM ? 1 : 0;
        TreeMap<Long, String> newest = newestByLine.get(line);
        newest.put(seenAt, id);
        if (newest.size() > TOP) {
            newest.pollFirstEntry();
        }
        var note = new StringBuilder("Prüfung:");
        for (int left = random.nextInt(6, 26); left > 0; left--) {
            note.append(' ').append(words.get((int) Math.pow(words.size(), random.nextDouble())));
        }
        return "{\"_id\":\"" + id + "\",\"line\":" + line + ",\"site\":{\"km\":" + random.nextInt(90_000) / 100.0
                + ",\"side\":\"" + (random.nextBoolean() ? "up" : "down") + "\"},\"tags\":[\""
                + words.get(random.nextInt(30)) + "\",\"" + words.get(random.nextInt(300)) + "\"],\"note\":\"" + note
                + "\",\"open\":" + random.nextBoolean() + ",\"wear_um\":" + wear + ",\"gauge_um\":" + gaugeOf(id)
                + ",\"seen_at\":" + seenAt + "}\n";
    }

    private static String textOf(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    private static String word(RandomGenerator random) {
        var word = new StringBuilder();
        random.ints(random.nextInt(3, 11), 'a', 'z' + 1).forEach(word::appendCodePoint);
        return word.toString();
    }
}
