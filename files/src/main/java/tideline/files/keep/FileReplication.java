package tideline.files.keep;

import static tideline.files.content.CopyKind.KEPT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.CopyScan;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileRouter;

/**
 * Has each file that this depot keeps also kept by the depots that should, through a {@link PeerKeeper} for each. Nothing of
 * this is saved, and its memory follows the number of groups, not of files. On the loop.
 *
 * <p>A depot gives up a copy only once all the keepers of its group hold it. They rank ahead of that depot, so no two depots
 * rely on each other.
 */
public final class FileReplication {
    /** Each may hold a list of one group in memory. */
    private static final int REPAIRS_AT_ONCE = 8;

    private static final int GIVEN_UP_AT_ONCE = 16;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileOffers offers;
    private final CopyScan surplus;

    /** The other depots that are in reach. */
    private final SequencedMap<String, PeerKeeper> peers = new LinkedHashMap<>();

    private final Map<Integer, List<String>> keepersByGroup = new HashMap<>();
    private List<String> depots = List.of();
    private int repairs;

    public FileReplication(
            FileEnvironment env, FileCatalog catalog, FileRouter router, Predicate<FileId> isUnreferenced) {
        this.env = env;
        this.catalog = catalog;
        offers = new FileOffers(env, router, isUnreferenced);
        surplus = new CopyScan(catalog, name -> name.kind() == KEPT, GIVEN_UP_AT_ONCE, this::giveUp);
        catalog.watch(this::onChange);
    }

    public void onTimer() {
        if (!hasFiles() || !catalog.tally().isComplete()) {
            forgetPeers();
            return;
        }
        reviewPeers();
        List<Integer> groups = catalog.tally().groupsWith(KEPT);
        peers.forEach((name, peer) -> {
            if (peer.isDue()) {
                peer.compare(groups.stream()
                        .filter(group -> keepersOf(group).contains(name))
                        .toList());
            }
        });
        startRepairs();
        if (!surplus.isRunning()) {
            surplus.start(groups.stream().filter(this::mayGiveUp).toList(), () -> {});
        }
    }

    /** For a file that is referred to again, and that other depots may have reclaimed meanwhile. */
    public void reconsider(int group) {
        peers.values().forEach(peer -> peer.reconsider(group));
    }

    /** The view of the fleet may be seconds old, and a holder may have been wiped meanwhile, or be stopping too. */
    public void compareAfresh() {
        forgetPeers();
        onTimer();
    }

    /** About how many of this depot's files some keeper is not known to hold. */
    public long underreplicated() {
        if (!hasFiles()) {
            return 0;
        }
        long justArrived = peers.values().stream()
                .flatMap(peer -> peer.arrivals().keySet().stream())
                .distinct()
                .count();
        long others = catalog.tally().groupsWith(KEPT).stream()
                .mapToLong(group -> otherKeepersOf(group)
                        .mapToLong(name -> lackingAt(name, group))
                        .max()
                        .orElse(0))
                .sum();
        return Math.min(justArrived + others, catalog.tally().count(KEPT));
    }

    /** Another depot has every file that this one kept so long ago. Null if that is not known of any moment. */
    public @Nullable Long handedOverAgoMillis() {
        if (!hasFiles()) {
            return 0L;
        }
        Map<String, Map<Integer, Long>> awaitedSince = new HashMap<>();
        peers.forEach((name, peer) -> peer.arrivals()
                .forEach((id, millis) ->
                        awaitedSince.computeIfAbsent(name, _ -> new HashMap<>()).putIfAbsent(id.group(), millis)));
        long sinceMillis = Long.MAX_VALUE;
        for (int group : catalog.tally().groupsWith(KEPT)) {
            OptionalLong best = otherKeepersOf(group)
                    .filter(name -> lackingAt(name, group) == 0)
                    .mapToLong(name -> awaitedSince.getOrDefault(name, Map.of()).getOrDefault(group, Long.MAX_VALUE))
                    .max();
            if (best.isEmpty()) {
                return null;
            }
            sinceMillis = Math.min(sinceMillis, best.getAsLong());
        }
        return sinceMillis == Long.MAX_VALUE ? 0 : env.nowMillis() - sinceMillis + 1;
    }

