package tideline.sync.fleet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.wire.ReportChanges;

/**
 * The retirements that a depot has been told of by callers that are not among its own peers. Such a caller may be a
 * stolen train, so what it retired is taken back once it is revoked.
 */
final class CallersRetirements {
    /** Of two sightings the later counts, and each link that passes one on makes it seem a little later. */
    private static final long MARGIN_MILLIS = 5_000;

    record Told(String certificate, List<String> names) {
        void writeTo(ByteWriter out) {
            out.string(certificate).list(names, (name, to) -> to.string(name));
        }

        static Told readFrom(ByteReader in) {
            return new Told(in.string(), in.list(ByteReader::string));
        }
    }

    private static final class Caller {
        final Set<String> names = new TreeSet<>();
        long lastMillis;
    }

    private final Environment env;
    private final SortedMap<String, Caller> byCertificate = new TreeMap<>();

    CallersRetirements(Environment env) {
        this.env = env;
    }

    /** Before they are believed. */
    void note(String certificate, Collection<String> names) {
        if (names.isEmpty() || certificate.isEmpty()) {
            return;
        }
        Caller caller = byCertificate.computeIfAbsent(certificate, _ -> new Caller());
        long added = names.stream().filter(name -> !caller.names.contains(name)).count();
        MalformedException.unless(
                caller.names.size() + added <= ReportChanges.MOST_SIGHTINGS, "it retires more than a fleet can have");
        caller.names.addAll(names);
        caller.lastMillis = env.nowMillis();
    }

    /** The names that were retired on the word of somebody who is now revoked. They are given until its last word is old. */
    List<String> takeRevoked() {
        List<String> names = new ArrayList<>();
        byCertificate.entrySet().removeIf(entry -> {
            // A retirement ends waits, so in doubt it is taken back.
            boolean isRevoked = env.host().revocations().isRevoked(entry.getKey())
                    || env.host().revocations().isOfRemovedAuthority(entry.getKey());
            if (isRevoked) {
                names.addAll(entry.getValue().names);
            }
            return isRevoked && env.nowMillis() - entry.getValue().lastMillis >= MARGIN_MILLIS;
        });
        return names;
    }

    List<Told> all() {
        return byCertificate.entrySet().stream()
                .map(entry -> new Told(entry.getKey(), List.copyOf(entry.getValue().names)))
                .toList();
    }
}
