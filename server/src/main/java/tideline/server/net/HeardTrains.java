package tideline.server.net;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The announcements that have been heard on one network. They are kept by sender, so that a stranger who makes up
 * thousands crowds out only its own, and cannot withdraw a train's. Thread-safe.
 */
final class HeardTrains {
    private static final int MOST_REMEMBERED = 256;

    private record Announcement(String address, long expiryMillis) {}

    private final Map<InetAddress, Map<String, Announcement>> bySender = new LinkedHashMap<>();

    synchronized void add(InetAddress sender, String instance, String address, long expiryMillis) {
        Map<String, Announcement> its = bySender.computeIfAbsent(sender, _ -> new LinkedHashMap<>());
        its.put(instance, new Announcement(address, expiryMillis));
        if (bySender.values().stream().mapToInt(Map::size).sum() > MOST_REMEMBERED) {
            var most = Collections.max(bySender.values(), Comparator.comparingInt(Map::size));
            if (most.size() > its.size()) {
                most.remove(most.keySet().iterator().next());
            } else {
                its.remove(instance);
            }
            bySender.values().removeIf(Map::isEmpty);
        }
    }

    /** Each sender's first, then each one's second, and so on. Those who were heard first come first. */
    synchronized List<String> addresses(long nowMillis) {
        record Ranked(int rank, String address) {}
        List<Ranked> all = new ArrayList<>();
        for (Map<String, Announcement> its : bySender.values()) {
            its.values().removeIf(announcement -> announcement.expiryMillis() <= nowMillis);
            int rank = 0;
            for (Announcement announcement : its.values()) {
                all.add(new Ranked(rank++, announcement.address()));
            }
        }
        bySender.values().removeIf(Map::isEmpty);
        return all.stream()
                .sorted(Comparator.comparingInt(Ranked::rank))
                .map(Ranked::address)
                .toList();
    }
}
