package tideline.sync.fork;

import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Peer;

/**
 * A thief can fork its own clock in a way that no fingerprint shows, by ending both sets with the same write. So after each
 * revocation, depots that stream with each other compare their records once. So does a train that took a former member's writes
 * first-hand. On the loop.
 */
final class RevokedWriters {
    private static final String KEY = "compared";
    private static final int REVOCATIONS = 1;
    private static final int PEERS = 2;
    private static final long REVIEW_MILLIS = 5_000;

    private final Environment env;
    private final Roster roster;
    private final FingerprintTable table;
    /** The depots with which a comparison has been called for, since the revocations had this digest. */
    private final SortedSet<String> compared = new TreeSet<>();

    private long revocations;
    private boolean hasTheirWrites;
    private long reviewMillis = Long.MIN_VALUE;

    RevokedWriters(Environment env, Roster roster, FingerprintTable table) {
        this.env = env;
        this.roster = roster;
        this.table = table;
        if (env.outbox().root().get(KEY) instanceof byte[] bytes) {
            var saved = new FieldReader(new ByteReader(bytes));
            revocations = saved.value(REVOCATIONS, ByteReader::fixedLong);
            compared.addAll(saved.values(PEERS, Integer.MAX_VALUE, ByteReader::string));
        }
    }

    /** The writers that have fingerprints here, and are revoked, retired or unknown to the roster. */
    Set<String> names() {
        return table.writers().stream()
                .filter(name -> roster.disksOf(name).isEmpty())
                .collect(Collectors.toCollection(HashSet::new));
    }

    boolean newlyCallForComparing(Peer depot) {
        long digest = env.host().revocations().digest();
        if (digest == 0 || (digest == revocations && (!env.isDepot() || compared.contains(depot.name())))) {
            return false;
        }
        if (env.nowMillis() >= reviewMillis) {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            hasTheirWrites = !names().isEmpty();
        }
        if (!hasTheirWrites) {
            return false;
        }
        if (digest != revocations) {
            compared.clear();
        }
        revocations = digest;
        compared.add(depot.name());
        var out = new ByteWriter();
        new FieldWriter(out)
                .value(REVOCATIONS, to -> to.fixedLong(digest))
                .values(PEERS, compared, (name, to) -> to.string(name));
        env.outbox().root().stage(KEY, out.toBytes());
        return true;
    }
}
