package tideline.simulator.scripted.files;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;

class FileTransferTest extends FileScript {
    /** 20 Mbit/s, with a round trip of 60 ms and a buffer that holds seconds. */
    private static final NetworkRoute RADIO = new NetworkRoute(30, 2_500, 16 << 20);

    @RepeatedTest(1)
    void aWriteOvertakesALargeFileThatStillFillsTheLink() {
        Machine depot = addDepots(3).getFirst();
        Machine author = fleet.addTrain("train-1", "depot-1");
        Machine other = fleet.addTrain("train-2", "depot-1");
        begin();
        fleet.network().setRoute(author, depot, RADIO);
        LongSupplier sent = meter(author);
        upload(author, "trace", randomBytes(25_000_000));
        long uploadedMillis = fleet.nowMillis();
        fleet.runFor(ofSeconds(4));

        long writtenMillis = fleet.nowMillis();
        save(author, Op.PUT, Merge.KEEP, "warning", Field.of("rail", "\"broken\""));
        runUntilCaughtUp(other);
        assertTrue(fleet.nowMillis() - writtenMillis < 1_000, fleet.nowMillis() - writtenMillis + " ms");

        runUntilSent(author);
        assertTrue(fleet.nowMillis() - uploadedMillis < 11_500, fleet.nowMillis() - uploadedMillis + " ms");
        assertTrue(sent.getAsLong() < 25_200_000, sent.getAsLong() + " bytes");
    }

    @RepeatedTest(SEEDS)
    void aTransferResumesAfterCutsCrashesAndAMoveToAnotherDepot() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        begin();
        depots.forEach(depot -> fleet.network().setRoute(train, depot, new NetworkRoute(30, 200, 1 << 20)));
        LongSupplier sent = meter(train);
        upload(train, "trace", randomBytes(6_000_000));

        fleet.runUntil(() -> sent.getAsLong() > 1_500_000);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        fleet.runUntil(() -> sent.getAsLong() > 3_000_000);
        train.cutPower();
        train.start();
        fleet.runUntil(() -> sent.getAsLong() > 4_500_000);
        fleet.network().separate(train, depots.getFirst());
        runUntilSent(train);
        assertTrue(sent.getAsLong() < 6_300_000, sent.getAsLong() + " bytes");
    }

    @RepeatedTest(SEEDS)
    void aDepotThatRestartsKeepsTheChunksThatItHad() {
        Machine depot = addDepots(1).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        fleet.network().setRoute(train, depot, new NetworkRoute(30, 200, 1 << 20));
        LongSupplier sent = meter(train);
        upload(train, "trace", randomBytes(4_000_000));
        fleet.runUntil(() -> sent.getAsLong() > 3_000_000);
        depot.kill();
        depot.start();
        runUntilSent(train);
        assertTrue(sent.getAsLong() < 4_400_000, sent.getAsLong() + " bytes");
    }

    @RepeatedTest(SEEDS)
    void aFileCrossesALinkThatNeverStaysUpForAWholeChunk() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        begin();
        fleet.network().setRoute(train, depot, new NetworkRoute(30, 30, 64 << 10));
        fleet.network().flap(train, depot, ofSeconds(4), ofSeconds(1));
        assertEquals(2, soundCopies(uploadAndSend(train, "trace", randomBytes(1_100_000))));
    }

    @RepeatedTest(SEEDS)
    void equalFilesAreSentOnceAndNoOtherTrainIsSentAnything() {
        addDepots(4);
        Machine first = fleet.addTrain("train-1", "depot-1");
        Machine second = fleet.addTrain("train-2", "depot-4");
        Machine bystander = fleet.addTrain("train-3", "depot-1");
        begin();
        LongSupplier ofSecond = meter(second);
        LongSupplier ofBystander = meter(bystander);
        byte[] bytes = randomBytes(200_000);
        uploadAndSend(first, "a", bytes);
        uploadAndSend(second, "b", bytes);
        assertTrue(ofSecond.getAsLong() < 5_000, ofSecond.getAsLong() + " bytes");
        assertEquals(0, ofBystander.getAsLong());
    }

    @RepeatedTest(SEEDS)
    void depotsInAChainRelayFilesForThoseThatAreNotLinked() {
        fleet.addDepot("depot-1");
        IntStream.rangeClosed(2, 6).forEach(i -> fleet.addDepot("depot-" + i, "depot-" + (i - 1)));
        Machine near = fleet.addTrain("train-1", "depot-1");
        Machine far = fleet.addTrain("train-2", "depot-6");
        fleet.foundAt(fleet.at("depot-1"));
        begin();
        FileId file = uploadAndSend(near, "a", randomBytes(50_000));
        assertEquals(HELD, read(far, file, "train-1"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainInATunnelReadsPrefetchedFilesAndItsNeighboursButNoOthers() {
        Machine depot = addDepots(2).getFirst();
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        train.keepFilesAs(new FileSettings(3, 1 << 20, RangeSet.parse(List.of("notes/b..c")), 10_000));
        begin();
        train.kill();
        FileId early = uploadAndSend(depot, "b", randomBytes(9_000));
        train.start();
        fleet.runFor(ofSeconds(5));
        FileId late = uploadAndSend(depot, "c7", randomBytes(9_000));
        FileId outside = uploadAndSend(depot, "d", randomBytes(9_000));

        fleet.cutOffFromDepots(List.of(train, neighbour));
        fleet.runFor(ofSeconds(15));
        FileId neighbours = upload(neighbour, "e", randomBytes(9_000));
        List.of(early, late, neighbours).forEach(file -> assertEquals(HELD, read(train, file, null)));
        assertEquals(UNREACHABLE, read(train, outside, null));
    }

    @RepeatedTest(SEEDS)
    void aFullCacheMakesRoomForTheRangesFilesButNeverSwapsOneOfThoseForAnother() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        train.keepFilesAs(new FileSettings(3, 30_000, RangeSet.parse(List.of("notes/b")), 10_000));
        begin();
        FileId first = uploadAndSend(depot, "b0", randomBytes(9_000));
        uploadAndSend(train, "x1", randomBytes(9_000));
        uploadAndSend(train, "x2", randomBytes(9_000));
        train.kill();
        List<FileId> added = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> uploadAndSend(depot, "b" + i, randomBytes(9_000)))
                .toList();

        for (int starts = 0; starts < 2; starts++) {
            train.restartWith(train.settings());
            fleet.runFor(ofSeconds(15));
            assertEquals(Set.of(first, added.get(0), added.get(1)), Set.copyOf(filesAt(train)));
        }
    }

    @RepeatedTest(SEEDS)
    void theCacheKeepsTheFilesReadLastAndPassesThroughOneThatIsTooLarge() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        train.keepFilesAs(new FileSettings(3, 20_000, RangeSet.NONE, 10_000));
        begin();
        List<FileId> files = IntStream.of(9_000, 9_001, 9_002, 50_000)
                .mapToObj(size -> uploadAndSend(depot, "n" + size, randomBytes(size)))
                .toList();
        for (int index : new int[] {0, 1, 0, 2, 3}) {
            assertEquals(HELD, read(train, files.get(index), null));
            fleet.runFor(ofSeconds(1));
        }
        assertEquals(Set.of(files.get(0), files.get(2)), Set.copyOf(filesAt(train)));
    }
}
