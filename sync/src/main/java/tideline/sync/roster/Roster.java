package tideline.sync.roster;

import static tideline.sync.wire.StateMessage.RosterDigest.BUCKETS;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.StateMessage.RosterDigest;
import tideline.sync.wire.Target;

/**
 * The fleet's members. Every replica keeps a copy, and copies merge without a quorum, one {@link Listing} at a time.
 *
 * <p>Two replicas that meet compare a hash for each bucket of names, and swap the buckets that differ. After that each
 * sends only what has changed, for which it numbers its changes.
 *
 * <p>Only a retirement ends a membership. A member whose certificate is revoked may be working under a new key, out of reach.
 */
public final class Roster {
    /** Stands for one link. A change outlives that link, and must not keep it in memory. */
    public static final class Source {}

    /** @param source the link that brought just this listing, and so need not be sent it */
    private record Change(
            Listing listing,
            long hash,
            long revision,
            @Nullable Source source) {}

    private final SortedMap<String, Change> byName = new TreeMap<>();

    /** The same changes, so each name is here once, under its latest. */
    private final NavigableMap<Long, Change> byRevision = new TreeMap<>();

    /** The exclusive or of the hashes of each bucket's listings. */
    private final long[] buckets = new long[BUCKETS];

    // The names that have some disk of each kind. They are few, and are asked for often.
    private final SortedSet<String> depots = new TreeSet<>();
    private final SortedSet<String> calling = new TreeSet<>();

    private long revision;
    private long depotsRevision;
    private long callsRevision;
    private @Nullable List<Listing> all;

    public Roster(List<Listing> saved) {
        saved.forEach(this::merge);
    }

    /** Grows with each change. */
    public long revision() {
        return revision;
    }

    /** That of the last change to a depot's listing. */
    public long depotsRevision() {
        return depotsRevision;
    }

    /** That of the last change to a listing with an open roll call. */
    public long callsRevision() {
        return callsRevision;
    }

    /** The same list until the next change. */
    public List<Listing> all() {
        if (all == null) {
            all = byName.values().stream().map(Change::listing).toList();
        }
        return all;
    }

    /** Empty for a name that is unknown. */
    public Listing listingOf(String name) {
        return byName.get(name) instanceof Change change ? change.listing() : Listing.of(name);
    }

    public boolean knows(String name) {
        return byName.containsKey(name);
    }

    /** Whether merging this would change anything. */
    public boolean lacks(Listing news) {
        Listing known = listingOf(news.name());
        return !known.merge(news).equals(known);
    }

    /** A train may have greeted a member whose own entry never arrived. */
    public boolean isAnybodysContact(String name) {
        return all().stream()
                .flatMap(listing -> listing.disks().stream())
                .anyMatch(disk -> disk.contacts().contains(name));
    }

    public boolean isRetired(String name) {
        return listingOf(name).isRetired();
    }

    /** The name's latest disks, unless they are retired. There are several only for clones. */
    public List<Member> disksOf(String name) {
        return listingOf(name).current();
    }

    /**
     * The disk with the name's latest edition, unless that is retired. The generation will not do, since a train may
     * know of a dead disk that its successor has never heard of.
     */
    public Optional<Member> latestDiskOf(String name) {
        Listing listing = listingOf(name);
        return listing.disks().stream()
                .max(Comparator.comparingLong(Member::sequence))
                .filter(disk -> !listing.isRetired(disk));
    }

    /** The listings of all members that are not retired. */
    public List<Listing> members() {
        return all().stream().filter(each -> !disksOf(each.name()).isEmpty()).toList();
    }

    /** Those of them that are depots, sorted. */
    public List<String> depotNames() {
        return depots.stream()
                .filter(name -> disksOf(name).stream().anyMatch(Member::isDepot))
                .toList();
    }

    /** Whether a name that was a depot's is now retired, or a train's. */
    public boolean isNoLongerDepot(String name) {
        Listing listing = listingOf(name);
        return knows(name) && listing.current().stream().noneMatch(Member::isDepot);
    }

    /** The listings in which some disk's roll call is open. */
    public List<Listing> calling() {
        return calling.stream().map(this::listingOf).toList();
    }

    /** Nobody waits for the name from now on, until its member makes a new edition of its entry. */
    public void retire(String name, long wallMillis) {
        long sequence = Math.max(listingOf(name).sequence() + 1, wallMillis);
        merge(new Listing(name, List.of(), Math.min(Member.MOST, sequence)));
    }

    /** Makes a new edition of the holder's entry that belongs to no boot, and so ends this target on every replica. */
    public void supersede(Target target) {
        Listing listing = listingOf(target.holder());
        long earlier = Math.max(listing.sequence(), target.sequence());
        listing.disks().stream().limit(1).forEach(disk -> merge(Listing.of(listing.name(), disk.after(earlier, 0))));
    }

    public void merge(Listing news) {
        merge(news, null);
    }

    /** A roster that is full takes no new name. That member is still served, as one is during a partition. */
    public void merge(Listing news, @Nullable Source source) {
        String name = news.name();
        Change before = byName.get(name);
        if (before == null
                ? byName.size() >= StateMessage.MOST_NAMES
                : before.listing().equals(news)) {
            return;
        }
        Listing merged = listingOf(name).merge(news);
        if (merged.equals(listingOf(name))) {
            return;
        }
        var change = new Change(merged, merged.hash(), ++revision, merged.equals(news) ? source : null);
        if (before != null) {
            byRevision.remove(before.revision());
            buckets[bucketOf(name)] ^= before.hash();
        }
        byName.put(name, change);
        byRevision.put(revision, change);
        buckets[bucketOf(name)] ^= change.hash();
        if (index(depots, name, merged.disks().stream().anyMatch(Member::isDepot))) {
            depotsRevision = revision;
        }
        if (index(calling, name, merged.disks().stream().anyMatch(Member::isCalling))) {
            callsRevision = revision;
        }
        all = null;
    }

    public RosterDigest digest() {
        return new RosterDigest(IntStream.range(0, BUCKETS)
                .filter(number -> buckets[number] != 0)
                .mapToObj(number -> new RosterDigest.Bucket(number, buckets[number]))
                .toList());
    }

    /** The listings in the buckets that differ from a peer's. */
    public List<Listing> differingFrom(RosterDigest digest) {
        long[] theirs = new long[BUCKETS];
        digest.buckets().forEach(bucket -> theirs[bucket.number()] = bucket.hash());
        return all().stream()
                .filter(each -> theirs[bucketOf(each.name())] != buckets[bucketOf(each.name())])
                .toList();
    }

    /** Leaves out those that came from this link. */
    public List<Listing> changedAfter(long earlierRevision, Source link) {
        return byRevision.tailMap(earlierRevision, false).values().stream()
                .filter(change -> !link.equals(change.source()))
                .map(Change::listing)
                .toList();
    }

    /** Returns whether the name is in the index, or was until now. */
    private static boolean index(SortedSet<String> names, String name, boolean belongs) {
        if (belongs) {
            names.add(name);
        }
        return belongs || names.remove(name);
    }

    /** The hash of a string is specified, and so is the same on every replica. */
    private static int bucketOf(String name) {
        return Math.floorMod(name.hashCode(), BUCKETS);
    }
}
