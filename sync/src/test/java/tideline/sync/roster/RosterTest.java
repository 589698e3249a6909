package tideline.sync.roster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.sync.model.Role;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

class RosterTest {
    private static final Roster.Source LINK = new Roster.Source();

    private final Roster roster = new Roster(List.of());

    @Test
    void theSameNewsInAnyOrderGivesTheSameRoster() {
        List<Listing> news = new ArrayList<>(List.of(
                Listing.of("a", member(Role.TRAIN, 1, 1, 10, false)),
                Listing.of("a", member(Role.TRAIN, 1, 1, 11, false, "depot-1")),
                Listing.of("a", member(Role.TRAIN, 1, 1, 11, false, "depot-2")),
                Listing.of("a", member(Role.TRAIN, 2, 2, 12, true)),
                Listing.of("a", member(Role.TRAIN, 2, 2, 13, false)),
                Listing.of("a", member(Role.TRAIN, 3, 3, 14, true)),
                new Listing("a", List.of(), 12),
                Listing.of("b", member(Role.DEPOT, 4, 1, 10, false))));
        news.forEach(roster::merge);
        var random = new Random(1);

        for (int i = 0; i < 200; i++) {
            Collections.shuffle(news, random);
            assertEquals(roster.digest(), new Roster(news).digest());
        }
        assertEquals(
                List.of(3L, 2L),
                roster.listingOf("a").disks().stream().map(Member::disk).toList());
    }

    @Test
    void rostersOfAWholeFleetThatDifferInOneNameSwapOneBucket() {
        IntStream.range(0, 2_400)
                .forEach(i -> roster.merge(Listing.of("train-" + i, member(Role.TRAIN, i, 1, 1, false))));
        var other = new Roster(roster.all());
        assertEquals(List.of(), roster.differingFrom(other.digest()));

        roster.merge(Listing.of("train-7", member(Role.TRAIN, 7, 1, 2, false, "depot-1")));

        List<Listing> sent = roster.differingFrom(other.digest());
        assertTrue(sent.size() < 30, sent.size() + " listings");
        sent.forEach(other::merge);
        assertEquals(roster.all(), other.all());
    }

    @Test
    void aChangeIsPassedOnOnceAndNotBackToItsSource() {
        roster.merge(Listing.of("a", member(Role.TRAIN, 1, 1, 1, false)));
        long before = roster.revision();

        roster.merge(Listing.of("b", member(Role.TRAIN, 2, 1, 1, false)), LINK);
        roster.merge(Listing.of("b", member(Role.TRAIN, 2, 1, 2, false)), LINK);
        roster.merge(Listing.of("a", member(Role.TRAIN, 1, 1, 1, false)));

        assertEquals(List.of(), roster.changedAfter(before, LINK));
        assertEquals(List.of(roster.listingOf("b")), roster.changedAfter(before, new Roster.Source()));
    }

    @Test
    void aRetirementCoversEarlierEditionsEvenIfTheRetirersClockIsSlow() {
        roster.merge(Listing.of("a", member(Role.DEPOT, 1, 1, 5_000, false)));

        roster.retire("a", 100);
        assertTrue(roster.isRetired("a"));
        assertEquals(List.of(), roster.depotNames());

        roster.merge(Listing.of("a", member(Role.DEPOT, 1, 1, 6_000, false)));
        assertFalse(roster.isRetired("a"));
    }

    @Test
    void aTrainCanNeitherRetireNorSpeakForADepot() {
        roster.merge(Listing.of("depot-1", member(Role.DEPOT, 1, 1, 10, false)));
        roster.merge(Listing.of("train-1", member(Role.TRAIN, 2, 1, 10, false)));
        var news = new TrainsNews(roster, "stolen", false);

        List.of(
                        new Listing("depot-1", List.of(), 99),
                        new Listing("train-1", roster.listingOf("train-1").disks(), 99),
                        Listing.of("depot-1", member(Role.DEPOT, 7, 9, 99, true)),
                        Listing.of("depot-1", member(Role.TRAIN, 7, 9, 99, false)),
                        Listing.of("depot-9", member(Role.DEPOT, 8, 1, 1, false)),
                        Listing.of("stolen", member(Role.TRAIN, 9, 1, Member.MOST, false)))
                .forEach(forged -> news.credible(forged).ifPresent(roster::merge));

        assertEquals(2, roster.revision());
        assertEquals(
                List.of(new Answer(5, 2, true)),
                news.credible(List.of(new Answer(5, 1, true), new Answer(5, 2, true))));
    }

    @Test
    void oneTrainAddsOnlyAsManyNamesAsAYardCouldHave() {
        var news = new TrainsNews(roster, "stolen", false);

        IntStream.range(0, 5_000)
                .mapToObj(i -> news.credible(Listing.of("made-up-" + i, member(Role.TRAIN, i, 1, 1, false))))
                .flatMap(Optional::stream)
                .forEach(roster::merge);

        assertEquals(256, roster.all().size());
    }

    @Test
    void anEditionOutranksItsCopyFromAReleaseThatKnowsFewerFields() {
        for (long disk = 0; disk < 20; disk++) {
            Listing whole = trainListing(disk, true);
            Listing copy = trainListing(disk, false);

            assertEquals(whole, whole.merge(copy));
            assertEquals(whole, copy.merge(whole));
        }
    }

    private static Listing trainListing(long disk, boolean mayMeetAny) {
        return Listing.of(
                "train-1",
                new Member(
                        Role.TRAIN, disk, 1, 1, 0, true, false, false, 1, "", List.of(), List.of(), mayMeetAny, false));
    }

    static Member member(Role role, long disk, long generation, long sequence, boolean isCalling, String... contacts) {
        return new Member(
                role,
                disk,
                generation,
                sequence,
                0,
                true,
                isCalling,
                false,
                1,
                "",
                List.of(contacts),
                List.of(),
                false,
                false);
    }
}
