package tideline.sync.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;

/**
 * One thing that keeps a replica from being current, or that holds writes back on a link.
 *
 * @param peer whom it is waiting for, if it knows
 * @param message for people, with the ways out
 */
public record Wait(Reason reason, @Nullable String peer, String message) {
    private static final String ACCEPT_LOSS = "'tideline accept-loss'";

    public enum Reason {
        SOUND_REPLICA,
        DEPOT,
        BACKLOG,
        OWN_WRITES,
        LOST_WRITES,
        ROLL_CALL,
        SIGNATURE,
        STRANDED,
        SCOPE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public static Wait forBootstrappedDepot() {
        return new Wait(
                Reason.SOUND_REPLICA,
                null,
                "its disk may lack writes, so it must catch up from a depot that has done so");
    }

    public static Wait forBootstrappedNeighbour() {
        return new Wait(
                Reason.SOUND_REPLICA,
                null,
                "its disk may lack writes and it lists no depot, so it must catch up from a neighbour that is not restoring");
    }

    public static Wait forSaving() {
        return new Wait(Reason.SOUND_REPLICA, null, "it is recording on its disk that it has caught up");
    }

    public static Wait forBlindWrites() {
        return new Wait(Reason.LOST_WRITES, null, "it is applying the writes that it took while it was being refilled");
    }

    public static Wait forFork() {
        return new Wait(
                Reason.OWN_WRITES,
                null,
                "it may have used some tags twice, as a reverted machine does, and must hold both sets of writes."
                        + " If that takes a new store, it first waits until two depots have its writes");
    }

    public static Wait forWiderScope() {
        return new Wait(
                Reason.SCOPE,
                null,
                "its scope has new ranges, which it fetches once it has caught up with a depot that has all of its writes");
    }

    public static Wait forSettling() {
        return new Wait(
                Reason.DEPOT,
                null,
                "writes that two depots do not have yet fill their share of its disk, so it takes no more of them from peers."
                        + " Bring a second depot within reach, or make room");
    }

    public static Wait forSignaturesFrom(String train) {
        return new Wait(
                Reason.SIGNATURE,
                train,
                ("writes from %s are held back, because nobody has signed for them or for what they replace. If it is stolen, revoke it."
                                + " If it is honest and has the only copies, run 'tideline accept-loss --trust %s' here")
                        .formatted(train, train));
    }

    /** @param depot or its address, if nothing has ever answered there */
    public static Wait forDepotWithCarriedWrites(String depot) {
        return new Wait(
                Reason.DEPOT,
                depot,
                "trains carry writes that only a depot can vouch for, so those and the trains' later writes are held back: "
                        + forDepot(depot).message());
    }

    public static Wait forTrustAt(String peer, String self) {
        return new Wait(
                Reason.SIGNATURE,
                peer,
                ("%s holds back writes from this train, because nobody has signed for them or for what they replace."
                                + " If no other replica can bring them, run 'tideline accept-loss --trust %s' on %s")
                        .formatted(peer, self, peer));
    }

    public static Wait forStrandedCover(String depot) {
        return new Wait(
                Reason.STRANDED,
                depot,
                "it has seen writes that the depots have lost, and a scoped train cannot give them back, so its later writes stay parked at "
                        + depot
                        + ". If no full train or backup has them, export this train's records, start it on an empty folder, and run 'tideline accept-loss --force' on "
                        + depot);
    }

    public static Wait forLastParcels(String depot) {
        return new Wait(
                Reason.OWN_WRITES,
                depot,
                "some of its writes have yet to reach " + depot + ", so keep its folder for now");
    }

    public static Wait forLastFiles(String depot) {
        return new Wait(
                Reason.OWN_WRITES, depot, "some of its files have yet to reach the depots, so keep its folder for now");
    }

    public static Wait forAnyDepot() {
        return new Wait(Reason.DEPOT, null, "no depot is answering");
    }

    /** @param holder a linked depot */
    public static Wait forDelivery(String holder) {
        return new Wait(Reason.BACKLOG, holder, "it is catching up with " + holder);
    }

    public static Wait forBootstrappedReplica() {
        return new Wait(
                Reason.SOUND_REPLICA,
                null,
                "its disk may lack writes, so it must catch up from a replica that is not restoring. If this is a new"
                        + " fleet, start one of its depots with --new-fleet. If no sound replica is left, run "
                        + ACCEPT_LOSS + " here");
    }

    public static Wait forFounding() {
        return new Wait(
                Reason.SOUND_REPLICA, null, "it founds the fleet once every depot has answered, and is restoring too");
    }

    /** @param name or its address, if nothing has ever answered there */
    public static Wait forDepot(String name) {
        if (!Clock.isWriterName(name)) {
            return new Wait(
                    Reason.DEPOT,
                    name,
                    "no depot has answered at " + name
                            + ". If that is gone for good, take it out of this depot's peers and restart");
        }
        return new Wait(
                Reason.DEPOT,
                name,
                "no link to the depot %s. If that is gone for good, run 'tideline fleet --retire %s' on a depot"
                        .formatted(name, name));
    }

