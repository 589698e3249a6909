package tideline.lab.rig.history;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tideline.lab.rig.history.Entry.Joined;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.rig.scenario.ScenarioText;

/** The records of all hosts of one run, merged, and indexed by kind and by replica. Immutable. */
public final class History {
    private final Map<Class<?>, Map<String, List<Entry>>> entries;
    private final Run run;
    private final Scenario scenario;

    public History(List<Entry> merged) {
        this.entries = merged.stream()
                .sorted(Comparator.comparingLong(Entry::at))
                .collect(groupingBy(Entry::getClass, groupingBy(Entry::who)));
        List<Run> runs = all(Joined.class).map(Joined::run).distinct().toList();
        if (runs.size() != 1) {
            throw new IllegalArgumentException("expected the records of one run, and found those of " + runs.size());
        }
        this.run = runs.getFirst();
        if (everyone(Joined.class).size() != run.hosts()) {
            throw new IllegalArgumentException(
                    "found the records of " + everyone(Joined.class).size() + " of " + run.hosts() + " hosts");
        }
        this.scenario = ScenarioText.parse(run.scenarioText(), run.seed());
    }

    /** Reads every record in or below the folders, finished or not. */
    public static History read(List<Path> folders) throws IOException {
        List<Entry> merged = new ArrayList<>();
        for (Path folder : folders) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.filter(History::isRecord).toList()) {
                    merged.addAll(RecordFile.read(file));
                }
            }
        }
        return new History(merged);
    }

    /** The last of the entries, which are in order of {@code time}, whose time is at most {@code limit}. */
    public static <T> Optional<T> lastBy(List<T> entries, ToLongFunction<T> time, long limit) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (time.applyAsLong(entries.get(middle)) <= limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? Optional.empty() : Optional.of(entries.get(low - 1));
    }

    public Run run() {
        return run;
    }

    public Scenario scenario() {
        return scenario;
    }

    /** One replica's entries of one kind, oldest first. */
    @SuppressWarnings("unchecked") // They are indexed by their class.
    public <T extends Entry> List<T> of(String who, Class<T> kind) {
        return (List<T>) entries.getOrDefault(kind, Map.of()).getOrDefault(who, List.of());
    }

    /** All entries of one kind, replica by replica. */
    public <T extends Entry> Stream<T> all(Class<T> kind) {
        return everyone(kind).stream().flatMap(who -> of(who, kind).stream());
    }

    /** Those that have entries of this kind, in order of name. */
    public List<String> everyone(Class<? extends Entry> kind) {
        return entries.getOrDefault(kind, Map.of()).keySet().stream().sorted().toList();
    }

    private static boolean isRecord(Path file) {
        return file.toString().endsWith(RecordFile.SUFFIX) || file.toString().endsWith(RecordFile.FINISHED_SUFFIX);
    }
}
