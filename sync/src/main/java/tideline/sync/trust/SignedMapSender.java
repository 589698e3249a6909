package tideline.sync.trust;

import java.util.Optional;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.link.Session;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.TrustMessage.Signed;

/** Sends one peer the signed maps that it needs: a depot its own to a train, and a train those that it keeps. On the loop. */
final class SignedMapSender {
    /** An honest peer asks half as often. */
    private static final long LEAST_SIGNING_INTERVAL_MILLIS = 250;

    private final Environment env;
    private final Trust trust;
    private final Session session;
    private final Consumer<Message> send;
    private final SignedMapCoder coder;

    // On a depot, the last of its maps that was sent, if any.
    private long sentEdition;
    private ClockMap sentHeads = ClockMap.EMPTY;

    private long relayedNumber;
    private long nextSigningMillis = Long.MIN_VALUE;

    SignedMapSender(Environment env, Trust trust, Session session, Consumer<Message> send) {
        this.env = env;
        this.trust = trust;
        this.session = session;
        this.send = send;
        coder = new SignedMapCoder(session.firstMapSent());
    }

    /** The peer is about to be sent writes from before this position of the log, or a snapshot. */
    void beforeWrites(long logPosition, Signatures signatures) {
        if (session.link().isNeighbour()) {
            relay();
        } else if (signsForPeer(signatures)) {
            DepotsSignedMap.Edition latest = trust.depotsMap().through(logPosition, signatures);
            if (latest.number() == sentEdition) {
                return;
            }
            if (sentEdition == 0 || latest.lastWithAncestors() > sentEdition) {
                boolean isNext = sentEdition > 0 && latest.number() == sentEdition + 1;
                (isNext ? latest.ancestors() : signAncestorsOf(latest.heads().writes(), signatures))
                        .ifPresent(this::send);
            }
            sentEdition = latest.number();
            sentHeads = latest.heads().writes();
            send(latest.heads());
        }
    }

    /** A depot's heads name no clock that has closed, and are sent only with writes. A neighbour passes on what it was sent. */
    void beforeSettling(ClockMap writes, Signatures signatures) {
        if (session.link().isNeighbour()) {
            relay();
        } else if (signsForPeer(signatures)) {
            DepotsSignedMap.signIfAny(writes.notPlainlyIn(sentHeads), signatures)
                    .ifPresent(this::send);
        }
    }

    void onWanted(ClockMap wanted, Signatures signatures) {
        if (env.nowMillis() < nextSigningMillis) {
            return;
        }
        nextSigningMillis = env.nowMillis() + LEAST_SIGNING_INTERVAL_MILLIS;
        ClockMap writes = env.isDepot() ? heldAmong(wanted) : ownSettledAmong(wanted);
        if (!env.isDepot()) {
            relay();
        }
        if (!writes.isEmpty()) {
            send(SignedMap.sign(writes, signatures));
        }
    }

    /** Sends those of a train's signed maps that this link has yet to carry. */
    void relay() {
        for (SignedMaps.Kept kept : trust.carried().maps().after(relayedNumber)) {
            relayedNumber = kept.number();
            send(kept.signed());
        }
    }

    private boolean signsForPeer(Signatures signatures) {
        return !session.isDepot() && signatures.self().role() == Role.DEPOT;
    }

    /** Those that the log or the outbox, which may reach further back, can bring the peer. It asks for any others. */
    private Optional<SignedMap> signAncestorsOf(ClockMap heads, Signatures signatures) {
        CausalContext held = sentEdition == 0 ? session.heldByPeer() : env.causalContext(sentHeads);
        held.add(env.log().extent().oldest());
        ClockMap inParcels = heldAmong(env.outbox().lastTags().notPlainlyIn(heads));
        return DepotsSignedMap.signIfAny(
                CarriedSignatures.ancestorsBeyond(held, heads).union(inParcels), signatures);
    }

    private ClockMap heldAmong(ClockMap wanted) {
        return heldAmong(wanted, env.logged());
    }

    /** Unlike {@link ClockMap#meet}, this keeps a clock whose successor is there too. */
    static ClockMap heldAmong(ClockMap wanted, CausalContext held) {
        return ClockMap.of(wanted.heads().stream()
                .map(tag -> new Tag(tag.clock(), Math.min(tag.tick(), held.tickOf(tag.clock()))))
                .filter(tag -> tag.tick() > 0)
                .toList());
    }

    /** Its unsettled writes go as signed parcels, so that whoever carries them on cannot alter them. */
    private ClockMap ownSettledAmong(ClockMap wanted) {
        return ClockMap.of(heldAmong(wanted.where(tag -> Clock.isBound(tag.clock(), env.name()))).heads().stream()
                .map(tag -> new Tag(tag.clock(), Math.min(tag.tick(), trust.settledTickOf(tag.clock()))))
                .filter(tag -> tag.tick() > 0)
                .limit(SignedMap.MOST_OWN_CLOCKS)
                .toList());
    }

    private void send(SignedMap signed) {
        send.accept(new Signed(coder.write(signed, trust.changes())));
    }
}
