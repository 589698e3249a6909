package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.Claim.Holder;
import tideline.sync.metadata.Claim.Kind;
import tideline.sync.metadata.NameCode;
import tideline.sync.metadata.SavedGaps;
import tideline.sync.metadata.SavedGaps.Doubt;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.UpstreamLag;

/**
 * The one account of what this replica knows that it lacks, and why. It outlives links and restarts. A claim ends when
 * its writes are readable, or when whoever made it turns out not to have them, and never by a timer.
 * journal/known-gaps.md has the reasons.
 */
public final class KnownGaps {
    /** A writer has one head, and another for each fork. More can only be made up. */
    private static final int MOST_OWN_HEADS = 64;

    /** All of a depot's trains may return at once, and say much the same. */
    private static final int MOST_ALIKE = 16;

    private static final int MOST_CLAIMS = 1_024;

    private final class Entry {
        final Claim claim;
        int firstUnreadable;

        Entry(Claim claim) {
            this.claim = claim;
        }

        boolean isOpen() {
            firstUnreadable = readable.firstMissing(claim.writes(), firstUnreadable);
            return firstUnreadable < claim.writes().size();
        }

        boolean is(Kind kind) {
            return claim.kind() == kind;
        }

        boolean isBy(String name) {
            return claim.holder().name().equals(name);
        }
    }

    private final Environment env;
    private final TrackedMap readable;

    /** One of the kind {@code OWN} stays until restoring ends, since it is also the evidence that the disk is old. */
    private final List<Entry> entries = new ArrayList<>();

    private final long doubtedWallMillis;
    private Doubt doubt;
    private volatile long spell;
    private boolean newFleet;
    private ClockMap forgiven;
    private long revision;

    public KnownGaps(Environment env, TrackedMap readable, SavedGaps saved) {
        this.env = env;
        this.readable = readable;
        doubt = saved.doubt();
        spell = saved.spell();
        newFleet = saved.newFleet();
        forgiven = saved.forgiven();
        saved.claims().stream()
                .filter(claim -> !claim.holder().name().equals(env.name()))
                .forEach(claim -> entries.add(new Entry(claim)));
        crossOff();
        doubtedWallMillis = needsRestoring() ? env.loop().wallMillis() : saved.doubtedWallMillis();
    }

    /** See {@link SavedGaps}. */
    public long doubtedWallMillis() {
        return doubtedWallMillis;
    }

    public SavedGaps saved() {
        return new SavedGaps(
                doubt,
                spell,
                newFleet,
                entries.stream().map(entry -> entry.claim).toList(),
                forgiven,
                doubtedWallMillis);
    }

    /** Grows with each change that should be saved at once. */
    public long revision() {
        return revision;
    }

    /** Names the present spell of restoring, across restarts. It is 0 outside one. From any thread. */
    public long spell() {
        return spell;
    }

    /** Whether a crash now must bring the replica back as restoring. */
    public boolean needsRestoring() {
        return doubt != Doubt.NONE || entries.stream().anyMatch(entry -> entry.is(Kind.OWN) || entry.is(Kind.LOST));
    }

    /**
     * What a peer says as its link comes up replaces all that it said before, but for what it was itself waiting for, which
     * only its heartbeats tell.
     *
     * @param own this replica's writes that the peer holds
     * @return whether this replica lacks any of those
     */
    public boolean onLinkUp(Holder peer, ClockMap own) {
        letOff(peer.name(), entry -> !entry.is(Kind.RELAYED));
        return onOwnWrites(peer, own);
    }

    /** A depot's later map may also show such writes, which a train has brought to it since. */
    boolean onOwnWrites(Holder peer, ClockMap own) {
        // Those that are logged will be readable in a moment, and say nothing against the disk.
        boolean isOld = !own.isEmpty() && !env.causalContext(env.newest()).covers(own);
        if (isOld) {
            ClockMap lacked = ClockMap.of(unreadable(own).limit(MOST_OWN_HEADS).toList());
            boolean addsNothing = count(Kind.OWN) >= MOST_ALIKE
                    && entries.stream()
                            .anyMatch(entry -> entry.is(Kind.OWN)
                                    && lacked.notPlainlyIn(entry.claim.writes()).isEmpty());
            if (!addsNothing) {
                put(new Claim(Kind.OWN, peer, lacked));
            }
        }
        return isOld;
    }

    /** A claim whose holder a full disk could only {@linkplain NameCode spell} becomes that of the depot which fits. */
    void identifyAmong(Supplier<Stream<String>> depots) {
        for (Entry entry : List.copyOf(entries)) {
            String holder = entry.claim.holder().name();
            if (NameCode.isStandIn(holder)) {
                depots.get()
                        .filter(name -> !name.equals(env.name()))
                        .filter(NameCode.of(holder)::fits)
                        .findFirst()
                        .ifPresent(name -> {
                            remove(entry::equals);
                            put(new Claim(Kind.RELAYED, new Holder(name, Run.FORGOTTEN, ""), entry.claim.writes()));
                        });
            }
        }
    }

    /** The claims of this peer lapse. That the disk was old stays true. */
    public void letOff(String name) {
        letOff(name, _ -> true);
    }

    /** What is known of one run says nothing of the claims that another made. */
    public void letOff(Run run) {
        letOff(run.name(), entry -> entry.claim.holder().instance() == run.instance());
    }

    private void letOff(String name, Predicate<Entry> lapses) {
        for (Entry entry : List.copyOf(entries)) {
            if (entry.isBy(name) && entry.is(Kind.OWN) && lapses.test(entry)) {
                put(new Claim(Kind.OWN, entry.claim.holder(), ClockMap.EMPTY));
            }
        }
        remove(entry -> entry.isBy(name) && !entry.is(Kind.OWN) && lapses.test(entry));
    }

