package tideline.sync.state;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;
import tideline.sync.wire.AwaitedBoot;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;

/**
 * The {@linkplain Target targets} that this replica has yet to meet, one for each boot of each holder. They outlive links and
 * restarts. A target ends when its writes are readable, and never by a timer. It <em>lapses</em> if its holder is retired or
 * may be a revoked thief, if an operator gives its writes up, or if {@linkplain DepotBoots a later boot} of its holder may have
 * lost them.
 */
public final class Targets {
    /** Up to so many targets, each boot has its own. A joined target lapses only with the later of its boots. */
    private static final int MOST_KEPT_APART = 64;

    /** Beyond both bounds, a holder's oldest target is joined to the next. The newest is of a boot that may never end. */
    private static final int MOST_FOR_A_HOLDER = 4;

    /** With more, some target grows or is met all the time, and each save writes them all. */
    private static final int MOST_SAVED_SINGLY = 4;

    private static final class Unmet {
        /** Only the heads that were not readable when it came. */
        Target target;

        final long sinceMillis;

        /** See {@link AwaitedBoot#knownMillis}. A new date renews it. */
        long knownMillis;

        /** When another depot last brought news of it. */
        long relayedMillis = Long.MIN_VALUE;

        int firstUnreadable;
        long round;

        Unmet(Target target, long sinceMillis) {
            this.target = target;
            this.sinceMillis = sinceMillis;
        }

        AwaitedBoot awaited() {
            return new AwaitedBoot(target.holder(), target.bootId(), knownMillis);
        }
    }

    private final Environment env;
    private final Roster roster;
    private final TrackedMap readable;
    private final Predicate<AwaitedBoot> hasEnded;

    /** The oldest first. */
    private final List<Unmet> unmet = new ArrayList<>();

    /** The same entries, in the same order. */
    private final Map<String, List<Unmet>> byHolder = new HashMap<>();

    private @Nullable List<Target> all;

    /** As of the last {@link #review}. */
    private Predicate<Target> wasLinked = _ -> false;

    private long revision;
    private boolean isRevisionOwed;
    private long rounds;

    Targets(Environment env, Roster roster, TrackedMap readable, Predicate<AwaitedBoot> hasEnded, List<Target> saved) {
        this.env = env;
        this.roster = roster;
        this.readable = readable;
        this.hasEnded = hasEnded;
        for (Target each : saved) {
            long sequence = each.sequence() == Target.UNDATED ? env.loop().wallMillis() : each.sequence();
            extend(new Target(each.holder(), sequence, each.bootId(), each.certificate(), each.writes()));
        }
    }

    /** Grows with each change, which must then be saved at once. A few changes wait for the next {@link #onTimer}. */
    long revision() {
        return revision;
    }

    /** Twice a second. Writes fall due after 4.5 s, so they are saved by the time that the promised 5 s are over. */
    void onTimer() {
        revision += isRevisionOwed ? 1 : 0;
        isRevisionOwed = false;
    }

    private void changeAtLeisure(Runnable change) {
        long before = revision;
        change.run();
        if (revision != before && unmet.size() > MOST_SAVED_SINGLY) {
            revision = before;
            isRevisionOwed = true;
        }
    }

    /** The same list until the next change. */
    public List<Target> all() {
        if (all == null) {
            all = unmet.stream()
                    .map(each -> each.target)
                    .sorted(Comparator.comparing(Target::holder))
                    .toList();
        }
        return all;
    }

    public boolean isEmpty() {
        return unmet.isEmpty();
    }

    public boolean isAnyHeldBy(String holder) {
        return byHolder.containsKey(holder);
    }

    /** The boots that gave the targets, as far as they are known. */
    public List<AwaitedBoot> awaitedBoots() {
        return unmet.stream()
                .filter(each -> each.target.bootId() != 0)
                .map(Unmet::awaited)
                .toList();
    }

    /** For how long its boot has had some target here. */
    public long ageMillis(Target target) {
        return find(target) instanceof Unmet known ? env.nowMillis() - known.sinceMillis : 0;
    }

