package tideline.sync.host;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.ClockMap;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Root;
import tideline.record.block.BaseMap;
import tideline.record.block.Block;
import tideline.record.block.Needs;
import tideline.record.block.Seal;
import tideline.sync.host.Signatures.Holder;
import tideline.sync.host.Signatures.Signature;

/**
 * Makes and verifies the {@linkplain Seal seals} of blocks. A seal names its certificate in eight bytes, since a certificate
 * is larger than many a block. So each crosses a link once, and is kept in the outbox. Thread-safe.
 */
public final class Keyring {
    private static final String PREFIX = "certificate/";

    /** No other statement that members sign begins with this byte. */
    private static final int BLOCK_STATEMENT = 0xfe;

    /** More than the large blocks of six hours at the full rate. */
    private static final int MOST_REMEMBERED = 1 << 15;

    /** Were two blocks to share one, the second would only get a seal that fails. */
    private record Likeness(Signatures.Signer signer, int header, int checksum, int bytes, int needs) {}

    private final Supplier<@Nullable Signatures> signatures;
    private final Root root;
    private final BaseMaps baseMaps;

    /** So that a block is hashed and signed once, however many trains it goes to. The least recently used is first. */
    private final SequencedMap<Likeness, Seal> made = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Long, byte[]> ownCertificates = new HashMap<>();

    public Keyring(Supplier<@Nullable Signatures> signatures, Outbox outbox) {
        this.signatures = signatures;
        root = outbox.root();
        baseMaps = new BaseMaps(outbox.folder());
    }

    public BaseMaps baseMaps() {
        return baseMaps;
    }

    /**
     * Adds this replica's seal, which has its base map at hand. Without TLS the block stays as it is.
     *
     * @param before gives a map that has all the causes of the block, and may have the block too
     */
    public Block seal(Block block, Supplier<ClockMap> before) {
        if (!(signatures.get() instanceof Signatures own)) {
            return block;
        }
        ClockMap held = before.get();
        var likeness =
                new Likeness(own.self(), block.hashCode(), block.checksum(), block.unsealedBytes(), held.hashCode());
        if (recall(likeness) instanceof Seal known && withBase(known, held) instanceof Seal whole) {
            return block.withSeal(whole);
        }
        Needs needs = baseMaps.describe(held, block.ranges());
        Signature signature = own.sign(statementOf(block, needs));
        Seal seal = sealOf(signature, needs, own);
        remember(likeness, seal.withBase(null), signature.certificate());
        return block.withSeal(seal);
    }

    /** Null unless the seal is good, and its certificate is known. */
    public @Nullable Holder signerOf(Seal seal, Block bearer) {
        return signatures.get() instanceof Signatures own
                        && certificateOf(seal.key()) instanceof byte[] certificate
                        && own.verify(
                                        statementOf(seal.signedFor(bearer), seal.needs()),
                                        new Signature(certificate, seal.signature()))
                                != null
                ? own.holderOf(certificate)
                : null;
    }

    public synchronized byte @Nullable [] certificateOf(long key) {
        return ownCertificates.get(key) instanceof byte[] own ? own : root.get(nameOf(key));
    }

    /** It reaches the disk no later than the next commit. False if it is not from this fleet's authority. */
    public boolean learn(byte[] certificate) {
        if (!(signatures.get() instanceof Signatures own && own.holderOf(certificate) instanceof Holder holder)) {
            return false;
        }
        String name = nameOf(keyOf(holder));
        if (root.get(name) == null) {
            root.stage(name, certificate);
        }
        return true;
    }

    public static byte[] statementOf(Block block, Needs needs) {
        var out = new ByteWriter().oneByte(BLOCK_STATEMENT).raw(block.digest());
        needs.writeTo(out);
        return out.toBytes();
    }

    /** A certificate that its own holder's authorities do not accept gets a key that stands for none. */
    public static Seal sealOf(Signature signature, Needs needs, Signatures signer) {
        long key = signer.holderOf(signature.certificate()) instanceof Holder holder ? keyOf(holder) : 0;
        return new Seal(key, signature.value(), needs, null);
    }

    /** Not a hash of the certificate's bytes, which a thief could encode in ever new ways to fill the outbox. */
    private static long keyOf(Holder holder) {
        var named = new ByteWriter()
                .string(holder.certificate())
                .string(holder.signer().name())
                .bool(holder.isDepot());
        return new ByteReader(Checksums.sha256().digest(named.toBytes())).fixedLong();
    }

    private static String nameOf(long key) {
        return PREFIX + Long.toHexString(key);
    }

    /** Null if its base was some earlier map, which has been forgotten. */
    private @Nullable Seal withBase(Seal seal, ClockMap held) {
        if (!(seal.needs().baseId() instanceof UUID id)) {
            return seal;
        }
        if (baseMaps.recall(id) instanceof ClockMap base) {
            return seal.withBase(base);
        }
        return BaseMap.of(held).id().equals(id) ? seal.withBase(held) : null;
    }

    private synchronized @Nullable Seal recall(Likeness likeness) {
        return made.get(likeness);
    }

    private synchronized void remember(Likeness likeness, Seal seal, byte[] certificate) {
        ownCertificates.put(seal.key(), certificate);
        made.put(likeness, seal);
        if (made.size() > MOST_REMEMBERED) {
            made.pollFirstEntry();
        }
    }
}
