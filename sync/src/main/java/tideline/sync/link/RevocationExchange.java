package tideline.sync.link;

import java.util.List;
import java.util.function.Supplier;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Revocations;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.Revoked;
import tideline.sync.wire.Peer;

/**
 * Brings the two ends of a link to the same revoked certificates. Each names what it knows by a digest, and sends the
 * lists themselves only to a peer whose digest differs. So a new list floods the fleet once, and a redial costs a few
 * bytes. Every link takes part, whether or not it carries writes.
 *
 * <p>A depot also sends each link the lists of authorities that have been removed, once. A peer with a new disk must have those
 * before such an authority is put back, since a thief may be dialling already.
 */
public final class RevocationExchange implements LinkFeature {
    /** A peer may have ignored a list whose authority it had not yet been given. */
    private static final long REMINDER_MILLIS = 60_000;

    private final Environment env;
    private final Revocations revocations;
    private final Peer peer;
    private long announcedDigest;
    private long peerDigest;
    private long sentListsDigest;
    private long nextReminderMillis = Long.MIN_VALUE;

    /** The peer's latest, while they wait for an earlier merge. They include all that it sent before. */
    private List<byte[]> unmerged = List.of();

    private boolean merging;
    private boolean hasHeard;
    private List<byte[]> sentDormant = List.of();

    public RevocationExchange(Environment env, Peer peer) {
        this.env = env;
        this.revocations = env.host().revocations();
        this.peer = peer;
        announcedDigest = revocations.digest();
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(Revoked.class, this::on);
    }

    /** Its messages are not held back for room. */
    @Override
    public void onWritable() {}

    /** Sends the digest on a new link and now and then, and the lists when they have changed. */
    @Override
    public void pump() {
        long digest = revocations.digest();
        boolean changed = digest != announcedDigest;
        if (changed || env.nowMillis() >= nextReminderMillis) {
            announce(digest, changed && digest != peerDigest ? revocations.lists() : List.of());
        }
        sendDormant(digest);
    }

    /** Only beside an equal digest, since release 0.5.0 would otherwise take them for forgeries, and ignore this peer for a while. */
    @SuppressWarnings("ReferenceEquality") // the list is replaced when it changes, and this must be cheap
    private void sendDormant(long digest) {
        List<byte[]> dormant = revocations.dormantLists();
        if (!dormant.isEmpty()
                && dormant != sentDormant
                && hasHeard
                && digest == peerDigest
                && env.settings().role() == Role.DEPOT) {
            sentDormant = dormant;
            peer.send(new Revoked(digest, dormant));
        }
    }

    private void on(Revoked revoked) {
        peerDigest = revoked.digest();
        hasHeard = true;
        long digest = revocations.digest();
        if ((digest != peerDigest || peer.role() == Role.DEPOT)
                && !revoked.lists().isEmpty()) {
            unmerged = revoked.lists();
            mergeNext();
        } else if (digest != peerDigest && digest != 0) {
            announce(digest, revocations.lists());
        }
        sendDormant(digest);
    }

    /** Whether the peer is known to have all that this replica knows of. */
    boolean areShared() {
        return revocations.digest() == 0 || peerDigest == revocations.digest();
    }

    private void announce(long digest, List<byte[]> lists) {
        announcedDigest = digest;
        sentListsDigest = lists.isEmpty() ? sentListsDigest : digest;
        nextReminderMillis = env.nowMillis() + REMINDER_MILLIS;
        peer.send(new Revoked(digest, lists));
    }

    private void mergeNext() {
        List<byte[]> lists = unmerged;
        if (merging || lists.isEmpty()) {
            return;
        }
        merging = true;
        unmerged = List.of();
        String from = peer.name();
        Supplier<Boolean> merge = peer.role() == Role.DEPOT
                ? () -> revocations.mergeFromDepot(from, lists)
                : () -> revocations.merge(from, lists);
        env.loop().offload(Lane.LIVE, merge, grew -> {
            merging = false;
            mergeNext();
            if (grew) {
                env.changed();
            } else {
                answerOlderLists();
            }
        });
    }

    /** Only once, or two ends that each ignore the other's authority would answer each other for ever. */
    private void answerOlderLists() {
        long digest = revocations.digest();
        if (!areShared() && digest != sentListsDigest) {
            announce(digest, revocations.lists());
        }
    }
}
