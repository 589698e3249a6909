package tideline.lab.rig.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.testkit.link.LinkShape;

/** Reads a scenario file, whose language {@code scenarios/README.md} describes. */
public final class ScenarioText {
    private static final Map<String, String> DEFAULTS = Map.ofEntries(
            Map.entry("depots", "1"),
            Map.entry("trains", "0"),
            Map.entry("region", Integer.toString(Layout.REGION_DEPOTS)),
            Map.entry("neighbours", ""),
            Map.entry("gaps", ""),
            Map.entry("stand-ins", ""),
            Map.entry("scoped", ""),
            Map.entry("lines", "no"),
            Map.entry("rate", "1000"),
            Map.entry("assets", "100000"),
            Map.entry("duration", "30s"),
            Map.entry("batch-every", "100ms"),
            Map.entry("preload", "0s"),
            Map.entry("confirmed-share", "0"),
            Map.entry("probe-every", "100ms"),
            Map.entry("scan-every", "200ms"),
            Map.entry("glance-every", "200ms"),
            Map.entry("sample-every", "1s"),
            Map.entry("follow-feed", "yes"),
            Map.entry("exported-share", "1"),
            Map.entry("serve", ""),
            Map.entry("java", ""),
            Map.entry("train-java", ""));

    private static final Pattern STEP = Pattern.compile("at (?<at>\\S+) (?<action>[a-z]+) (?<replicas>\\S+)"
            + "(?: and (?<peer>\\S+))?(?: to (?<in>[\\d.]+)(?:/(?<out>[\\d.]+))?Mbit(?: (?<trip>\\d\\S*))?)?"
            + "(?: over (?<over>\\S+))?");
    private static final Pattern CHAOS = Pattern.compile("chaos from (\\S+) to (\\S+) every (\\S+)");
    private static final Pattern GAPS = Pattern.compile("(train\\S+) from (\\S+) to (\\S+)");
    private static final Pattern RANGE = Pattern.compile("([a-z]+-)(\\d+)\\.\\.(\\d+)(?:/([1-9]\\d*))?");
    private static final Pattern DURATION = Pattern.compile("([\\d.]+)(ms|s|m)");

    private final Map<String, String> settings = new HashMap<>(DEFAULTS);
    private final List<String> timeline = new ArrayList<>();

    private ScenarioText() {}

    /** A later setting replaces an earlier one. Throws {@link IllegalArgumentException} with the line at fault. */
    public static Scenario parse(String text, long seed) {
        ScenarioText parser = new ScenarioText();
        text.lines()
                .map(line -> line.replaceFirst("#.*", "").strip().replaceAll("\\s+", " "))
                .filter(line -> !line.isEmpty())
                .forEach(parser::take);
        return parser.scenario(seed);
    }

    private void take(String line) {
        String word = line.replaceFirst(" .*", "");
        if (word.equals("at") || word.equals("chaos")) {
            timeline.add(line);
        } else if (settings.replace(word, line.substring(word.length()).strip()) == null) {
            throw new IllegalArgumentException("'" + line + "': there is no setting called " + word);
        }
    }

    private Scenario scenario(long seed) {
        Layout layout = layout();
        Map<String, Integer> gapMinutes = gapMinutes(layout);
        List<Step> steps = new ArrayList<>();
        gapMinutes.keySet().forEach(train -> steps.add(Step.of(0, Action.CUT, train)));
        for (String line : timeline) {
            try {
                steps.addAll(steps(line, layout, seed));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("'" + line + "': " + e.getMessage(), e);
            }
        }
        steps.sort(Comparator.comparingLong(Step::atMillis));
        var load = new Scenario.Load(
                number("rate"),
                number("assets"),
                setting("lines").equals("yes"),
                period("duration"),
                period("batch-every"),
                millis(setting("preload")),
                Double.parseDouble(setting("confirmed-share")));
        var watch = new Scenario.Watch(
                period("probe-every"),
                period("scan-every"),
                period("glance-every"),
                period("sample-every"),
                setting("follow-feed").equals("yes"),
                Double.parseDouble(setting("exported-share")));
        List<String> standIns = named("stand-ins", layout);
        if (standIns.isEmpty()) {
            standIns = layout.replicas().stream()
                    .skip(layout.depots())
                    .filter(train -> !gapMinutes.containsKey(train))
                    .toList();
        }
        return new Scenario(
                layout,
                load,
                watch,
                gapMinutes,
                standIns,
                named("scoped", layout),
                words("serve"),
                words("java"),
                words("train-java"),
                List.copyOf(steps));
    }

    private List<String> named(String setting, Layout layout) {
        return words(setting).stream()
                .flatMap(list -> replicas(list, layout).stream())
                .toList();
    }

