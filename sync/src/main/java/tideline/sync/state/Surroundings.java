package tideline.sync.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.sync.metadata.Claim;

/** What the links say at this moment, as far as it bears on the state. */
public interface Surroundings {
    /** A link that is up. */
    interface LinkedPeer {
        Claim.Holder holder();

        boolean isDepot();

        PeerAnnouncements heard();

        /** Whether it has only a snapshot to offer, and has said that its store is damaged. */
        boolean mayBeUnableToServe();

        /** When any byte last came. */
        long heardMillis();

        /** Whether this replica must keep up with the positions that the peer announces, as well as with its maps. */
        boolean isJudgedAsStreaming();

        /** Whether a later link has the same name, so that this one is probably to a run that has ended. */
        boolean isSuperseded();

        /** Whether a train has said which depots it knows of. */
        boolean hasNamedDepots();

        /** Whether a depot has said, by way of this neighbour, that it awaits no upload for that asking. */
        boolean hasAnswered(long asking);
    }

    /** All but neighbours, whose word says nothing about the fleet. */
    List<? extends LinkedPeer> linked();

    /** The neighbour that this train streams with, if it lists no depot. */
    @Nullable
    LinkedPeer onlySource();

    List<? extends LinkedPeer> neighbours();

    /** Whether some train is as good as linked, and has yet to be looked at. */
    boolean hasUnfinishedHandshakes();

    /** Whether the settings list any peer, other than this replica itself and those that are retired. */
    boolean hasPeers();

    /** Those of them that are not linked, by name, or by address if none has answered there. */
    List<String> unansweredPeers();

    boolean isLinked(String name);

    /** Whether that depot has reported no link to a third that is not restoring. False if it cannot report, or this is a train. */
    boolean lacksSoundFellow(LinkedPeer depot);

    /** Those in a depot's view of the fleet, linked or not. */
    List<String> depotsInView();

    /** These, and all that any depot in reach has met, unless they are retired or revoked. */
    List<String> expectedDepots(List<String> known);

    /** Whether this is a depot, and its view has an earlier run of it. */
    boolean hasRunBefore();

    /** Whether its view is about to gain a report, which may name more depots, or be of such a run. */
    boolean awaitsReports();

    /** This depot, and those that it is linked to directly or through others. */
    List<String> depotsInReach();

    boolean isRetired(String name);

    /** For one that has been a depot: whether it is retired, or its name has been given to a train. */
    boolean isNoLongerDepot(String name);
}
