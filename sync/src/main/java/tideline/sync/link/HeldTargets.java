package tideline.sync.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.Peer;
import tideline.sync.wire.StateMessage.TargetsHeld;
import tideline.sync.wire.StateMessage.TargetsWanted;
import tideline.sync.wire.Target;

/**
 * The targets that either end of a link without a stream keeps from the other while that is behind. One short notice stands in
 * for them all, and its receiver is not current until it has asked for them and had them.
 */
final class HeldTargets {
    record Giver(String holder, long bootId) {
        static Giver of(Target target) {
            return new Giver(target.holder(), target.bootId());
        }
    }

    record RelayedTarget(Target target, long knownMillis) {}

    private final Peer peer;

    /** The latest of each boot's targets that the peer would have been sent. */
    private final Map<Giver, RelayedTarget> held = new LinkedHashMap<>();

    private boolean saysHeld;
    private boolean saysWanted;
    private boolean areHeldByPeer;
    private boolean areWantedByPeer;

    HeldTargets(Peer peer) {
        this.peer = peer;
    }

    void on(TargetsHeld notice) {
        areHeldByPeer = notice.isSo();
    }

    void on(TargetsWanted request) {
        areWantedByPeer = request.isSo();
    }

    boolean areHeldHere() {
        return saysHeld;
    }

    boolean areHeldByPeer() {
        return areHeldByPeer;
    }

    boolean areWantedByPeer() {
        return areWantedByPeer;
    }

    /** An older peer knows no such notice, and gets the targets that still stand once it says that it is current. */
    void hold(RelayedTarget relayed) {
        if (peer.version() < ProtocolVersions.HELD_TARGETS) {
            return;
        }
        held.put(Giver.of(relayed.target()), relayed);
        if (!saysHeld) {
            saysHeld = true;
            peer.send(new TargetsHeld(true));
        }
    }

    void noteTold(Target target) {
        held.remove(Giver.of(target));
    }

    List<RelayedTarget> untold() {
        return List.copyOf(held.values());
    }

    /** Once all that still matter have been sent. */
    void release() {
        held.clear();
        saysHeld = false;
        peer.send(new TargetsHeld(false));
    }

    /** A request stands until this depot is behind again, or one peer would hold more back while another was still answering. */
    void ask(BooleanSupplier awaitsNothingElse) {
        if ((areHeldByPeer || saysWanted) && saysWanted != awaitsNothingElse.getAsBoolean()) {
            saysWanted = !saysWanted;
            peer.send(new TargetsWanted(saysWanted));
        }
    }
}