    /** See {@link AwaitedBoot#knownMillis}. */
    public long knownMillis(Target target) {
        return find(target) instanceof Unmet known ? known.knownMillis : env.nowMillis();
    }

    /** Changes with all that other depots must be told at once, which is all but the steady growth on a link to the holder. */
    public long roundOf(Target target) {
        return find(target) instanceof Unmet known ? known.round : 0;
    }

    private void startRound(Target target) {
        if (find(target) instanceof Unmet known) {
            known.round = ++rounds;
        }
    }

    /** One write that was not readable at the last review. */
    Tag witnessOf(Target target) {
        int at = find(target) instanceof Unmet known ? known.firstUnreadable : 0;
        return new Tag(target.writes().clock(at), target.writes().tick(at));
    }

    /** What a holder says as its link comes up takes the place of all that was known of it. */
    void replace(Target target) {
        Unmet ofSameBoot = find(target);
        remove(each -> each != ofSameBoot && each.target.holder().equals(target.holder()));
        put(target, env.nowMillis());
        startRound(target);
    }

    /** The same, but what was passed on of that boot during the handshake stays, since the holder's map may be older. */
    void replace(Target target, long linkOpenedMillis) {
        boolean mayBeOvertaken = find(target) instanceof Unmet known
                && known.target.bootId() == target.bootId()
                && known.relayedMillis >= linkOpenedMillis;
        replace(mayBeOvertaken ? withKnownWrites(target) : target);
    }

    /** For a later map on that link. Other depots may have passed on more of that boot's writes than the map has. */
    void extend(Target target) {
        put(withKnownWrites(target), env.nowMillis());
    }

    /** The same, for live writes that have had their grace. */
    void extendByLateWrites(Target target) {
        changeAtLeisure(() -> extend(target));
    }

    /**
     * For a target that a depot has passed on, which names only the writes that this depot lacks.
     *
     * @param isHeard whether that depot hears the boot now. The boot is then alive, though its date may be unknown or too early.
     * @return whether it took the place of an earlier target, which it does only if one of the two names no boot
     */
    public boolean add(Target relayed, long knownMillis, boolean isHeard) {
        List<Target> ousted = all().stream()
                .filter(known -> known.holder().equals(relayed.holder())
                        && (known.bootId() == 0 || relayed.bootId() == 0)
                        && !known.isOfSameBootAs(relayed))
                .toList();
        if (mayBeAThiefs(relayed)
                || (hasLapsed(relayed, knownMillis) && !isHeard)
                || ousted.stream().anyMatch(known -> known.sequence() > relayed.sequence())) {
            return false;
        }
        removeIf(ousted::contains);
        if (put(withKnownWrites(relayed), knownMillis) && find(relayed) instanceof Unmet known) {
            known.relayedMillis = env.nowMillis();
            startRound(relayed);
        }
        return !ousted.isEmpty();
    }

    /** @param isLinked whether the boot that gave a target is linked here or at a peer. It then speaks for itself, whatever the roster says. */
    void review(Predicate<Target> isLinked) {
        wasLinked = isLinked;
        for (Unmet each : unmet) {
            each.firstUnreadable = readable.firstMissing(each.target.writes(), each.firstUnreadable);
        }
        changeAtLeisure(() ->
                remove(each -> each.firstUnreadable == each.target.writes().size()));
        remove(each -> mayBeAThiefs(each.target) || (mayBeLost(each) && !isLinked.test(each.target)));
    }

    /** Whether the next review will end some target for its holder's sake. */
    public boolean hasAnyLapsed() {
        return unmet.stream().anyMatch(this::mayBeLost);
    }

    /** Writes that are logged here will be readable whatever has become of their holder. */
    private boolean mayBeLost(Unmet each) {
        return hasLapsed(each.target, each.knownMillis) && !env.logged().covers(each.target.writes());
    }

    public void removeIf(Predicate<Target> isOver) {
        remove(each -> isOver.test(each.target));
    }

