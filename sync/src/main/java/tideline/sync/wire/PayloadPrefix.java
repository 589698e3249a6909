package tideline.sync.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.Message.Writes;

/**
 * The first bytes of a message's payload, its blocks, its chunk or its parcels, which had arrived when a link was cut.
 *
 * <p>A payload can take longer to cross than a radio link stays up. The next link's stream starts with the same blocks
 * or the same chunk, so the receiver says what it has, and the sender leaves that out. The prefix is known by its hash
 * and not by its place in a stream. So neither the streams nor the sender need remember anything, and if the sender's
 * bytes have changed meanwhile, they simply do not match and go whole.
 *
 * <p>Small blocks are joined for the wire, and one more of them changes every byte of the join. So the receiver also
 * says where in the sender's log the message ended, and the sender ends it there again.
 *
 * <p>An offer's payload begins inside its first parcel, whose blocks come before all that depends on the link. Each link's
 * first offer of parcels is packed in the same way, so an offer that is cut twice is resumed even beyond those blocks.
 */
public final class PayloadPrefix {
    /** Anything shorter would save less than naming it costs. */
    private static final int MIN_BYTES = 160;

    private final byte[] bytes;
    private final PrefixHeld name;

    private PayloadPrefix(byte[] bytes, long through) {
        this.bytes = bytes;
        name = new PrefixHeld(bytes.length, lastLong(bytes), sha256(List.of(bytes)), through);
    }

    /** The blocks of a whole message as a prefix, if they are worth keeping. */
    public static Optional<PayloadPrefix> of(Writes writes) {
        return of(writes.blocks(), writes.through());
    }

    private static Optional<PayloadPrefix> of(List<byte[]> parts, long through) {
        int sizeBytes = sizeOf(parts);
        return sizeBytes < MIN_BYTES || sizeBytes > Message.MAX_FRAME_BYTES
                ? Optional.empty()
                : Optional.of(new PayloadPrefix(join(parts), through));
    }

    /**
     * What a frame that was cut short holds of its payload.
     *
     * @param earlier finds what an earlier cut left, if this frame was continuing that
     */
    public static Optional<PayloadPrefix> in(
            byte[] partialFrame, Function<PrefixHeld, Optional<PayloadPrefix>> earlier) {
        ByteReader in = new ByteReader(partialFrame);
        try {
            int kind = in.oneByte();
            if (kind == 'k') {
                Continuation begun = Continuation.readFrom(in);
                ByteReader header = new ByteReader(begun.header());
                long through = skipToPayload(header.oneByte(), header);
                return earlier.apply(begun.prefix())
                        .flatMap(start -> of(List.of(start.bytes, join(begun.rest())), through));
            }
            long through = skipToPayload(kind, in);
            return of(List.of(in.raw(in.remaining())), through);
        } catch (MalformedException _) {
            // It has no payload, or the cut came before that.
            return Optional.empty();
        }
    }

    /**
     * The frame without the prefix that the peer holds, or null if its payload does not start with that.
     *
     * @param frame as {@link Codec} gives it, with the whole header in its first part
     */
    public static @Nullable Continuation continuation(byte[][] frame, PrefixHeld held) {
        List<byte[]> parts = List.of(frame);
        int start = headerBytesOf(frame[0]);
        int end = start + held.sizeBytes();
        // Every large message is tried, so nearly all must be ruled out without being hashed.
        if (held.sizeBytes() < MIN_BYTES
                || sizeOf(parts) < end
                || lastLong(join(slice(parts, end - Long.BYTES, end))) != held.lastBytes()
                || !sha256(slice(parts, start, end)).equals(held.sha256())) {
            return null;
        }
        return new Continuation(held, Arrays.copyOf(frame[0], start), slice(parts, end, sizeOf(parts)));
    }

    public PrefixHeld name() {
        return name;
    }

    /** The frame that the continuation stands for. */
    public byte[] complete(Continuation continuation) {
        List<byte[]> parts = new ArrayList<>(List.of(continuation.header(), bytes));
        parts.addAll(continuation.rest());
        MalformedException.unless(sizeOf(parts) <= Message.MAX_FRAME_BYTES, "a frame is too long");
        return join(parts);
    }

    private static int headerBytesOf(byte[] firstPart) {
        var in = new ByteReader(firstPart);
        return in.oneByte() == '#' && ParcelMessage.Offer.skipToParcels(in) ? in.position() : firstPart.length;
    }

    /** Reads a header as {@link Codec} writes it. Returns the log position that it names, or 0 if it names none. */
    private static long skipToPayload(int kind, ByteReader in) {
        if (kind == '#' && ParcelMessage.Offer.skipToParcels(in)) {
            return 0;
        }
        MalformedException.unless(kind == 'W' || kind == 'S', "a message without a payload");
        // The stream, and then a position or a total.
        in.varLong();
        long through = in.varLong();
        if (kind == 'S') {
            return 0;
        }
        in.bool();
        in.list(ByteReader::varLong);
        return through;
    }

    /** The bytes from {@code from} and before {@code to}. Parts that are wholly inside are shared. */
    private static List<byte[]> slice(List<byte[]> parts, int from, int to) {
        List<byte[]> slices = new ArrayList<>();
        int offset = 0;
        for (byte[] part : parts) {
            int start = Math.clamp(from - offset, 0, part.length);
            int end = Math.clamp(to - offset, 0, part.length);
            if (start < end) {
                slices.add(end - start == part.length ? part : Arrays.copyOfRange(part, start, end));
            }
            offset += part.length;
        }
        return slices;
    }

    private static byte[] join(List<byte[]> parts) {
        ByteBuffer joined = ByteBuffer.allocate(sizeOf(parts));
        parts.forEach(joined::put);
        return joined.array();
    }

    private static int sizeOf(List<byte[]> parts) {
        return parts.stream().mapToInt(part -> part.length).sum();
    }

    private static long lastLong(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
    }

    private static String sha256(List<byte[]> parts) {
        MessageDigest digest = Checksums.sha256();
        parts.forEach(digest::update);
        return HexFormat.of().formatHex(digest.digest());
    }
}