    /** The claims whose writes are not all readable yet. */
    public List<Claim> open() {
        return entries.stream().filter(Entry::isOpen).map(entry -> entry.claim).toList();
    }

    /** The depots whose backlogs are still awaited, as far as their names are known. */
    public List<Holder> owingDepots() {
        return open().stream()
                .filter(claim -> claim.kind().isOfDepot())
                .map(Claim::holder)
                .filter(holder -> !NameCode.isStandIn(holder.name()))
                .toList();
    }

    Doubt doubt() {
        return doubt;
    }

    /** Whether it may lack more than its own disk can tell. */
    boolean mayBeOld() {
        return doubt == Doubt.UNKNOWN || count(Kind.OWN) > 0;
    }

    boolean mayFound() {
        return newFleet;
    }

    void allowFounding() {
        newFleet = true;
        revision++;
    }

    /** A later backlog of one link includes the earlier. */
    void onBacklog(Kind kind, Holder peer, ClockMap map) {
        if (readable.firstMissing(map, 0) < map.size()) {
            put(new Claim(kind, peer, ClockMap.of(unreadable(map).toList())));
        }
    }

    /** Beyond the first few, only what a train adds to the other claims is kept, which is mostly its own last writes. */
    void onTrainsBacklog(Holder train, ClockMap map) {
        ClockMap kept = map;
        if (count(Kind.TRAINS_BACKLOG) >= MOST_ALIKE) {
            for (Entry entry : entries) {
                kept = kept.notPlainlyIn(entry.claim.writes());
            }
            kept = ClockMap.of(unreadable(kept).limit(MOST_OWN_HEADS).toList());
        }
        onBacklog(Kind.TRAINS_BACKLOG, train, kept);
    }

    /** @param lacked empty if this replica no longer shares a lag of that depot's */
    void onRelayed(Holder depot, ClockMap lacked) {
        if (lacked.isEmpty()) {
            remove(entry -> entry.is(Kind.RELAYED) && entry.isBy(depot.name()));
        } else {
            // Any run of that depot can lift this, since it need not lose its disk to stop waiting.
            onBacklog(Kind.RELAYED, new Holder(depot.name(), Run.ANY, depot.certificate()), lacked);
        }
    }

    /** This replica's own disk says that it once held these. */
    void onLost(ClockMap writes) {
        List<Tag> lost = new ArrayList<>(unreadable(unforgiven(writes)).toList());
        ClockMap before = lost();
        if (!ClockMap.of(lost).notPlainlyIn(before).isEmpty()) {
            lost.addAll(before.heads());
            put(new Claim(Kind.LOST, Holder.OWN_DISK, ClockMap.of(lost)));
            doubt = doubt == Doubt.NONE ? Doubt.DAMAGED : doubt;
            revision++;
        }
    }

    ClockMap forgiven() {
        return forgiven;
    }

    ClockMap unforgiven(ClockMap writes) {
        return writes.notPlainlyIn(forgiven);
    }

    /** One write of an open claim that is not yet readable. */
    Tag witnessOf(Claim claim) {
        return unreadable(claim.writes()).findFirst().orElse(UpstreamLag.UNNAMED);
    }

    /** Drops the claims that have been met, and notes whether a spell of restoring has begun or ended. */
    void crossOff() {
        remove(entry -> !entry.is(Kind.OWN) && !entry.isOpen());
        if (needsRestoring() == (spell == 0)) {
            spell = spell == 0 ? env.host().random().nextLong() | 1 : 0;
            // A spell also ends when the peer that began it is revoked.
            remove(entry -> spell == 0 && entry.is(Kind.TRAINS_BACKLOG));
            revision++;
        }
    }

    /** Nothing that a peer said outlasts its revocation, not even the doubt that it cast on this disk. */
    void dropRevoked() {
        remove(entry -> env.host().revocations().isRevoked(entry.claim.holder().certificate()));
    }

    /** The depots' own backlogs stay, since they also bind a replica that is not restoring. */
    void endRestoring() {
        remove(entry -> !entry.claim.kind().isOfDepot());
        doubt = Doubt.NONE;
        newFleet = false;
        revision++;
    }

    void giveUp() {
        forgiven = ClockMap.of(Stream.concat(forgiven.heads().stream(), lost().heads().stream())
                .toList());
        entries.clear();
        endRestoring();
    }

    private ClockMap lost() {
        return entries.stream()
                .filter(entry -> entry.is(Kind.LOST))
                .map(entry -> entry.claim.writes())
                .findFirst()
                .orElse(ClockMap.EMPTY);
    }

    private Stream<Tag> unreadable(ClockMap map) {
        return map.heads().stream().filter(head -> !readable.covers(head));
    }

    private long count(Kind kind) {
        return entries.stream().filter(entry -> entry.is(kind)).count();
    }

    /** A backlog that has only grown can wait for the next routine save. */
    private void put(Claim claim) {
        boolean replaces = entries.removeIf(
                entry -> entry.is(claim.kind()) && entry.isBy(claim.holder().name()));
        if (entries.size() < MOST_CLAIMS || claim.kind() == Kind.LOST) {
            entries.add(new Entry(claim));
        }
        if (!replaces || claim.kind() == Kind.OWN) {
            revision++;
            env.changed();
        }
    }

    private void remove(Predicate<Entry> isOver) {
        if (entries.removeIf(isOver)) {
            revision++;
        }
    }
}