    private void remove(Predicate<Unmet> isOver) {
        if (unmet.removeIf(isOver)) {
            revision++;
            all = null;
            byHolder.clear();
            unmet.forEach(this::index);
        }
    }

    private void index(Unmet entry) {
        byHolder.computeIfAbsent(entry.target.holder(), _ -> new ArrayList<>(1)).add(entry);
    }

    /** The entry for the same boot. A target that names no boot may match several, and then an exact match comes first. */
    private @Nullable Unmet find(Target target) {
        Unmet found = null;
        for (Unmet each : byHolder.getOrDefault(target.holder(), List.of())) {
            if (each.target.isOfSameBootAs(target)) {
                if (each.target.bootId() == target.bootId()) {
                    return each;
                }
                found = found == null ? each : found;
            }
        }
        return found;
    }

    private Target withKnownWrites(Target target) {
        return find(target) instanceof Unmet known ? target.union(known.target) : target;
    }

    /** Returns whether the target has a new date or boot, or names a write that is lacking and was not yet awaited. */
    private boolean put(Target target, long knownMillis) {
        ClockMap lacked = target.writes().where(head -> !readable.covers(head));
        Unmet before = find(target);
        if (lacked.isEmpty() || target.holder().equals(env.name())) {
            remove(each -> each == before);
            return false;
        }
        Unmet entry = before == null ? new Unmet(target, env.nowMillis()) : before;
        if (before == null) {
            makeRoomFor(target.holder());
            if (unmet.size() >= Membership.MOST_DEPOTS) {
                return false;
            }
            unmet.add(entry);
            index(entry);
        }
        boolean isNews = before == null
                || !before.target.equals(target.with(before.target.writes()))
                || !lacked.notPlainlyIn(before.target.writes()).isEmpty();
        if (before == null || target.sequence() > before.target.sequence()) {
            entry.knownMillis = knownMillis;
        }
        entry.target = target.with(lacked);
        entry.firstUnreadable = 0;
        all = null;
        if (isNews) {
            revision++;
            env.changed();
        }
        return isNews;
    }

    /** News of boots comes in any order, so one that is still heard counts as the newest, and then the latest by date. */
    private void makeRoomFor(String holder) {
        if (unmet.size() < MOST_KEPT_APART) {
            return;
        }
        List<Unmet> held = unmet.stream()
                .filter(each -> each.target.holder().equals(holder))
                .collect(toCollection(ArrayList::new));
        long latest =
                held.stream().mapToLong(each -> each.target.sequence()).max().orElse(0);
        held.sort(Comparator.comparing((Unmet each) -> wasLinked.test(each.target))
                .thenComparing(each -> each.target.sequence() == latest));
        if (held.size() >= MOST_FOR_A_HOLDER) {
            Unmet next = held.get(1);
            next.target = next.target.with(
                    next.target.writes().union(held.getFirst().target.writes()));
            next.firstUnreadable = 0;
            next.round = ++rounds;
            remove(held.getFirst()::equals);
        }
    }

    boolean hasLapsed(Target target) {
        return hasLapsed(target, knownMillis(target));
    }

    private boolean hasLapsed(Target target, long knownMillis) {
        return mayBeAThiefs(target)
                || isOutdated(target)
                || (target.bootId() != 0
                        && hasEnded.test(new AwaitedBoot(target.holder(), target.bootId(), knownMillis)));
    }

    /** An operator's retirement or edition counts by its date. Another boot's edition may be earlier than it seems. */
    private boolean isOutdated(Target target) {
        Listing listing = roster.listingOf(target.holder());
        long endedAt = target.bootId() == 0 ? listing.sequence() : listing.givenUpAt();
        return endedAt > target.sequence() && !listing.wasLastEditedBy(target.bootId());
    }

    private boolean mayBeAThiefs(Target target) {
        // Where certificates prove roles, only a real depot gives a target, and it may be working under a new key.
        return env.host().revocations().isRevoked(target.certificate()) && env.signatures() == null;
    }
}
