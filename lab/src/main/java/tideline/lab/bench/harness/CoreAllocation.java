package tideline.lab.bench.harness;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Deals out the cores that this process may use, as {@code taskset} names them. */
final class CoreAllocation {
    private static final String LABEL = "Cpus_allowed_list:";

    private CoreAllocation() {}

    /** The last so many, or those before them, and so on. Trains share cores rather than take the first quarter. */
    static String ofTrain(int number, int each) throws IOException {
        List<Integer> allowed = allowed();
        return text(allowed, Math.max(0, allowed.size() - each * (1 + number % sets(each))), each);
    }

    /** The first so many, or those after them, and so on. */
    static String ofDepot(int number, int each) throws IOException {
        List<Integer> allowed = allowed();
        return text(allowed, each * (number % Math.max(1, allowed.size() / each)), each);
    }

    private static int sets(int each) throws IOException {
        return Math.max(1, allowed().size() * 3 / 4 / each);
    }

    private static String text(List<Integer> allowed, int from, int count) {
        return allowed.stream().skip(from).limit(count).map(String::valueOf).collect(joining(","));
    }

    private static List<Integer> allowed() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(LABEL))
                .flatMap(line ->
                        Arrays.stream(line.substring(LABEL.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }
}
