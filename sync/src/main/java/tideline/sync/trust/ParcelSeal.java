package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Holder;
import tideline.sync.host.Signatures.Signature;

/**
 * The signatures with which a train can carry a parcel and cannot alter it. Its blocks are sealed like a stream's. A blind
 * parcel is signed whole instead, because its needs say what it replaces, and its blocks alone would replace nothing. Blocks.
 */
public final class ParcelSeal {
    private ParcelSeal() {}

    /**
     * Signs what this replica can speak for, in a parcel for a train.
     *
     * @param logged a depot has checked only those writes
     */
    public static Parcel sign(Parcel parcel, CausalContext logged, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures) || parcel.signature().length > 0) {
            return carry(parcel, env);
        }
        if (parcel.isBlind()) {
            return signWhole(parcel, logged, signatures, env);
        }
        List<Block> blocks = new ArrayList<>();
        ClockMap held = parcel.needs();
        for (Block block : parcel.blocks()) {
            held = held.advance(block.ranges());
            blocks.add(seal(LinkSealer.withBases(block, env), held, logged, env));
        }
        return parcel.withBlocks(blocks);
    }

    private static Parcel signWhole(Parcel blind, CausalContext logged, Signatures signatures, Environment env) {
        if (!(env.isDepot()
                ? logged.covers(blind.lastTags())
                : LinkSealer.hasOwnWrites(blind.blocks().getFirst(), env))) {
            return blind;
        }
        var out = new ByteWriter();
        signatures.sign(blind.signedBytes()).writeTo(out);
        return blind.withSignature(out.toBytes());
    }

    /** A parcel that is passed on with the signatures that it has. */
    public static Parcel carry(Parcel parcel, Environment env) {
        return parcel.withBlocks(parcel.blocks().stream()
                        .map(block -> LinkSealer.withBases(block, env))
                        .toList())
                .withSignature(parcel.signature());
    }

    /** The member whose good signature the whole parcel has, if any. */
    public static @Nullable Holder signerOf(Parcel parcel, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures) || parcel.signature().length == 0) {
            return null;
        }
        try {
            Signature signature = Signature.readFrom(new ByteReader(parcel.signature()));
            return signatures.verify(parcel.signedBytes(), signature) != null
                    ? signatures.holderOf(signature.certificate())
                    : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    private static Block seal(Block block, ClockMap held, CausalContext logged, Environment env) {
        if (env.isDepot()) {
            return logged.covers(block.ranges()) ? env.keyring().seal(block.unsealed(), () -> held) : block;
        }
        return LinkSealer.lacksOwnSeal(block, env) ? env.keyring().seal(block, () -> held) : block;
    }
}
