package tideline.sync.roster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.commit.TrackedMap;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Proviso;
import tideline.sync.wire.StateMessage.Answers;

/**
 * The answers that this replica has to the fleet's open roll calls, its own and others'.
 *
 * <p>A member that has lost its disk may have given writes to any of its contacts, so it asks them all. A depot's contacts
 * are the other depots and the trains that list any depot, since no train knows where an address will lead next. A
 * train's are those that its entries list, those whose entries list it, every depot if it lists one, and every train with
 * neighbours if it has any. If a contact is calling too, it may have lost those writes in turn, so its own contacts must have answered it.
 *
 * <p>An answer waits for its contact's parked writes too, and those may follow a write that is lost. So a contact whose parcels
 * stay blocked also answers without them, under a {@link Proviso}.
 */
public final class RollCalls {
    /** Each waiting offer has a map of the whole fleet. This comes to some 30 MB. */
    private static final long MOST_OFFERED_HEADS = 2_000_000;

    private static final int MOST_OFFERS_A_RUN = 4;
    private static final int MOST_OFFERS_A_PEER = 2 * MOST_OFFERS_A_RUN;

    /** With the longest provisos, this too is some 30 MB. */
    private static final int MOST_PROVISIONAL = 2_048;

    /** A depot may pass on a proviso from every other depot. */
    private static final int MOST_SOURCES_A_PEER = 256;

    /** Answers that are taken once these writes are readable. An offer outlives its link, as the writes may. */
    private static final class Offer {
        final long bootId;
        final Set<Answer> answers;
        final ClockMap writes;
        final @Nullable Proviso proviso;
        int firstUnreadable;

        Offer(long bootId, List<Answer> answers, ClockMap writes, @Nullable Proviso proviso) {
            this.proviso = proviso;
            this.bootId = bootId;
            this.answers = new LinkedHashSet<>(answers);
            this.writes = writes;
        }
    }

    /** Only within one of these does a boot's later map cover its earlier ones, since its own answers name its parcels too. */
    private record Source(
            String peer, boolean isFirstHand, @Nullable Proviso proviso) {}

    private record Provisional(Proviso proviso, long revision) {}

    private final Roster roster;
    private final TrackedMap readable;

    /** Numbered as they were taken. Each is to a call that was open at the last tick. */
    private final NavigableMap<Long, Answer> numbered = new TreeMap<>();

    private final Set<Answer> taken = new HashSet<>();

    /** Those that have been taken only under a proviso. They are not saved, since peers offer them again. */
    private final Map<Answer, Provisional> provisional = new LinkedHashMap<>();

    /** The source that first made one comes first. */
    private final Map<Source, Deque<Offer>> offers = new LinkedHashMap<>();

    private long revision;

    public RollCalls(Roster roster, TrackedMap readable, List<Answer> saved) {
        this.roster = roster;
        this.readable = readable;
        saved.forEach(this::take);
    }

    /** Grows with each answer that is taken. */
    public long revision() {
        return revision;
    }

    public List<Answer> takenAfter(long earlierRevision) {
        return List.copyOf(numbered.tailMap(earlierRevision, false).values());
    }

    public Map<Proviso, List<Answer>> provisionalAfter(long earlierRevision) {
        Map<Proviso, List<Answer>> later = new LinkedHashMap<>();
        provisional.forEach((answer, terms) -> {
            if (terms.revision() > earlierRevision) {
                later.computeIfAbsent(terms.proviso(), _ -> new ArrayList<>()).add(answer);
            }
        });
        return later;
    }

    /** The caller must hold all that the answer stands for. */
    public void take(Answer answer) {
        if (taken.size() < Answers.MOST_ANSWERS && taken.add(answer)) {
            numbered.put(++revision, answer);
        }
    }

