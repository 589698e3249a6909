package tideline.simulator.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import tideline.simulator.time.Timeline;
import tideline.sync.wire.Message;

/** Who can reach whom, and how fast. Each direction of each pair of machines is blocked or open on its own. */
public final class VirtualNetwork {
    /** Hears each message as it reaches its receiver. */
    public interface Eavesdropper {
        void hear(Machine from, Machine to, Message message);
    }

    /** Gives the frame that a receiver reads in place of the one that was sent. */
    public interface Rewriter {
        byte[] rewrite(Machine from, Message message, byte[] frame);
    }

    private record Flap(Machine one, Machine another, Duration up, Duration down) {}

    private final List<Flap> flaps = new ArrayList<>();
    private final List<Eavesdropper> eavesdroppers = new ArrayList<>();
    private final List<SharedLink> sharedLinks = new ArrayList<>();
    private final CutFrames cutFrames = new CutFrames();
    private final Timeline timeline;
    private final RandomGenerator random;
    private final Map<Long, NetworkRoute> routes = new HashMap<>();
    private final Map<Long, Integer> blocks = new HashMap<>();
    private final Map<Integer, Integer> isolations = new HashMap<>();
    private final TreeMap<Long, List<Runnable>> waiting = new TreeMap<>();
    private NetworkRoute usual = NetworkRoute.FAST;
    private Rewriter rewriter = (_, _, frame) -> frame;
    private int machines;

    VirtualNetwork(Timeline timeline, RandomGenerator random) {
        this.timeline = timeline;
        this.random = random;
    }

    Timeline timeline() {
        return timeline;
    }

    RandomGenerator random() {
        return random;
    }

    CutFrames cutFrames() {
        return cutFrames;
    }

    /** Tells machines apart, as their names cannot: a clone shares its original's. */
    int nextNumber() {
        return machines++;
    }

    public void eavesdrop(Eavesdropper eavesdropper) {
        eavesdroppers.add(eavesdropper);
    }

    /** The audits and eavesdroppers still see what was sent. */
    public void rewrite(Rewriter fromNowOn) {
        rewriter = fromNowOn;
    }

    Rewriter rewriter() {
        return rewriter;
    }

    void delivered(Machine from, Machine to, Message message) {
        eavesdroppers.forEach(eavesdropper -> eavesdropper.hear(from, to, message));
    }

    NetworkRoute route(Machine from, Machine to) {
        return routes.isEmpty() ? usual : routes.getOrDefault(path(from, to), usual);
    }

    public void setUsualRoute(NetworkRoute route) {
        usual = route;
    }

    /** Both ways, until {@link #heal}. */
    public void setRoute(Machine one, Machine another, NetworkRoute route) {
        routes.put(path(one, another), route);
        routes.put(path(another, one), route);
    }

    public void resetRoute(Machine one, Machine another) {
        routes.remove(path(one, another));
        routes.remove(path(another, one));
    }

    /** Puts these machines behind one link, until {@link #heal}. */
    public SharedLink share(List<Machine> behind, int bytesPerMilli, int longestQueueMillis) {
        sharedLinks.add(new SharedLink(behind, bytesPerMilli, longestQueueMillis));
        return sharedLinks.getLast();
    }

    public void unshare(SharedLink link) {
        sharedLinks.remove(link);
    }

    List<SharedLink.Way> sharedWays(Machine from, Machine to) {
        return sharedLinks.isEmpty()
                ? List.of()
                : sharedLinks.stream()
                        .map(link -> link.wayBetween(from, to))
                        .filter(Objects::nonNull)
                        .toList();
    }

    /** Silently holds up all that one machine sends to another. Returns what undoes it. */
    public Runnable block(Machine from, Machine to) {
        return count(blocks, path(from, to));
    }

    /** Silently holds up all that two machines send to each other. Returns what undoes it. */
    public Runnable separate(Machine one, Machine another) {
        Runnable there = block(one, another);
        Runnable back = block(another, one);
        return () -> {
            there.run();
            back.run();
        };
    }

    /** A tunnel. Returns what undoes it. */
    public Runnable isolate(Machine machine) {
        return count(isolations, machine.number());
    }

    /** From now on the two can talk only in spells, and each spell ends in a reset. Returns what undoes it. */
    public Runnable flap(Machine one, Machine another, Duration up, Duration down) {
        Flap flap = new Flap(one, another, up, down);
        flaps.add(flap);
        comeUp(flap);
        return () -> flaps.remove(flap);
    }

    public void heal() {
        flaps.clear();
        routes.clear();
        sharedLinks.clear();
        blocks.clear();
        isolations.clear();
        release();
    }

    boolean isBlocked(Machine from, Machine to) {
        return isBlocked(path(from, to));
    }

    void whenUnblocked(Machine from, Machine to, Runnable retry) {
        waiting.computeIfAbsent(path(from, to), _ -> new ArrayList<>()).add(retry);
    }

    private void comeUp(Flap flap) {
        timeline.after(flap.up().toMillis(), () -> {
            if (flaps.contains(flap)) {
                goDown(flap);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality")
    private void goDown(Flap flap) {
        List.copyOf(flap.one().sockets()).stream()
                .filter(socket -> socket.remote() == flap.another())
                .forEach(Socket::reset);
        Runnable rejoin = separate(flap.one(), flap.another());
        timeline.after(flap.down().toMillis(), () -> {
            rejoin.run();
            comeUp(flap);
        });
    }

    private boolean isBlocked(long path) {
        return (!blocks.isEmpty() && blocks.containsKey(path))
                || isolations.containsKey((int) (path >> 32))
                || isolations.containsKey((int) path);
    }

    /** Faults overlap, so a path opens only when the last of them is undone. */
    private <K> Runnable count(Map<K, Integer> faults, K key) {
        faults.merge(key, 1, Integer::sum);
        return () -> {
            faults.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
            release();
        };
    }

    private void release() {
        waiting.entrySet().removeIf(held -> {
            boolean open = !isBlocked(held.getKey());
            if (open) {
                held.getValue().forEach(retry -> timeline.after(random.nextInt(300), retry));
            }
            return open;
        });
    }

    private static long path(Machine from, Machine to) {
        return (long) from.number() << 32 | to.number();
    }
}
