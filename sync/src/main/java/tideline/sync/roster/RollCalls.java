package tideline.sync.roster;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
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
import tideline.clock.ClockMap;
import tideline.sync.commit.TrackedMap;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.StateMessage.Answers;

/**
 * The answers that this replica has to the fleet's open roll calls, its own and others'.
 *
 * <p>A member that has lost its disk may have given writes to any member in its {@link Reach}, so it asks them all. If one of
 * those is calling too, it may have lost the writes in turn, so those that it asks must have answered it.
 */
public final class RollCalls {
    /** Each waiting offer has a map of the whole fleet. This comes to some 30 MB. */
    private static final long MOST_OFFERED_HEADS = 2_000_000;

    private static final int MOST_OFFERS_A_RUN = 4;
    private static final int MOST_OFFERS_A_PEER = 2 * MOST_OFFERS_A_RUN;

    /** Answers that are taken once these writes are readable. An offer outlives its link, as the writes may. */
    private static final class Offer {
        final long run;
        final Set<Answer> answers;

        final ClockMap writes;
        int firstUnreadable;

        Offer(long run, List<Answer> answers, ClockMap writes) {
            this.run = run;

            this.answers = new LinkedHashSet<>(answers);
            this.writes = writes;
        }
    }

    private final Roster roster;
    private final TrackedMap readable;

    /** Numbered as they were taken. Each is to a call that was open at the last tick. */
    private final NavigableMap<Long, Answer> numbered = new TreeMap<>();

    private final Set<Answer> taken = new HashSet<>();

    /** By peer. The peer that first made one comes first. */
    private final Map<String, Deque<Offer>> offers = new LinkedHashMap<>();

    private final CarriedAnswers carried = new CarriedAnswers();
    private long revision;

    // What follows from one revision of the roster, which each link would otherwise work out again for each answer.
    private long rosterSeen = -1;
    private Set<Long> openCalls = Set.of();
    private Set<Long> callsWithoutDepot = Set.of();
    private final Map<String, List<String>> askedByCaller = new HashMap<>();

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

    /** The caller must hold all that the answer stands for. */
    public void take(Answer answer) {
        if (taken.size() < Answers.MOST_ANSWERS && taken.add(answer)) {
            numbered.put(++revision, answer);
        }
    }

    public CarriedAnswers carried() {
        return carried;
    }

    public boolean isForTrainWithoutDepot(Answer answer) {
        refresh();
        return callsWithoutDepot.contains(answer.call());
    }

    /**
     * @param run the peer's process, since clones share a name
     * @param isVouchedFor whether the peer may speak for all who answer. Otherwise the signature decides.
     * @param carries whether this is a train that others may need to pass the answers on
     */
    public void offer(String peer, long run, Answers offered, boolean isVouchedFor, boolean carries) {
        Set<Long> open = openCalls();
        List<Answer> genuine = (isVouchedFor
                        ? offered.answers()
                        : roster.signatures().genuineAmong(offered))
                .stream().filter(answer -> open.contains(answer.call())).toList();
        if (carries && genuine.stream().anyMatch(this::needsCarrier)) {
            carried.add(offered);
        }
        List<Answer> fresh =
                genuine.stream().filter(answer -> !taken.contains(answer)).toList();
        var offer = new Offer(run, fresh, offered.writes());
        if (!fresh.isEmpty() && !takeIfHeld(offer)) {
            Deque<Offer> waiting = offers.computeIfAbsent(peer, _ -> new ArrayDeque<>());
            List<Offer> ofRun = waiting.stream().filter(each -> each.run == run).toList();
            if (ofRun.size() == MOST_OFFERS_A_RUN || waiting.size() == MOST_OFFERS_A_PEER) {
                // A run's later map covers its earlier ones.
                Offer covered = ofRun.isEmpty() ? waiting.getLast() : ofRun.getLast();
                waiting.remove(covered);
                covered.answers.stream()
                        .limit(Answers.MOST_ANSWERS - fresh.size())
                        .forEach(offer.answers::add);
            }
            waiting.add(offer);
        }
    }

    /** This member's answer to each open call that asks it. A disk that is joining has none, since it may yet learn of an earlier one. */
    public List<Answer> answersOf(String name, Member self) {
        Reach own = roster.reachOf(name);
        return roster.calling().stream()
                .filter(caller -> (self.isLevel() || self.isCalling()) && own.mayHaveMet(roster.reachOf(caller.name())))
                .flatMap(RollCalls::callsOf)
                .map(call -> new Answer(call, name, self.disk(), !self.isCalling()))
                .toList();
    }

