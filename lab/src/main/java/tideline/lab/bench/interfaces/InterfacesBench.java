package tideline.lab.bench.interfaces;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;

@Command(
        name = "interfaces",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = {
            "Times imports, scans, queries, writes and feeds on Tideline and on other databases, one after another.",
            "Servers and clients share this process's cores, without TLS. Every answer is checked."
        })
public final class InterfacesBench implements Callable<Integer> {
    private static final int LEAST_RECORDS = 100;

    enum Product {
        TIDELINE,
        POSTGRES,
        SQLITE,
        MONGODB
    }

    @Option(names = "--records")
    private int records = 1_000_000;

    @Option(names = "--seconds", description = "Of each run of short calls.")
    private double seconds = 2;

    @Option(names = "--subscribers", description = "Of the crowded change feed.")
    private int subscribers = 2_000;

    @Option(names = "--seed", description = "Of the records. Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--on", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Product> products = List.of(Product.TIDELINE, Product.POSTGRES, Product.SQLITE);

    @Option(names = "--mongod", description = "MongoDB's server program.")
    private Path mongod = Path.of("mongod");

    @Option(names = "--launcher", description = "The bin/tideline of the build to measure. Default: this one.")
    private @Nullable Path launcher;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it
    private CommandSpec command;

    @Override
    @SuppressWarnings("try")
    public Integer call() throws Exception {
        if (records < LEAST_RECORDS || seconds <= 0) {
            throw new ParameterException(command.commandLine(), "give at least 100 records, and more than 0 seconds");
        }
        BenchReport report =
                new BenchReport().put("bench", "interfaces").put("seed", seed).put("records", records);
        Path file = Files.createTempFile("tideline-assets-", ".ndjson");
        boolean isRight = true;
        try {
            var assets = new Assets(records, seed, file);
            for (Product product : products) {
                String name = product.name().toLowerCase(Locale.ROOT);
                Progress.say("%s", name);
                try (Database database = start(product)) {
                    new CallTimer(assets, seconds, report.section(name)).run(database);
                }
            }
        } catch (WrongResult e) {
            isRight = false;
            report.put("wrong", String.valueOf(e.getMessage()));
        } finally {
            Files.delete(file);
        }
        command.commandLine().getOut().println(report.put("verified", isRight));
        return isRight ? 0 : 1;
    }

    private Database start(Product product) throws Exception {
        return switch (product) {
            case TIDELINE -> new TidelineDatabase(launcher == null ? ReplicaSpec.ownLauncher() : launcher, subscribers);
            case POSTGRES -> new PostgresDatabase();
            case SQLITE -> new SqliteDatabase();
            case MONGODB -> new MongoDbDatabase(mongod);
        };
    }
}
