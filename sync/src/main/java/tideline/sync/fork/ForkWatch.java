package tideline.sync.fork;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Key;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.Forks;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.MadeWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.roster.Roster;
import tideline.sync.wire.ForkMessage.Place;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/** What all the links share: the fingerprints, and whose turn it is to repair. On the loop. */
public final class ForkWatch {
    /** All records up to {@code after} have been repaired for these forks. */
    record Progress(ClockMap forked, @Nullable Key after) {}

    record DepotLink(Set<WriteFingerprint> uncompared, BooleanSupplier isComparing, BooleanSupplier awaitsRepair) {}

    final Environment env;
    final Confirmations confirmations;
    final Forks forks;
    final LostWrites lost;
    final RevokedWriters revoked;
    final FingerprintTable table;
    /** Two repairs at once would each copy the same writes. Trains have a turn of their own, so none can hold up the depots. */
    final RepairTurn depotsTurn;

    final RepairTurn trainsTurn;
    /** On a train: how much of the table some depot has been told, and how far a repair had got when its link ended. */
    long toldRevision;

    @Nullable
    Progress progress;

    /** On a depot: its links to other depots. */
    final Map<Peer, DepotLink> depots = new LinkedHashMap<>();

    /** This disk's clocks of which it has been given more than it made, and whose writes a depot has been asked about. */
    final Set<Long> comparedOwn = new HashSet<>();

    /** The links to depots whose first maps this replica does not hold yet. Each is told what trains bring. */
    final Map<Peer, Consumer<TickRanges>> catchingUp = new LinkedHashMap<>();

    /** One for each clock whose writes have left no trace at a depot, which takes an absence beyond reclaiming. */
    final Map<RivalExchange.Search, @Nullable Place> searches = new HashMap<>();

    private final Set<Tag> runEnds = new LinkedHashSet<>();

    private boolean isReading;

    public ForkWatch(Environment env, Confirmations confirmations, LostWrites lost, Roster roster) {
        this.env = env;
        this.confirmations = confirmations;
        this.lost = lost;
        forks = confirmations.forks();
        table = new FingerprintTable(env);
        revoked = new RevokedWriters(env, roster, table);
        depotsTurn = new RepairTurn(env);
        trainsTurn = new RepairTurn(env);
        new MadeWrites(env)
                .lastsSoFar().heads().stream()
                        .filter(last -> env.logged().covers(last.clock(), last.tick() + 1)
                                && env.outbox().lastTags().headTick(last.clock()) == 0)
                        .forEach(last -> comparedOwn.add(last.clock()));
        // A crash ends runs too.
        noteRunEnds(env.outbox().lastTags());
        noteRunEnds(env.isDepot() ? withParents(env.newest()) : ClockMap.EMPTY);
    }

    public void tick() {
        table.saveIfDue();
        if (isReading || runEnds.isEmpty()) {
            return;
        }
        // A link's last blocks may not have been logged.
        List<Tag> tags = runEnds.stream()
                .filter(last -> env.logged().covers(last.clock(), 1))
                .map(last ->
                        new Tag(last.clock(), Math.min(last.tick(), env.logged().tickOf(last.clock()))))
                .filter(last -> !table.firstTakenFrom(last).equals(Optional.of(last)))
                .toList();
        runEnds.clear();
        isReading = true;
        // Truncation or a snapshot may have just taken a write from the log.
        var reader = new FingerprintReader(env, tags);
        env.offloadOptional(Lane.BULK, "taking fingerprints", () -> reader.search(false), taken -> {
            isReading = false;
            taken.ifPresent(all -> all.values().forEach(table::take));
        });
    }

    /** Whether this depot is comparing its records with another's. A delete in one set would be undone without its tombstone. */
    public boolean needsTombstones() {
        return depots.values().stream().anyMatch(link -> link.isComparing.getAsBoolean());
    }

    /** A restart after a revert puts another clock on top of the forked one. */
    ClockMap withParents(ClockMap heads) {
        return heads.union(ClockMap.of(heads.heads().stream()
                .flatMap(head -> env.lineage().require(head.clock()).parents().stream())
                .toList()));
    }

    /** Not of this replica's own writes, or a peer could hand one back as proof that the fleet has had them. */
    void noteRunEnds(ClockMap lasts) {
        runEnds.addAll(lasts.where(last ->
                        env.lineage().writerOf(last.clock()) instanceof String writer && !writer.equals(env.name()))
                .heads());
    }
}
