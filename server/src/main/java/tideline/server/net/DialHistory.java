package tideline.server.net;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What earlier dials of a peer mean for the next: which of its addresses goes first, and how long to wait. Thread-safe. */
final class DialHistory {
    /** TCP doubles its wait after each lost SYN. Giving up and dialling again finds a restored link sooner. */
    static final Duration QUICK = Duration.ofMillis(2_500);

    /** For a link whose round trip is longer than that. A link that has been silent for this long is dropped anyway. */
    static final Duration PATIENT = Duration.ofSeconds(10);

    private final Set<String> dialledPatiently = ConcurrentHashMap.newKeySet();

    /** Only for names with several addresses, which come from the command line. */
    private final Map<String, InetSocketAddress> firstChoices = new ConcurrentHashMap<>();

    /**
     * A peer that has not answered is dialled about once a second. Only one of those dials at a time is patient, or a
     * depot that is slow to accept would meet a dozen handshakes from each train.
     *
     * @param dial is given its timeout, and completes once it has connected or given up
     */
    CompletableFuture<Void> withTimeout(String peer, Function<Duration, CompletableFuture<Void>> dial) {
        if (!dialledPatiently.add(peer)) {
            return dial.apply(QUICK);
        }
        return dial.apply(PATIENT).whenComplete((_, _) -> dialledPatiently.remove(peer));
    }

    List<InetSocketAddress> inOrder(String peer, List<InetSocketAddress> addresses) {
        List<InetSocketAddress> ordered = new ArrayList<>(addresses);
        Collections.rotate(ordered, -Math.max(0, ordered.indexOf(firstChoices.get(peer))));
        return ordered;
    }

    /** A hung replica or another program may accept too, so the next dial starts further on, unless this one speaks. */
    void onAccepted(String peer, List<InetSocketAddress> addresses, InetSocketAddress winner) {
        if (addresses.size() > 1) {
            firstChoices.put(peer, addresses.get((addresses.indexOf(winner) + 1) % addresses.size()));
        }
    }

    void onFirstFrame(String peer, InetSocketAddress winner) {
        firstChoices.replace(peer, winner);
    }
}
