package tideline.server.net;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * The callers that have yet to show who they are. At the bound, the address that has most of them loses one, so that a
 * flood costs only its sender. Trains share addresses, with each other and perhaps with the flood, so an address has no
 * bound of its own, and loses those that have said nothing before those that are in a handshake. Thread-safe.
 */
final class Strangers<T> {
    /** Whoever has one IPv6 address has all of its network's. */
    private static final int NETWORK_BYTES = 8;

    private final class Source {
        final String network;
        final long number = sourcesMet++;
        final SequencedSet<T> silent = new LinkedHashSet<>();
        final SequencedSet<T> speaking = new LinkedHashSet<>();

        Source(String network) {
            this.network = network;
        }

        int size() {
            return silent.size() + speaking.size();
        }
    }

    private final int max;
    private final Map<String, Source> byNetwork = new HashMap<>();
    private final Map<T, Source> byCaller = new HashMap<>();

    /** The one to lose a caller comes first. A source is taken out while it changes. */
    private final TreeSet<Source> ranking = new TreeSet<>(Comparator.<Source>comparingInt(source -> -source.size())
            .thenComparingInt(source -> source.speaking.size())
            .thenComparingLong(source -> source.number));

    private long sourcesMet;

    Strangers(int max) {
        this.max = max;
    }

    /** Returns the caller that must go to make room, if any. */
    synchronized Optional<T> add(T caller, InetAddress from) {
        Optional<T> evicted = Optional.empty();
        if (byCaller.size() >= max) {
            Source most = ranking.first();
            evicted = Optional.of((most.silent.isEmpty() ? most.speaking : most.silent).getFirst());
            remove(evicted.get());
        }
        byte[] address = from.getAddress();
        String network = HexFormat.of().formatHex(address, 0, Math.min(address.length, NETWORK_BYTES));
        Source source = byNetwork.computeIfAbsent(network, Source::new);
        byCaller.put(caller, source);
        change(source, () -> source.silent.add(caller));
        return evicted;
    }

    synchronized void heardFrom(T caller) {
        if (byCaller.get(caller) instanceof Source source && source.silent.contains(caller)) {
            change(source, () -> {
                source.silent.remove(caller);
                source.speaking.add(caller);
            });
        }
    }

    synchronized void remove(T caller) {
        if (byCaller.remove(caller) instanceof Source source) {
            change(source, () -> {
                source.silent.remove(caller);
                source.speaking.remove(caller);
            });
        }
    }

    private void change(Source source, Runnable change) {
        ranking.remove(source);
        change.run();
        if (source.size() == 0) {
            byNetwork.remove(source.network);
        } else {
            ranking.add(source);
        }
    }
}