    /** The trains are one number, or one for each depot, as in {@code 39+2}. */
    private Layout layout() {
        List<Integer> trains = Stream.of(setting("trains").split("\\+", -1))
                .map(Integer::valueOf)
                .toList();
        if (trains.size() > 1 && trains.size() != number("depots")) {
            throw new IllegalArgumentException("give one number of trains, or one for each depot");
        }
        Layout layout = trains.size() == 1 ? new Layout(number("depots"), trains.getFirst()) : new Layout(trains);
        return new Layout(
                layout.trainsOfDepots(),
                number("region"),
                words("neighbours").stream().map(yard -> replicas(yard, layout)).toList());
    }

    private Map<String, Integer> gapMinutes(Layout layout) {
        if (setting("gaps").isEmpty()) {
            return Map.of();
        }
        Map<String, Integer> minutes = new LinkedHashMap<>();
        for (String group : setting("gaps").split(" and ", -1)) {
            minutes.putAll(gapMinutes(group, layout));
        }
        return minutes;
    }

    /** Spread evenly by the trains' numbers, so that they bear no relation to the shuffled order of a spread heal. */
    private static Map<String, Integer> gapMinutes(String group, Layout layout) {
        Matcher gaps = GAPS.matcher(group);
        if (!gaps.matches()) {
            throw new IllegalArgumentException("expected: gaps TRAINS from TIME to TIME");
        }
        List<String> trains = replicas(gaps.group(1), layout);
        trains.sort(Comparator.comparingInt(layout::indexOf));
        long first = millis(gaps.group(2));
        long last = millis(gaps.group(3));
        Map<String, Integer> minutes = new LinkedHashMap<>();
        for (int i = 0; i < trains.size(); i++) {
            long gapMillis = first + (last - first) * i / Math.max(1, trains.size() - 1);
            minutes.put(trains.get(i), (int) (gapMillis / 60_000));
        }
        return minutes;
    }

    private static List<Step> steps(String line, Layout layout, long seed) {
        Matcher chaos = CHAOS.matcher(line);
        if (chaos.matches()) {
            return new Chaos(layout, seed).draw(millis(chaos.group(1)), millis(chaos.group(2)), millis(chaos.group(3)));
        }
        Matcher step = STEP.matcher(line);
        if (!step.matches()) {
            throw new IllegalArgumentException(
                    "expected: at TIME ACTION REPLICAS [and PEER] [to 50Mbit 20ms] [over TIME]");
        }
        Action action = Action.valueOf(step.group("action").toUpperCase(Locale.ROOT));
        String peer = step.group("peer");
        if (peer != null) {
            layout.indexOf(peer);
        }
        String inMegabits = Objects.requireNonNullElse(step.group("in"), "0");
        String outMegabits = Objects.requireNonNullElse(step.group("out"), inMegabits);
        int tripMillis = (int) millis(Objects.requireNonNullElse(step.group("trip"), "0ms"));
        LinkShape inward = new LinkShape(Double.parseDouble(inMegabits), tripMillis);
        LinkShape outward = new LinkShape(Double.parseDouble(outMegabits), tripMillis);
        long at = millis(step.group("at"));
        long over = step.group("over") == null ? 0 : millis(step.group("over"));
        List<String> replicas = replicas(step.group("replicas"), layout);
        List<String> group = action == Action.SHARE ? replicas : List.of();
        int gaps = Math.max(1, replicas.size() - 1);
        return IntStream.range(0, replicas.size())
                .mapToObj(i -> new Step(at + over * i / gaps, action, replicas.get(i), peer, inward, outward, group))
                .toList();
    }

    /** Shuffled, but always alike: the trains that a spread cut takes first are those that a spread heal frees first. */
    private static List<String> replicas(String list, Layout layout) {
        List<String> replicas = new ArrayList<>();
        for (String item : list.split(",", -1)) {
            Matcher range = RANGE.matcher(item);
            if (range.matches()) {
                int last = Integer.parseInt(range.group(3));
                int stride = Integer.parseInt(Objects.requireNonNullElse(range.group(4), "1"));
                for (int number = Integer.parseInt(range.group(2)); number <= last; number += stride) {
                    replicas.add(range.group(1) + number);
                }
            } else {
                replicas.add(item);
            }
        }
        replicas.forEach(layout::indexOf);
        Collections.shuffle(replicas, new Random(replicas.size()));
        return replicas;
    }

    private static long millis(String text) {
        Matcher duration = DURATION.matcher(text);
        if (!duration.matches()) {
            throw new IllegalArgumentException(text + " is not a time such as 250ms, 10s or 1.5m");
        }
        long unitMillis = switch (duration.group(2)) {
            case "m" -> 60_000;
            case "s" -> 1_000;
            default -> 1;
        };
        return Math.round(Double.parseDouble(duration.group(1)) * unitMillis);
    }

    private long period(String name) {
        return Math.max(1, millis(setting(name)));
    }

    private int number(String name) {
        return Integer.parseInt(setting(name));
    }

    private List<String> words(String name) {
        return setting(name).isEmpty() ? List.of() : List.of(setting(name).split(" ", -1));
    }

    private String setting(String name) {
        return Objects.requireNonNull(settings.get(name));
    }
}
