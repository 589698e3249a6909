package tideline.simulator.scripted.files;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.files.link.FileReply.Outcome.HELD;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.files.content.FileId;
import tideline.simulator.world.Machine;

/** A coach that lists no depot, and reaches the fleet through another coach and an engine. */
class FileRelayTest extends FileScript {
    private Machine depot;
    private Machine engine;
    private Machine middle;
    private Machine coach;

    private void beginWithDepots(int count) {
        fleet.name("railway");
        depot = addDepots(count).getFirst();
        fleet.neighbours(List.of("engine", "middle"));
        engine = fleet.addTrain("engine", "depot-1");
        middle = fleet.addTrain("middle");
        fleet.neighbours(List.of("middle"));
        coach = fleet.addTrain("coach");
        fleet.machines().forEach(machine -> machine.keepFilesAs(SETTINGS));
        fleet.runFor(ofSeconds(30));
    }

    @RepeatedTest(SEEDS)
    void aCoachSendsAndReadsFilesAndLetsThemBeReclaimed() {
        sendReadAndReclaim(3);
    }

    @RepeatedTest(SEEDS)
    void aCoachHandsItsFilesToAnOnlyDepot() {
        sendReadAndReclaim(1);
    }

    @RepeatedTest(SEEDS)
    void withTlsSignedRepliesLetACoachSendAndDepotsReclaim() {
        fleet.issueCertificates();
        sendReadAndReclaim(3);
    }

    @RepeatedTest(SEEDS)
    void aCoachKeepsItsFilesWhileItsRelaysCrash() {
        fleet.issueCertificates();
        beginWithDepots(3);
        for (int round = 0; round < 6; round++) {
            Machine relay = round % 2 == 0 ? engine : middle;
            relay.kill();
            FileId file = upload(coach, "n" + round, randomBytes(700_000));
            fleet.runFor(ofSeconds(5));
            assertEquals(1, coach.files().status().unsentFiles());
            relay.start();
            fleet.runUntil(() -> filesAt(ranked(file).getFirst()).contains(file) || soundCopies(file) > 0);
            relay.kill();
            fleet.runFor(ofSeconds(1));
            relay.start();
            runUntilSent(coach);
            fleet.runUntil(() -> soundCopies(file) == 3);
        }
    }

    @RepeatedTest(SEEDS)
    void aReferenceThatACoachCopiesWhileCutOffKeepsItsFile() {
        beginWithDepots(3);
        FileId file = uploadAndSend(depot, "a", randomBytes(5_000));
        Runnable exit = fleet.network().isolate(coach);
        delete(depot, "a");
        attach(coach, "b", file);
        fleet.runFor(ofSeconds(40));
        exit.run();
        fleet.runFor(ofSeconds(60));
        assertEquals(3, soundCopies(file));
    }

    private void sendReadAndReclaim(int depots) {
        beginWithDepots(depots);
        FileId own = upload(coach, "a", randomBytes(600_000));
        fleet.runFor(ofSeconds(20));
        assertEquals(depots, soundCopies(own));
        assertEquals(List.of(), filesAt(middle));
        assertEquals(0, coach.files().status().unsentFiles(), fleet::toString);
        FileId others = uploadAndSend(depot, "b", randomBytes(600_000));
        assertEquals(HELD, read(coach, others, "depot-1"));
        delete(coach, "a");
        fleet.runFor(ofSeconds(40));
        assertEquals(0, soundCopies(own), fleet::toString);
        assertEquals(depots, soundCopies(others));
    }
}
