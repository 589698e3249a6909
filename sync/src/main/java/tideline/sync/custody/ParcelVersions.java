package tideline.sync.custody;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.sync.host.Environment;

/**
 * A replica usually needs only one parcel of a write. This class knows the two cases in which a second is better than the
 * first: an operator has <em>freed</em> the write from needs that are lost, or its writer has signed it again after the
 * fleet's authority was replaced. Thread-safe.
 */
public final class ParcelVersions {
    /** Far more than a train has neighbours. The parcels of any further signers are never asked for again. */
    private static final int MOST_SIGNERS = 256;

    private record Signed(byte[] certificate, TickSet writes) {}

    private final Environment env;
    private final TickSet freed = new TickSet();
    private final Map<ByteBuffer, Signed> bySignersCertificate = new LinkedHashMap<>();

    ParcelVersions(Environment env) {
        this.env = env;
    }

    /** Those of some writes that have a freed parcel here. */
    public synchronized TickSet freedAmong(TickSet writes) {
        return freed.within(writes);
    }

    /** Those of some writes whose parcels here are signed, but under no authority that the fleet still has. */
    public synchronized TickSet lapsedAmong(TickSet writes) {
        TickSet lapsed = signed(false).within(writes);
        return lapsed.isEmpty() ? lapsed : lapsed.minus(signed(true));
    }

    /** Whether a peer's parcel frees writes that are still waiting for all their needs here. On the loop. */
    public synchronized boolean frees(Parcel parcel) {
        return parcel.lacksNeeds()
                && !parcel.writes().minus(freed).minus(env.logged()).isEmpty();
    }

    /** Whether the outbox has better parcels of all the writes in this one. */
    public synchronized boolean isSuperseded(Parcel parcel) {
        boolean isFreed = !parcel.lacksNeeds() && covers(freed, parcel);
        return ParcelSeal.hasLapsed(parcel, env) ? covers(signed(true), parcel) : isFreed;
    }

    synchronized void add(Parcel parcel) {
        if (parcel.lacksNeeds()) {
            freed.add(parcel.writes());
        }
        ParcelSeal.certificateOf(parcel)
                .map(certificate -> bySignersCertificate.computeIfAbsent(
                        ByteBuffer.wrap(certificate),
                        _ -> bySignersCertificate.size() < MOST_SIGNERS
                                ? new Signed(certificate, new TickSet())
                                : null))
                .ifPresent(signed -> signed.writes.add(parcel.writes()));
    }

    synchronized void settle(CausalContext known) {
        freed.remove(known);
        bySignersCertificate.values().forEach(signed -> signed.writes.remove(known));
        bySignersCertificate.values().removeIf(signed -> signed.writes.isEmpty());
    }

    private TickSet signed(boolean isUnderPresentAuthority) {
        var all = new TickSet();
        bySignersCertificate.values().stream()
                .filter(signed -> ParcelSeal.hasLapsed(signed.certificate, env) != isUnderPresentAuthority)
                .forEach(signed -> all.add(signed.writes));
        return all;
    }

    private static boolean covers(TickSet writes, Parcel parcel) {
        return parcel.blocks().stream().allMatch(block -> writes.covers(block.ranges()));
    }
}