    /** Takes the offers whose writes have come, and forgets the calls that have closed. */
    public void tick(Predicate<String> isLinked) {
        Set<Long> open = openCalls();
        numbered.values().removeIf(answer -> !open.contains(answer.call()));
        taken.removeIf(answer -> !open.contains(answer.call()));
        carried.retainFor(open);
        long heads = 0;
        for (Deque<Offer> waiting : offers.values()) {
            waiting.forEach(
                    offer -> offer.answers.removeIf(each -> !open.contains(each.call()) || taken.contains(each)));
            waiting.removeIf(offer -> offer.answers.isEmpty() || takeIfHeld(offer));
            heads += headsIn(waiting);
        }
        offers.values().removeIf(Deque::isEmpty);
        // A peer that has left offers its answers again when it returns.
        for (String peer : heads > MOST_OFFERED_HEADS ? List.copyOf(offers.keySet()) : List.<String>of()) {
            if (heads > MOST_OFFERED_HEADS
                    && !isLinked.test(peer)
                    && offers.remove(peer) instanceof Deque<Offer> gone) {
                heads -= headsIn(gone);
            }
        }
    }

    /** The members whose answers a call still lacks, sorted. */
    public SortedSet<String> unanswered(String name, long call) {
        SortedSet<String> missing = new TreeSet<>();
        collectUnanswered(name, name, call, new HashSet<>(), missing);
        return missing;
    }

    /**
     * The members that a name's call asks. A contact that has no entry yet is asked too, since only its news is missing. A depot
     * asks any member's contact of that kind, which may be a depot that joined beyond a partition.
     */
    public List<String> askedBy(String name) {
        refresh();
        return askedByCaller.computeIfAbsent(name, _ -> {
            Reach caller = roster.reachOf(name);
            Stream<String> unlisted = (caller.isDepot() ? roster.reaches() : Stream.of(caller))
                    .filter(each -> each.name().equals(name)
                            || !roster.disksOf(each.name()).isEmpty())
                    .flatMap(each -> each.contacts().stream())
                    .filter(contact -> !roster.knows(contact))
                    .distinct();
            return Stream.concat(roster.reaches().filter(caller::mayHaveMet).map(Reach::name), unlisted)
                    .toList();
        });
    }

    /** The ids of a name's open calls. */
    public static Stream<Long> callsOf(Listing caller) {
        return callingDisksOf(caller).map(Member::disk);
    }

    /** Of any generation, since a train may know of a dead disk that its successor has never heard of. */
    private static Stream<Member> callingDisksOf(Listing caller) {
        return caller.disks().stream().filter(disk -> disk.isCalling() && !caller.isRetired(disk));
    }

    private void collectUnanswered(String self, String caller, long call, Set<String> followed, Set<String> missing) {
        for (String name : askedBy(caller)) {
            if (name.equals(self) || isAnsweredFor(name, call)) {
                continue;
            }
            if (!roster.knows(name)) {
                missing.add(name);
            }
            if (!(roster.latestDiskOf(name).orElse(null) instanceof Member contact)
                    || taken.contains(new Answer(call, name, contact.disk(), true))
                    || hasSuccessorAnswered(name, contact, call)) {
                continue;
            }
            if (!contact.isCalling() || !taken.contains(new Answer(call, name, contact.disk(), false))) {
                missing.add(name);
            } else if (followed.add(name)) {
                collectUnanswered(self, name, contact.disk(), followed, missing);
            }
        }
    }

    /** A disk that died before it was level may seem the latest, if its successor never heard of it and has a slow clock. */
    private boolean hasSuccessorAnswered(String name, Member latest, long call) {
        return !latest.isLevel()
                && roster.disksOf(name).stream()
                        .anyMatch(disk -> disk.generation() >= latest.generation()
                                && taken.contains(new Answer(call, name, disk.disk(), true)));
    }

    /** Others answer for a member of the previous release, and for those beyond a depot of that release. */
    private boolean isAnsweredFor(String name, long call) {
        return taken.contains(Answer.onBehalfOf(name, call));
    }

    private boolean takeIfHeld(Offer offer) {
        offer.firstUnreadable = readable.firstMissing(offer.writes, offer.firstUnreadable);
        if (offer.firstUnreadable < offer.writes.size()) {
            return false;
        }
        offer.answers.forEach(this::take);
        return true;
    }

    private boolean needsCarrier(Answer answer) {
        return isForTrainWithoutDepot(answer)
                || roster.disksOf(answer.name()).stream().anyMatch(Member::listsNoDepot);
    }

    private Set<Long> openCalls() {
        refresh();
        return openCalls;
    }

    private void refresh() {
        if (rosterSeen != roster.revision()) {
            rosterSeen = roster.revision();
            askedByCaller.clear();
            List<Member> callers =
                    roster.calling().stream().flatMap(RollCalls::callingDisksOf).toList();
            openCalls = callers.stream().map(Member::disk).collect(toSet());
            callsWithoutDepot = callers.stream()
                    .filter(Member::listsNoDepot)
                    .map(Member::disk)
                    .collect(toSet());
        }
    }

    private static long headsIn(Deque<Offer> offers) {
        return offers.stream().mapToLong(offer -> offer.writes.size()).sum();
    }
}
