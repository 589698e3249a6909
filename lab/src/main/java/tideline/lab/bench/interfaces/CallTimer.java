package tideline.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import tideline.lab.bench.interfaces.Database.Session;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Distribution;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;

/** Times one database, and checks every answer. A figure is the median of three runs, but for loading and building. */
@SuppressWarnings("try")
final class CallTimer {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int RUNS = 3;
    private static final int LINE = 12;

    interface Call {
        /** @param client from 0 */
        void make(Session session, int client, RandomGenerator random) throws Exception;
    }

    interface Reader {
        String get(String id) throws Exception;
    }

    private final Assets assets;
    private final double seconds;
    private final BenchReport report;

    /** @param seconds of each run of calls. Three times as long goes to warming up */
    CallTimer(Assets assets, double seconds, BenchReport report) {
        this.assets = assets;
        this.seconds = seconds;
        this.report = report;
    }

    Assets assets() {
        return assets;
    }

    /** How many single calls make a median. */
    int probes() {
        return (int) Math.ceil(100 * seconds);
    }

    void run(Database database) throws Exception {
        var watch = new Stopwatch();
        database.load(assets.file());
        note("import_s", watch.seconds());
        try (Session session = database.connect()) {
            time("count_all_ms", session::count, (long) assets.count());
            time("count_filtered_ms", () -> session.countWorn(LINE), assets.worn(LINE));
            time("unindexed_top_20_ms", () -> session.newest(LINE), assets.newest(LINE));
            time("last_20_ids_ms", session::lastIds, assets.lastIds());
        }
        time("export_ms", database::export, (long) assets.count());
        rate("get_1_client", 1, database::connect, (session, _, random) -> get(session::get, random));
        rate("get_16_clients", 16, database::connect, (session, _, random) -> get(session::get, random));
        rate("pages_16_clients", 16, database::connect, (session, _, random) -> {
            int rank = assets.drawRank(random);
            require(assets.pageAfter(rank), session.pageAfter(assets.id(rank)));
        });
        // The first calls met cold code, and files as the import left them.
        try (Session session = database.connect()) {
            time("count_filtered_later_ms", () -> session.countWorn(LINE), assets.worn(LINE));
            time("unindexed_top_20_later_ms", () -> session.newest(LINE), assets.newest(LINE));
        }
        rate(
                "last_20_ids_1_client",
                1,
                database::connect,
                (session, _, _) -> require(assets.lastIds(), session.lastIds()));
        watch = new Stopwatch();
        database.buildIndex();
        note("index_build_s", watch.seconds());
        rate("indexed_top_20_16_clients", 16, database::connect, (session, _, random) -> {
            int line = random.nextInt(Assets.LINES);
            require(assets.newest(line), session.newest(line));
        });
        writes("patch_1_client", 1, database::connect, database::connect);
        writes("patch_16_clients", 16, database::connect, database::connect);
        database.measureOthers(this);
    }

    /** Each client has records of its own, so it is known what they must hold afterwards. */
    void writes(String name, int clients, Callable<Session> writers, Callable<Session> reader) throws Exception {
        Map<String, Integer> last = new ConcurrentHashMap<>();
        rate(name, clients, writers, (session, client, random) -> {
            String id = assets.id(assets.drawRank(random) % (assets.count() / clients) * clients + client);
            int wear = random.nextInt(1_000_000);
            session.setWear(id, wear);
            last.put(id, wear);
        });
        try (Session session = reader.call()) {
            for (Map.Entry<String, Integer> written : last.entrySet()) {
                require(
                        written.getValue(),
                        JSON.readTree(session.get(written.getKey()))
                                .findPath("wear_um")
                                .asInt());
            }
        }
    }

    /** Notes the calls a second. */
    void rate(String name, int clients, Callable<Session> connect, Call call) throws Exception {
        rateFor(RUNS * seconds, clients, connect, call);
        double[] rates = new double[RUNS];
        for (int run = 0; run < RUNS; run++) {
            rates[run] = rateFor(seconds, clients, connect, call);
        }
        note(name + "_per_s", Distribution.of(DoubleStream.of(rates)).median());
    }

    <T> void time(String name, Callable<T> work, T expected) throws Exception {
        latency(name, RUNS, () -> {
            require(expected, work.call());
            return true;
        });
    }

    /** Notes the median milliseconds. */
    void latency(String name, int times, Callable<?> work) throws Exception {
        double[] millis = new double[times];
        for (int i = 0; i < times; i++) {
            var watch = new Stopwatch();
            work.call();
            millis[i] = 1_000 * watch.seconds();
            // So that a call does not always follow just upon the timers that the last one set.
            Thread.sleep(ThreadLocalRandom.current().nextInt(20));
        }
        note(name, Distribution.of(DoubleStream.of(millis)).median());
    }

    /** Whether a command that prints the first record shows it. */
    boolean showsFirstRecord(String... command) throws IOException, InterruptedException {
        return output(command).contains(Integer.toString(Assets.gaugeOf(assets.id(0))));
    }

    static String output(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String text = new String(process.getInputStream().readAllBytes(), UTF_8);
        WrongResult.unless(process.waitFor() == 0, "%s failed: %s", command[0], text);
        return text;
    }

    void get(Reader reader, RandomGenerator random) throws Exception {
        String id = assets.id(assets.drawRank(random));
        String json = reader.get(id);
        WrongResult.unless(json.contains(Integer.toString(Assets.gaugeOf(id))), "%s was read as %s", id, json);
    }

    static void require(Object expected, Object answer) {
        WrongResult.unless(expected.equals(answer), "the answer was %s, and not %s", answer, expected);
    }

    private void note(String name, double figure) {
        Progress.say("%s: %.3f", name, figure);
        report.put(name, figure);
    }

    private static double rateFor(double seconds, int clients, Callable<Session> connect, Call call) throws Exception {
        List<Future<Double>> rates = new ArrayList<>();
        for (int number = 0; number < clients; number++) {
            int client = number;
            rates.add(Parallel.start(() -> {
                try (Session session = connect.call()) {
                    var watch = new Stopwatch();
                    long calls = 0;
                    for (; watch.seconds() < seconds; calls++) {
                        call.make(session, client, ThreadLocalRandom.current());
                    }
                    return calls / watch.seconds();
                }
            }));
        }
        double sum = 0;
        for (Future<Double> rate : rates) {
            sum += Parallel.await(rate);
        }
        return sum;
    }
}