    private boolean hasFiles() {
        return env.isDepot() && catalog.tally().count(KEPT) > 0;
    }

    private void forgetPeers() {
        peers.values().forEach(PeerKeeper::close);
        peers.clear();
    }

    private void reviewPeers() {
        List<String> listed = env.replica().depots();
        if (!listed.equals(depots)) {
            depots = listed;
            keepersByGroup.clear();
            forgetPeers();
        }
        Map<String, Long> inReach = offers.router().depotBoots();
        for (String name : depots) {
            Long instance = name.equals(env.name()) ? null : inReach.get(name);
            // One that has restarted may have another disk.
            if (peers.get(name) instanceof PeerKeeper peer && (instance == null || instance != peer.instance())) {
                peer.close();
                peers.remove(name);
            }
            if (instance != null) {
                peers.computeIfAbsent(name, _ -> new PeerKeeper(env, catalog, offers, name, instance));
            }
        }
    }

    private void onChange(LocalCopy copy) {
        if (env.isDepot() && catalog.holds(copy) && copy.kind() == KEPT) {
            if (peers.isEmpty()) {
                reviewPeers();
            }
            for (String name : keepersOf(copy.id().group())) {
                if (peers.get(name) instanceof PeerKeeper peer) {
                    peer.onArrival(copy.id());
                }
            }
        }
    }

    /** A slow depot keeps no more than its share of the turns. */
    private void startRepairs() {
        List<PeerKeeper> waiting = new ArrayList<>(peers.values());
        while (repairs < REPAIRS_AT_ONCE && !waiting.isEmpty()) {
            PeerKeeper peer = Collections.min(waiting, Comparator.comparingInt(PeerKeeper::repairs));
            if (peer.startRepair(this::onRepairEnd)) {
                repairs++;
            } else {
                waiting.remove(peer);
            }
        }
    }

    private void onRepairEnd() {
        repairs--;
        startRepairs();
    }

    private List<String> keepersOf(int group) {
        return keepersByGroup.computeIfAbsent(
                group,
                _ -> DepotRanking.of(group, depots).stream()
                        .limit(env.settings().copies())
                        .toList());
    }

    private Stream<String> otherKeepersOf(int group) {
        return keepersOf(group).stream().filter(name -> !name.equals(env.name()));
    }

    private long lackingAt(String depot, int group) {
        return peers.get(depot) instanceof PeerKeeper peer
                ? peer.lackingIn(group)
                : catalog.tally().summaryOf(group).count();
    }

    private boolean mayGiveUp(int group) {
        return !keepersOf(group).contains(env.name())
                && depots.contains(env.name())
                && keepersOf(group).stream().allMatch(name -> lackingAt(name, group) == 0);
    }

    /** Each keeper is asked about the file itself, since that also keeps it from reclaiming the file on an old poll. */
    private void giveUp(LocalCopy copy, Runnable done) {
        if (mayGiveUp(copy.id().group())) {
            handOver(copy, keepersOf(copy.id().group()), 0, done);
        } else {
            done.run();
        }
    }

    private void handOver(LocalCopy copy, List<String> keepers, int next, Runnable done) {
        int group = copy.id().group();
        if (next == keepers.size()) {
            if (copy.kind() == KEPT && keepers.equals(keepersOf(group))) {
                catalog.delete(copy);
            }
            done.run();
            return;
        }
        offers.handOver(keepers.get(next), copy.id(), outcome -> {
            if (outcome.isKept()) {
                handOver(copy, keepers, next + 1, done);
                return;
            }
            if (peers.get(keepers.get(next)) instanceof PeerKeeper peer) {
                peer.noteLacking(group);
            }
            done.run();
        });
    }
}
