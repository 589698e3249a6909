package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.Memo;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.roster.RosterSignatures;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Message;
import tideline.sync.wire.SignatureBytes;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.StateMessage.Answers;
import tideline.sync.wire.StateMessage.Listings;

/** A wiped depot waits for the absent train that holds its last writes, whatever a stolen train tells either depot. */
class ForgedRosterTest extends Script {
    private static final String HOLDER = "holder";

    private RosterSignatures stolenKey;
    private List<Machine> depots;
    private Machine wiped;

    @BeforeEach
    void wipeADepotWhoseLastWritesAreOnAnAbsentTrain() {
        fleet.issueCertificates();
        depots = addDepots(2);
        wiped = depots.getFirst();
        Machine holder = fleet.addTrain(HOLDER, "depot-1");
        fleet.addTrain("stolen", "depot-2");
        stolenKey = keyOf("stolen");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        Runnable rejoin = fleet.network().isolate(depots.getLast());
        save(wiped, 5);
        runUntilCaughtUp(holder);
        fleet.network().isolate(holder);
        wiped.restore(DiskImage.blank());
        rejoin.run();
        wiped.start();
        fleet.runFor(ofSeconds(15));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotAnswerForAnotherTrain() {
        resist(() -> stolenKey.sign(holdersAnswer(), ClockMap.EMPTY));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotAnswerAsADepotDoesForATrainOfThePreviousRelease() {
        resist(() -> stolenKey.sign(
                List.of(Answer.onBehalfOf(HOLDER, entryOf("depot-1").disk())), ClockMap.EMPTY));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotPassOnARealAnswerWithoutItsWrites() {
        resist(() -> {
            Answers real = keyOf(HOLDER)
                    .sign(holdersAnswer(), fleet.at(HOLDER).replica().readable());
            return new Answers(real.answers(), ClockMap.EMPTY, real.signature());
        });
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotAnswerWithAnotherTrainsDisk() {
        resist(() -> stolenKey.sign(
                List.of(new Answer(
                        entryOf("depot-1").disk(), "stolen", entryOf(HOLDER).disk(), true)),
                ClockMap.EMPTY));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotTakeTheDepotOutOfAnotherTrainsEntry() {
        resist(() -> news(Listing.of(HOLDER, stolenKey.sign(HOLDER, restoredWithNoContacts(entryOf(HOLDER))))));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotCloseTheCallInTheDepotsEntry() {
        resist(() ->
                news(Listing.of("depot-1", stolenKey.sign("depot-1", restoredWithNoContacts(entryOf("depot-1"))))));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotRetireAnotherTrain() {
        resist(() -> news(stolenKey.signRetirement(HOLDER, entryOf(HOLDER).sequence() + 1)));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotRetireTheDepotsLostDisk() {
        resist(() -> news(stolenKey.signRetirement("depot-1", entryOf("depot-1").sequence() - 1)));
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotPassAnotherTrainOffAsRevoked() {
        fleet.revokeWithNewDigest("scrapped");

        resist(() -> news(
                Listing.of(HOLDER, Member.standIn(Role.TRAIN, entryOf(HOLDER).sequence() + 1, 0, "scrapped", false))));
    }

    /** The control: the thief's link does reach the roll call. */
    @RepeatedTest(SEEDS)
    void anyTrainCanCarryARetirementThatADepotHasSigned() {
        fleet.scrap(fleet.at(HOLDER));

        tellEachDepot(
                news(keyOf("depot-2").signRetirement(HOLDER, entryOf(HOLDER).sequence() + 1)));

        assertTrue(wiped.state() != RESTORING, fleet::toString);
    }

    private void resist(Supplier<Message> forgery) {
        tellEachDepot(forgery.get());

        assertEquals(List.of(Wait.forAnswer(HOLDER)), wiped.status().waitingFor(), fleet::toString);
        fleet.network().heal();
        fleet.runUntil(() -> wiped.state() != RESTORING);
        assertTrue(wiped.shown().containsAll(fleet.clients().saved()), fleet::toString);
    }

    private void tellEachDepot(Message message) {
        for (Machine depot : depots) {
            var thief = new Thief(depot, Role.TRAIN, 1);
            thief.say(new StateMessage.Standing(false, false, List.of(), false, ""));
            thief.say(new StateMessage.RosterDigest(List.of()));
            thief.say(message);
        }
        fleet.runFor(ofSeconds(20));
    }

    private List<Answer> holdersAnswer() {
        return List.of(
                new Answer(entryOf("depot-1").disk(), HOLDER, entryOf(HOLDER).disk(), true));
    }

    private Member entryOf(String name) {
        return Memo.load(wiped.disk()).state().roster().stream()
                .filter(listing -> listing.name().equals(name))
                .flatMap(listing -> listing.current().stream())
                .findFirst()
                .orElseThrow();
    }

    private static Member restoredWithNoContacts(Member real) {
        return new Member(
                real.role(),
                real.disk(),
                real.generation(),
                real.sequence() + 1,
                real.run(),
                true,
                false,
                false,
                false,
                1,
                "",
                List.of(),
                List.of(),
                SignatureBytes.NONE);
    }

    private static Listings news(Listing listing) {
        return new Listings(List.of(listing), true);
    }

    private RosterSignatures keyOf(String name) {
        return new RosterSignatures(fleet.at(name)::signatures);
    }
}