    public static Wait forBacklog(String holder) {
        return new Wait(Reason.BACKLOG, holder, "it lacks writes that " + holder + " holds. " + waysOut(holder));
    }

    public static Wait forEarlierLink(String depot) {
        return new Wait(
                Reason.DEPOT,
                depot,
                "it stopped abruptly while linked to %s, which is out of reach, and may have announced writes that it could not record. %s"
                        .formatted(depot, waysOut(depot)));
    }

    public static Wait forRecordOfLinks() {
        return new Wait(
                Reason.DEPOT,
                null,
                "its disk cannot record its links to depots, so it would forget after a restart what they have announced. Make room on the disk, or repair it");
    }

    public static Wait forOwnWrites(String holder) {
        return new Wait(
                Reason.OWN_WRITES, holder, "it lacks writes of its own that " + holder + " holds. " + waysOut(holder));
    }

    public static Wait forLostWrites() {
        return new Wait(
                Reason.LOST_WRITES,
                null,
                "damage has cost it writes, and it is refilled once it reaches a replica that holds them. If its disk is full,"
                        + " make room. Only if no replica has them, linked or away, run " + ACCEPT_LOSS + " here");
    }

    public static Wait forImport() {
        return new Wait(
                Reason.LOST_WRITES,
                null,
                "it lacks the writes that 'tideline salvage' printed. Run 'tideline import' on that file here. To give"
                        + " them up, run 'tideline accept-loss --discard-salvage'");
    }

    public static Wait forReview() {
        return new Wait(
                Reason.LOST_WRITES,
                null,
                "'tideline salvage' could not tell whether some values had been removed, and put them in its review file."
                        + " Import the lines that you confirm, and then run 'tideline accept-loss --discard-salvage' here");
    }

    public static Wait behind(String depot) {
        return new Wait(
                Reason.BACKLOG, depot, depot + " lacks writes that another depot holds, and its own status says which");
    }

    public static Wait forAnswer(String contact) {
        return new Wait(
                Reason.ROLL_CALL,
                contact,
                "an earlier disk of this name may have given writes to %s, which has yet to say what it holds and deliver that. If it is linked, its own status says why, unless parked writes stay here. Those follow writes that were lost, so run 'tideline accept-loss' here. %s"
                        .formatted(contact, waysOut(contact)));
    }

    public static Wait forNameCheck(String depot) {
        return new Wait(
                Reason.ROLL_CALL,
                depot,
                ("its disk is empty, and %s, which is out of reach, may hold writes of an earlier disk of this name."
                                + " If the name is new, restart this replica once with --new-name."
                                + " If %s is gone for good, run 'tideline fleet --retire %s' on a depot")
                        .formatted(depot, depot, depot));
    }

    public static Wait forUnrecordedPeer(String address) {
        return new Wait(
                Reason.ROLL_CALL,
                address,
                "an earlier disk of this name may have given writes to a depot at %s, where no member has answered. If that address is wrong or no longer in use, take it out of this depot's peers and restart, or run 'tideline accept-loss --without %s' here"
                        .formatted(address, address));
    }

    /**
     * @param member or its address, if the roster has nobody there
     * @param count of all such members
     */
    public static Wait forUnheard(String member, int count) {
        String way = Clock.isWriterName(member)
                ? "Let it link with a depot that runs this release, and if it is linked, see its own status. If it is gone for good, revoke it, and run 'tideline fleet --retire %s' on a depot"
                        .formatted(member)
                : "Let a depot answer there, or take that address out of the peers, restart, and run the command again";
        return new Wait(
                Reason.ROLL_CALL,
                member,
                "accept-loss has yet to hear from %s%s, which may hold the missing writes. %s"
                        .formatted(member, count == 1 ? "" : " (one of %d members)".formatted(count), way));
    }

    public static Wait forConnectedDepot() {
        return new Wait(
                Reason.ROLL_CALL,
                null,
                "an earlier disk of this name may have used a depot that is out of reach, so it needs a depot that is not cut off. To do without, run "
                        + ACCEPT_LOSS + " here");
    }

    public static Wait behindRestoring(String depot) {
        return new Wait(Reason.DEPOT, depot, depot + " is restoring, and its own status says why");
    }

    /** @param peer or its address, if nothing has answered there in this run */
    public static Wait behindDamagedStore(String peer) {
        return new Wait(
                Reason.BACKLOG,
                peer,
                ("it needs a snapshot from %s, whose store is damaged. That is refilled once the replicas which hold its writes are linked to it."
                                + " If they are gone for good, stop %s, create the file store/DAMAGED there, start it, and do as its status says")
                        .formatted(peer, peer));
    }

    public static Wait behindCutOff(String depot) {
        return new Wait(
                Reason.DEPOT, depot, depot + " is cut off from the other depots, and its own status names them");
    }

    private static String waysOut(String holder) {
        return "If that is gone for good, run 'tideline fleet --retire %s' on a depot. To do without it for now, run 'tideline accept-loss --without %s' here"
                .formatted(holder, holder);
    }
}
