package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tideline.client.Edit;
import tideline.client.Records;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.TidelineException;
import tideline.client.Update;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.SmallFleet;
import tideline.testkit.link.LinkProxy;

/** Real trains count through the Java client while they are cut off, killed, wiped and rolled back. */
class CountersIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record Stock(long bolts, List<String> crews) {}

    private final AtomicLong confirmed = new AtomicLong();
    private final AtomicLong keys = new AtomicLong();

    @Test
    void everyReplicaEndsWithExactlyTheSumOfTheConfirmedIncrements() throws Exception {
        try (var fleet = SmallFleet.start(3)) {
            Records<Stock> stock = fleet.depot().records("stock", Stock.class);
            stock.put("M12", new Stock(1_000, List.of("office")));
            List<SmallFleet.Train> trains = fleet.trains();
            for (int round = 0; round < 3; round++) {
                SmallFleet.Train cut = trains.get(round);
                ReplicaProcess crashed = trains.get((round + 1) % 3).process();
                cut.link().cut();
                cut.link().reset();
                countWhileCrashing(trains, crashed);
                cut.link().heal();
                requireTheSum(fleet);

                // Its writes are all at the depot, and its next ones are made without having seen them.
                LinkProxy link = trains.get((round + 1) % 3).link();
                crashed.kill();
                if (round == 2) {
                    crashed.wipe();
                } else {
                    link.cut();
                    crashed.restore();
                }
                crashed.start();
            }
            trains.getFirst().client().whenCurrent(PATIENCE).digest();
            requireTheSum(fleet);
        }
    }

    private void countWhileCrashing(List<SmallFleet.Train> trains, ReplicaProcess crashed) throws Exception {
        var isOver = new AtomicBoolean();
        List<Future<?>> clients = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int client = 0; client < 4 * trains.size(); client++) {
                SmallFleet.Train train = trains.get(client % trains.size());
                clients.add(threads.submit(() -> {
                    while (!isOver.get()) {
                        count(train);
                    }
                    return null;
                }));
            }
            try {
                Thread.sleep(1_000);
                crashed.kill();
                crashed.backUp();
                crashed.start();
                Thread.sleep(1_000);
                crashed.kill();
                crashed.start();
                Thread.sleep(1_000);
            } finally {
                isOver.set(true);
            }
        }
        for (Future<?> client : clients) {
            client.get();
        }
    }

    /** Sends one update until it is confirmed. */
    private Tag count(SmallFleet.Train train) throws InterruptedException {
        long key = keys.incrementAndGet();
        long amount = key % 17 - 6;
        Update update = Update.EMPTY
                .increment("bolts", amount)
                .addToSet("crews", List.of(train.process().spec().name()));
        for (int attempt = 0; ; attempt++) {
            try {
                Tag tag = train.client()
                        .withIdempotencyKey("k" + key)
                        .records("stock", Stock.class)
                        .apply("M12", update);
                confirmed.addAndGet(amount);
                return tag;
            } catch (TidelineException e) {
                if (attempt == 600) {
                    throw e;
                }
                Thread.sleep(100);
            }
        }
    }

    private void requireTheSum(SmallFleet fleet) throws InterruptedException {
        List<Tideline> replicas = new ArrayList<>(List.of(fleet.depot()));
        List<Tag> last = new ArrayList<>();
        for (SmallFleet.Train train : fleet.trains()) {
            replicas.add(train.client());
            last.add(count(train));
        }
        last.forEach(tag -> fleet.depot().after(tag, PATIENCE).digest());
        Tag barrier = fleet.depot().write(Edit.put("barriers", "1", Map.of()));
        for (Tideline replica : replicas) {
            replica.whenCurrent(PATIENCE).digest();
            assertEquals(
                    new Stock(1_000 + confirmed.get(), List.of("office", "train-1", "train-2", "train-3")),
                    replica.after(barrier, PATIENCE)
                            .records("stock", Stock.class)
                            .get("M12")
                            .orElseThrow()
                            .body());
        }
    }
}
