package tideline.sync.custody;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;

/**
 * A writer's signature on a parcel, with which a neighbour can carry the parcel and cannot alter its writes. If an operator
 * frees the parcel from some needs, the seal also keeps what was signed in their place. From any thread.
 *
 * <pre>signature  [whether the signed parcel lacked needs:1  its needs]</pre>
 */
public final class ParcelSeal {
    /** @param parcel as its writer signed it */
    private record Sealed(Parcel parcel, Signature signature) {}

    private ParcelSeal() {}

    /** Signs a parcel that has writes of this replica's, unless somebody has signed it under an authority of the fleet. */
    public static Parcel sign(Parcel parcel, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures)
                || (parcel.signature().length > 0 && !hasLapsed(parcel, env))
                || parcel.lastTags().writtenBy(env.name(), env.lineage()).isEmpty()) {
            return parcel;
        }
        return parcel.withSignature(
                encode(signatures.sign(parcel.signedBytes())).toBytes());
    }

    /** The member whose good signature the parcel has, if any. That speaks only for the member's own writes in it. */
    public static @Nullable String signerOf(Parcel parcel, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures)) {
            return null;
        }
        return open(parcel)
                .map(found -> signatures.verify(found.parcel.signedBytes(), found.signature))
                .map(Signatures.Signer::name)
                .orElse(null);
    }

    /** Gives a parcel other needs, and keeps the proof of its writes. */
    public static Parcel free(Parcel parcel, ClockMap needs) {
        Parcel freed = parcel.withLoweredNeeds(needs);
        return open(parcel)
                .map(found -> {
                    ByteWriter out = encode(found.signature).bool(found.parcel.lacksNeeds());
                    found.parcel.needs().writeTo(out);
                    return freed.withSignature(out.toBytes());
                })
                .orElse(freed);
    }

    /** Undoes {@link #free} for a signed parcel, and returns any other as it is. */
    public static Parcel asSigned(Parcel parcel) {
        return open(parcel).map(Sealed::parcel).orElse(parcel);
    }

    static Optional<byte[]> certificateOf(Parcel parcel) {
        return open(parcel).map(found -> found.signature.certificate());
    }

    static boolean hasLapsed(Parcel parcel, Environment env) {
        return certificateOf(parcel).filter(signer -> hasLapsed(signer, env)).isPresent();
    }

    static boolean hasLapsed(byte[] certificate, Environment env) {
        return env.signatures() instanceof Signatures signatures && !signatures.isFromAuthority(certificate);
    }

    private static Optional<Sealed> open(Parcel parcel) {
        if (parcel.signature().length == 0) {
            return Optional.empty();
        }
        try {
            var in = new ByteReader(parcel.signature());
            Signature signature = Signature.readFrom(in);
            if (in.remaining() == 0 || !parcel.lacksNeeds()) {
                return Optional.of(new Sealed(parcel, signature));
            }
            boolean lackedNeeds = in.bool();
            var signed = new Parcel(
                    ClockMap.readFrom(in),
                    parcel.blocks(),
                    parcel.hashBefore(),
                    parcel.hashAfter(),
                    parcel.isBlind(),
                    lackedNeeds,
                    encode(signature).toBytes());
            return Optional.of(new Sealed(signed, signature));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private static ByteWriter encode(Signature signature) {
        var out = new ByteWriter();
        signature.writeTo(out);
        return out;
    }
}
