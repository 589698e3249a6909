package tideline.sync.roster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.sync.roster.RosterTest.member;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.model.Role;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Proviso;
import tideline.sync.wire.StateMessage.Answers;

class RollCallsTest {
    private static final long CALL = 11;

    private final Roster roster = new Roster(List.of());
    private ClockMap readable = ClockMap.EMPTY;
    private final RollCalls calls = new RollCalls(roster, new TrackedMap(new Lineage(), () -> readable), List.of());

    @BeforeEach
    void wipeTheFirstDepot() {
        roster.merge(Listing.of("depot-1", member(Role.DEPOT, 10, 1, 1, false), member(Role.DEPOT, CALL, 2, 2, true)));
        roster.merge(Listing.of("depot-2", member(Role.DEPOT, 20, 1, 1, false)));
        roster.merge(Listing.of("near", member(Role.TRAIN, 30, 1, 1, false, "depot-1", "far")));
        roster.merge(Listing.of("far", member(Role.TRAIN, 40, 1, 1, false, "depot-2", "near")));
    }

    @Test
    void aDepotAsksTheOtherDepotsAndOnlyTheTrainsThatListIt() {
        awaits("depot-2", "near");
        roster.retire("near", 5);
        awaits("depot-2");
    }

    @Test
    void anAnswerCountsOnlyOnceItsWritesAreReadableEvenIfItsSenderHasLeft() {
        ClockMap writes = ClockMap.of(List.of(new Tag(1, 5)));
        offerFromNear(1, writes);
        calls.onTimer(_ -> false);
        awaits("depot-2", "near");

        readable = writes;
        calls.onTimer(_ -> false);

        awaits("depot-2");
    }

    @Test
    void aContactThatIsCallingTooPassesTheQuestionToItsOwnContacts() {
        calls.take(new Answer(CALL, 20, true));
        roster.merge(Listing.of("near", member(Role.TRAIN, 31, 2, 2, true)));
        awaits("near");

        calls.take(new Answer(CALL, 31, false));
        awaits("far");

        calls.take(new Answer(31, 40, true));
        awaits();
    }

    @Test
    void aContactWhoseCallHasClosedMustAnswerAgain() {
        calls.take(new Answer(CALL, 20, true));
        roster.merge(Listing.of("near", member(Role.TRAIN, 31, 2, 3, false, "depot-1")));

        calls.take(new Answer(CALL, 31, false));
        awaits("near");

        calls.take(new Answer(CALL, 31, true));
        awaits();
    }

    @Test
    void theAnswerOfADiskThatHasBeenReplacedDoesNotCount() {
        calls.take(new Answer(CALL, 20, true));
        calls.take(new Answer(CALL, 30, true));

        roster.merge(Listing.of("depot-2", member(Role.DEPOT, 21, 2, 2, true)));

        awaits("depot-2");
    }

    @Test
    void aDeadDiskThatItsSuccessorNeverHeardOfIsNotWaitedFor() {
        roster.merge(Listing.of("depot-2", member(Role.DEPOT, 21, 2, 2, true)));
        roster.merge(Listing.of("depot-2", member(Role.DEPOT, 22, 2, 3, false)));

        calls.take(new Answer(CALL, 22, true));

        awaits("near");
    }

    @Test
    void norIsItIfTheSuccessorsClockIsSlow() {
        roster.merge(Listing.of(
                "depot-2",
                new Member(Role.DEPOT, 21, 2, 9, 0, false, true, true, 1, "", List.of(), List.of(), false, false)));
        roster.merge(Listing.of("depot-2", member(Role.DEPOT, 22, 2, 3, false)));
        awaits("depot-2", "near");

        calls.take(new Answer(CALL, 22, true));

        awaits("near");
    }

    @Test
    void anAnswerThatADepotGaveForAContactWhoseDiskItDoesNotKnowDoesNotCount() {
        calls.take(new Answer(CALL, Member.standInDisk("depot-2"), true));

        awaits("depot-2", "near");
    }

    @Test
    void anAnswerDoesNotWaitForTheWritesOfItsSendersClone() {
        ClockMap writes = ClockMap.of(List.of(new Tag(1, 5)));
        for (int tick = 1; tick <= 10; tick++) {
            offerFromNear(2, ClockMap.of(List.of(new Tag(2, tick))));
            if (tick == 5) {
                offerFromNear(1, writes);
            }
        }

        readable = writes;
        calls.onTimer(_ -> true);

        awaits("depot-2");
    }

    private void offerFromNear(long bootId, ClockMap writes) {
        calls.offer("near", bootId, new Answers(List.of(new Answer(CALL, 30, true)), writes));
    }

    private void awaits(String... names) {
        assertEquals(List.of(names), List.copyOf(calls.unanswered("depot-1", CALL)));
    }

    @Test
    void anAnswerWithoutBlockedParcelsCountsOnlyWhileTheWriteThatTheyNeedIsLackingHereToo() {
        ClockMap need = ClockMap.of(List.of(new Tag(1, 5)));
        var proviso = new Proviso(need, List.of());
        calls.offer("near", 1, new Answers(List.of(new Answer(CALL, 30, true)), ClockMap.EMPTY, proviso));
        awaits("depot-2");

        readable = need;
        awaits("depot-2", "near");
    }

    @Test
    void answersThatAPeerOnlyPassesOnDoNotFreeItsOwnFromItsParcels() {
        ClockMap logged = ClockMap.of(List.of(new Tag(1, 5)));
        var passedOn = new Answers(List.of(new Answer(CALL, 20, true)), logged);
        for (int i = 0; i < 3; i++) {
            calls.offer("near", 1, passedOn);
        }
        offerFromNear(1, ClockMap.of(List.of(new Tag(1, 9))));
        calls.offer("near", 1, passedOn);

        readable = logged;
        calls.onTimer(_ -> true);
        awaits("near");
    }
}