    /** @param bootId the peer's process, since clones share a name */
    public void offer(String peer, long bootId, Answers offered) {
        Set<Long> open = openCalls();
        List<Answer> fresh = offered.answers().stream()
                .filter(answer -> open.contains(answer.call()) && !taken.contains(answer))
                .toList();
        var offer = new Offer(bootId, fresh, offered.writes(), offered.proviso());
        if (!fresh.isEmpty() && !takeIfHeld(offer)) {
            boolean isFirstHand = roster.listingOf(peer).disks().stream()
                    .anyMatch(disk -> disk.disk() == fresh.getFirst().by());
            var source = new Source(peer, isFirstHand, offered.proviso());
            if (offered.proviso() != null && !offers.containsKey(source) && hasTooManyProvisos(peer)) {
                return;
            }
            Deque<Offer> waiting = offers.computeIfAbsent(source, _ -> new ArrayDeque<>());
            List<Offer> ofBoot =
                    waiting.stream().filter(each -> each.bootId == bootId).toList();
            if (ofBoot.size() == MOST_OFFERS_A_RUN || waiting.size() == MOST_OFFERS_A_PEER) {
                // A boot's later map covers its earlier ones.
                Offer covered = ofBoot.isEmpty() ? waiting.getLast() : ofBoot.getLast();
                waiting.remove(covered);
                covered.answers.stream()
                        .limit(Answers.MOST_ANSWERS - fresh.size())
                        .forEach(offer.answers::add);
            }
            waiting.add(offer);
        }
    }

    /**
     * Answers each open call that asks this member. A disk that is joining does not, since it may yet learn of an earlier one.
     * A train with neighbours answers any train, since release 0.4.0 may have passed the call on without the caller's flag.
     */
    public void answerAs(String name, Member self) {
        for (Listing caller : roster.calling()) {
            if ((self.isBootstrapped() || self.isCalling())
                    && !caller.name().equals(name)
                    && (isAsked(caller, roster.listingOf(name)) || (self.hasNeighbours() && !isDepotIn(caller)))) {
                callsOf(caller).forEach(call -> take(new Answer(call, self.disk(), !self.isCalling())));
            }
        }
    }

    /** Takes the offers whose writes have come, and forgets the calls that have closed. */
    public void onTimer(Predicate<String> isLinked) {
        Set<Long> open = openCalls();
        numbered.values().removeIf(answer -> !open.contains(answer.call()));
        taken.removeIf(answer -> !open.contains(answer.call()));
        provisional
                .entrySet()
                .removeIf(each -> !open.contains(each.getKey().call())
                        || taken.contains(each.getKey())
                        || isVoid(each.getValue().proviso()));
        long heads = 0;
        for (Deque<Offer> waiting : offers.values()) {
            waiting.forEach(
                    offer -> offer.answers.removeIf(each -> !open.contains(each.call()) || taken.contains(each)));
            waiting.removeIf(offer -> offer.answers.isEmpty() || takeIfHeld(offer));
            heads += headsIn(waiting);
        }
        offers.values().removeIf(Deque::isEmpty);
        // A peer that has left offers its answers again when it returns.
        for (Source source : heads > MOST_OFFERED_HEADS ? List.copyOf(offers.keySet()) : List.<Source>of()) {
            if (heads > MOST_OFFERED_HEADS
                    && !isLinked.test(source.peer())
                    && offers.remove(source) instanceof Deque<Offer> gone) {
                heads -= headsIn(gone);
            }
        }
    }

    /** The members whose answers a call still lacks, sorted. */
    public SortedSet<String> unanswered(String name, long call) {
        return unanswered(
                name,
                call,
                answer -> taken.contains(answer)
                        || (provisional.get(answer) instanceof Provisional terms
                                && !isVoid(terms.proviso())
                                && !terms.proviso().writers().contains(name)));
    }

    /** The same, with those that have left out parcels. */
    public SortedSet<String> notFullyAnswered(String name, long call) {
        return unanswered(name, call, taken::contains);
    }

    private SortedSet<String> unanswered(String name, long call, Predicate<Answer> has) {
        SortedSet<String> missing = new TreeSet<>();
        collectUnanswered(name, name, call, has, new HashSet<>(Set.of(call)), missing);
        return missing;
    }

    /** The members that a name's call asks. One that has no entry yet is asked too, since only its news is missing. */
    public List<String> askedBy(Listing caller) {
        List<String> asked = new ArrayList<>(contactsIn(caller).toList());
        roster.all().stream().filter(each -> isAsked(caller, each)).forEach(each -> asked.add(each.name()));
        return asked.stream()
                .filter(name -> !name.equals(caller.name()))
                .distinct()
                .toList();
    }

