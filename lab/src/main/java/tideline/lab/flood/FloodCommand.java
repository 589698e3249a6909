package tideline.lab.flood;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.flood.Flood.Manner;
import tideline.sync.model.Role;

/** {@code tideline rig flood}. */
@Command(
        name = "flood",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Multiplies every input in the OpenAPI file by size, count and clients, beside a PUT that must succeed.")
public final class FloodCommand implements Callable<Integer> {
    /** Just under each limit, which is where a request costs most, and then beyond them all. */
    private static final List<Integer> SIZES =
            List.of(0, 1_000, 15_000, 15_000, 70_000, 250_000, 1_000_000, 16_000_000, 20_000_000);

    @Option(names = "--seed", description = "If not a fresh one. It fixes the requests, not the timing.")
    @Nullable
    Long seed;

    @Option(names = "--rounds", description = "How many floods each input gets.")
    int rounds = 3;

    @Option(names = "--only", paramLabel = "TEXT", description = "Only the inputs with this in their names.")
    String only = "";

    @Option(names = "--heap", paramLabel = "MB", description = "The replica's heap.")
    int heapMegabytes = 2048;

    @Option(names = "--clients", description = "The most clients in one flood.")
    int maxClients = 4_000;

    @Option(names = "--volume", paramLabel = "MB", description = "The most that one flood's clients send together.")
    int volumeMegabytes = 300;

    @Option(names = "--field-bytes", description = "The size of the largest values in the records that are there.")
    int fieldBytes = 800_000;

    @Option(names = "--hold", paramLabel = "MS", description = "How long a flood of the most clients stays.")
    int holdMillis = 3_000;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "How long the honest client waits.")
    int patienceSeconds = 20;

    @Option(names = "--launcher", description = "The bin/tideline to try.")
    Path launcher = ReplicaSpec.ownLauncher();

    @Option(names = "--data", description = "Where the replica's folder goes. Its log stays if the run fails.")
    Path data = Path.of(System.getProperty("java.io.tmpdir"));

    private Duration longestPut = Duration.ZERO;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long chosen = seed == null ? new Random().nextLong(1L << 40) : seed;
        Path folder = Files.createTempDirectory(Files.createDirectories(data), "flood-" + chosen + "-");
        ReplicaSpec spec = ReplicaSpec.loopback("depot", Role.DEPOT, folder.resolve("depot"))
                .withLauncher(launcher)
                .withJavaOptions("-Xmx" + heapMegabytes + "m");
        try (var replica = new ReplicaProcess(spec)) {
            replica.start();
            int floods = run(replica, new SplittableRandom(chosen));
            System.out.printf(
                    "seed %d: %d floods, and the longest PUT took %d ms%n", chosen, floods, longestPut.toMillis());
        } catch (IOException failure) {
            System.out.printf("seed %d FAILED: %s. The log is in %s%n", chosen, failure.getMessage(), folder);
            FileTrees.delete(spec.data());
            return 1;
        }
        FileTrees.delete(folder);
        return 0;
    }

    private int run(ReplicaProcess replica, SplittableRandom random) throws IOException, InterruptedException {
        String tag =
                replica.api().call("DELETE", "/v1/records/a/a", "").path("tag").asText();
        List<Input> inputs = ApiInputs.of(replica.api().get("/openapi.json").json(), tag + "000000000");
        int floods = 0;
        for (int round = 0; round < rounds; round++) {
            CostlyRecords.lay(replica.api(), fieldBytes);
            for (Input input : inputs) {
                SplittableRandom its = random.split();
                if (input.toString().contains(only)) {
                    flood(replica, input, its);
                    floods++;
                }
            }
        }
        return floods;
    }

    private void flood(ReplicaProcess replica, Input input, RandomGenerator random)
            throws IOException, InterruptedException {
        int volumeBytes = volumeMegabytes << 20;
        InputMultiplier growth =
                InputMultiplier.draw(input, Math.min(SIZES.get(random.nextInt(SIZES.size())), volumeBytes), random);
        Manner manner = Manner.values()[random.nextInt(Manner.values().length)];
        byte[] request = RawRequest.of(input, adapt(growth.applyTo(input), input, manner), random.nextInt(8) == 0);
        int most = Math.clamp(volumeBytes / request.length, 1, maxClients);
        int clients = random.nextBoolean() ? most : (int) Math.pow(most, random.nextDouble());
        System.out.printf("%s: %s, %d bytes, %d %s clients: ", input, growth, request.length, clients, manner);

        double fullness = Math.max((double) clients / maxClients, (double) clients * request.length / volumeBytes);
        var honestClient = new HonestClient(replica.spec().http(), Duration.ofSeconds(patienceSeconds));
        var flood = new Flood(replica.spec().http(), request, clients, manner);
        Duration put;
        try (flood) {
            put = honestClient.putFor(Duration.ofMillis((long) (holdMillis * Math.max(0.1, fullness))));
        }
        System.out.printf(
                "%s, PUT %d ms, then a scan %d ms%n",
                flood.statuses(), put.toMillis(), honestClient.scan().toMillis());
        longestPut = put.compareTo(longestPut) > 0 ? put : longestPut;
        if (flood.statuses().containsKey("500") || flood.statuses().containsKey(Flood.NO_RETRY_AFTER)) {
            throw new IOException("the flood's own answers were " + flood.statuses());
        }
    }

    private static ObjectNode adapt(ObjectNode request, Input input, Manner manner) {
        if (manner == Manner.WAITING && !input.waitFor().isEmpty()) {
            request.withObject("query").put("wait_for", input.waitFor()).put("timeout", "1h");
        }
        // Only a write that its condition will stop may aim at the stock, or there would soon be none.
        if (!input.method().equals("GET")
                && !input.place().toString().startsWith("/header/If-")
                && request.at("/path/id").asText().equals(CostlyRecords.NAME)) {
            request.withObject("path").put("id", "scratch");
        }
        return request;
    }
}
