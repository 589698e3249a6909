package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.PayloadPrefix;
import tideline.sync.wire.Peer;

/**
 * One link's part in resuming, in either direction, the payloads that the last link was cut in. It sits beneath the
 * streams, which send and receive whole messages as ever. See {@link PayloadPrefix}.
 */
final class PayloadResumption {
    private final Environment env;
    private final PayloadPrefixes prefixes;
    private final Peer peer;
    private final Codec codec;
    private final List<PrefixHeld> heldByPeer = new ArrayList<>();

    /** The last blocks to arrive, until the next confirmation. A stream that ends drops what it has not yet logged. */
    private @Nullable Writes unconfirmed;

    private List<PrefixHeld> offered = List.of();
    private long verdictEnd = Long.MAX_VALUE;
    private boolean hasCaughtUp;

    PayloadResumption(Environment env, PayloadPrefixes prefixes, Peer peer, Codec codec) {
        this.env = env;
        this.prefixes = prefixes;
        this.peer = peer;
        this.codec = codec;
    }

    /** Must come before the first request, so that the peer knows what is here before it sends anything. */
    void onLinkUp() {
        offered = prefixes.from(peer.name()).stream().map(PayloadPrefix::name).toList();
        offered.forEach(peer::send);
    }

    void onLinkDown(byte[] partialFrame) {
        Optional<PayloadPrefix> partial = PayloadPrefix.in(partialFrame, name -> prefixes.take(peer.name(), name));
        if (hasCaughtUp) {
            // The peer had no use for these, and every later handshake would name them again.
            offered.forEach(name -> prefixes.take(peer.name(), name));
        }
        Optional.ofNullable(unconfirmed).flatMap(PayloadPrefix::of).ifPresent(this::keep);
        partial.ifPresent(this::keep);
    }

    void forgetLast() {
        unconfirmed = null;
    }

    void on(PrefixHeld held) {
        MalformedException.unless(heldByPeer.size() < PayloadPrefixes.MOST_FOR_A_PEER, "too many prefixes");
        heldByPeer.add(held);
    }

    OptionalLong cutMessageEndAfter(long position) {
        return heldByPeer.stream()
                .mapToLong(PrefixHeld::through)
                .filter(through -> through > position)
                .min();
    }

    /** The frame for a message, less what the peer already has of it. */
    byte[][] encode(Message message) {
        unconfirmed = message instanceof Ack ? null : unconfirmed;
        byte[][] frame = codec.encode(message);
        for (PrefixHeld held : heldByPeer) {
            if (PayloadPrefix.continuation(frame, held) instanceof Continuation shorter) {
                heldByPeer.remove(held);
                return codec.encode(shorter);
            }
        }
        return frame;
    }

    Message decode(byte[] frame) {
        Message message = codec.decode(frame);
        if (message instanceof Writes writes && !writes.blocks().isEmpty()) {
            unconfirmed = writes;
        }
        verdictEnd = message instanceof VerdictReply reply ? reply.logEnd() : verdictEnd;
        hasCaughtUp |= message instanceof Writes writes && writes.through() >= verdictEnd;
        return message;
    }

    /** The message that was meant. Empty, and the link has ended, if its prefix has been discarded meanwhile. */
    Optional<Message> complete(Continuation continuation) {
        Optional<PayloadPrefix> prefix = prefixes.take(peer.name(), continuation.prefix());
        if (prefix.isEmpty()) {
            peer.drop("the start of a resumed message is no longer here");
            return Optional.empty();
        }
        env.report(new ReplicaEvent.PayloadResumed(
                peer.name(), continuation.prefix().sizeBytes()));
        return Optional.of(decode(prefix.get().complete(continuation)));
    }

    private void keep(PayloadPrefix prefix) {
        prefixes.keep(peer.name(), prefix, env.nowMillis());
    }
}