    /** The ids of a name's open calls, of any generation, since a train may know of a dead disk that its successor has never heard of. */
    public static Stream<Long> callsOf(Listing caller) {
        return caller.disks().stream()
                .filter(disk -> disk.isCalling() && !caller.isRetired(disk))
                .map(Member::disk);
    }

    private void collectUnanswered(
            String self, String caller, long call, Predicate<Answer> has, Set<Long> followed, Set<String> missing) {
        for (String name : askedBy(roster.listingOf(caller))) {
            if (name.equals(self)) {
                continue;
            }
            if (!roster.knows(name)) {
                missing.add(name);
            }
            for (Member contact : roster.latestDiskOf(name).stream().toList()) {
                if (has.test(new Answer(call, contact.disk(), true))
                        || hasSuccessorAnswered(name, contact, call, has)) {
                    continue;
                }
                if (!contact.isCalling() || !has.test(new Answer(call, contact.disk(), false))) {
                    missing.add(name);
                } else if (followed.add(contact.disk())) {
                    collectUnanswered(self, name, contact.disk(), has, followed, missing);
                }
            }
        }
    }

    /** A disk that died before it was bootstrapped may seem the latest, if its successor never heard of it and has a slow clock. */
    private boolean hasSuccessorAnswered(String name, Member latest, long call, Predicate<Answer> has) {
        return !latest.isBootstrapped()
                && roster.disksOf(name).stream()
                        .anyMatch(disk -> disk.generation() >= latest.generation()
                                && has.test(new Answer(call, disk.disk(), true)));
    }

    /** Returns whether the offer is done with. */
    private boolean takeIfHeld(Offer offer) {
        if (offer.proviso != null && isVoid(offer.proviso)) {
            return true;
        }
        offer.firstUnreadable = readable.firstMissing(offer.writes, offer.firstUnreadable);
        if (offer.firstUnreadable < offer.writes.size()) {
            return false;
        }
        for (Answer answer : offer.answers) {
            if (offer.proviso == null) {
                take(answer);
            } else if (provisional.size() < MOST_PROVISIONAL && !hasProvisional(answer)) {
                provisional.put(answer, new Provisional(offer.proviso, ++revision));
            }
        }
        return true;
    }

    private boolean hasProvisional(Answer answer) {
        return provisional.get(answer) instanceof Provisional terms && !isVoid(terms.proviso());
    }

    /** The contact can then get that write, and will answer again. */
    private boolean isVoid(Proviso proviso) {
        return proviso.lacked().heads().stream().anyMatch(readable::covers);
    }

    private boolean hasTooManyProvisos(String peer) {
        return offers.keySet().stream()
                        .filter(source -> source.peer().equals(peer))
                        .count()
                >= MOST_SOURCES_A_PEER;
    }

    private Set<Long> openCalls() {
        return new HashSet<>(
                roster.calling().stream().flatMap(RollCalls::callsOf).toList());
    }

    private static boolean isAsked(Listing caller, Listing member) {
        return contactsIn(caller).anyMatch(member.name()::equals)
                || (mayMeetAny(caller) && mayMeetAny(member) && isDepotIn(member))
                || (hasNeighbours(caller) && hasNeighbours(member))
                || contactsIn(member).anyMatch(caller.name()::equals)
                || (isDepotIn(caller) && (isDepotIn(member) || mayMeetAny(member)));
    }

    /** A stand-in does not say, so it may. */
    private static boolean mayMeetAny(Listing listing) {
        return listing.current().stream().anyMatch(disk -> disk.mayMeetAny() || disk.isStandIn());
    }

    private static boolean hasNeighbours(Listing listing) {
        return listing.disks().stream().anyMatch(disk -> disk.hasNeighbours() && !listing.isRetired(disk));
    }

    private static boolean isDepotIn(Listing listing) {
        return listing.disks().stream().anyMatch(disk -> disk.isDepot() && !listing.isRetired(disk));
    }

    public static Stream<String> contactsIn(Listing listing) {
        return listing.disks().stream()
                .filter(disk -> !listing.isRetired(disk))
                .flatMap(disk -> disk.contacts().stream());
    }

    private static long headsIn(Deque<Offer> offers) {
        return offers.stream().mapToLong(offer -> offer.writes.size()).sum();
    }
}
