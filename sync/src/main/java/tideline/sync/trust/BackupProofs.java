package tideline.sync.trust;

import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.outbox.Parcel;
import tideline.sync.custody.ParcelSeal;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;

/**
 * The signatures in a backup. A train that is seeded from it under another name carries all its writes, and cannot sign for
 * any. So the backup has the proofs that its maker would give a train over a link. From any thread.
 */
public final class BackupProofs {
    private final Environment env;

    public BackupProofs(Environment env) {
        this.env = env;
    }

    /**
     * A {@link SignedMapFile}. A train gives the maps that it carries, and a depot signs one.
     *
     * @param snapshot the map of the backup's snapshot, which is already open
     */
    public byte[] signedMaps(ClockMap snapshot) {
        if (env.signatures() instanceof Signatures signatures
                && signatures.self().role() == Role.DEPOT) {
            // The heads do not name the closed clocks that parcels still have writes of.
            ClockMap inParcels = SignedMapSender.heldAmong(env.outbox().lastTags(), env.causalContext(snapshot));
            return SignedMapFile.of(SignedMap.sign(snapshot.union(inParcels), signatures));
        }
        return SignedMapFile.readFrom(env.outbox().folder());
    }

    /** A train signs the contents of its unsettled writes, as it does for a neighbour. */
    public Parcel toBackUp(Parcel parcel) {
        return env.isDepot() ? parcel : ParcelSeal.sign(parcel, env);
    }

    /** The writer itself can sign again, and does better without the signature, since only unsigned parcels are joined. */
    public static Parcel toRestore(Parcel parcel, String replica, Lineage lineage) {
        ClockMap writes = parcel.lastTags();
        return writes.writtenBy(replica, lineage).equals(writes) ? parcel.withSignature(new byte[0]) : parcel;
    }
}
