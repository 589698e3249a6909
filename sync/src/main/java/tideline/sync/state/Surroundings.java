package tideline.sync.state;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the links say at this moment, as far as it bears on the state. */
public interface Surroundings {
    /** A link that is up. */
    interface LinkedPeer {
        String name();

        String certificate();

        /** See {@link tideline.sync.wire.Target#bootId}. */
        long bootId();

        boolean isDepot();

        PeerAnnouncements heard();

        PeerState state();

        /** Whether a depot may lack writes that it once held, so that its trains cannot be current. */
        default boolean isRestoring() {
            return !state().isBootstrapped() || heard().saysRestoring();
        }

        /**
         * For a disk that is joining: the depots that may know its name, and that this peer has yet to hear. It is null until
         * the peer has said, and empty if the peer cannot say.
         */
        @Nullable
        List<String> unheardDepots();

        /** Whether it has only a snapshot to offer, and has said that its store is damaged or is a stranded train. */
        boolean mayBeUnableToServe();

        /** Whether it is a depot that has lost writes which this scoped train has seen. */
        boolean callsThisStranded();

        /** Whether it has said that it keeps every write that is unsettled here. */
        boolean keepsAllParcels();

        /** When any byte last came. */
        long heardMillis();

        /** Whether that was only a moment ago. */
        boolean isAnswering();

        /** Whether this replica must keep up with the positions that the peer announces, as well as with its maps. */
        boolean isJudgedAsStreaming();

        /** Whether a later link has the same name, so that this one is probably to a boot that has ended. */
        boolean isSuperseded();

        /** Until its writes have been compared, its records may rightly differ from those of a machine that was reverted. */
        boolean mayHoldOnlyTags();
    }

    /** A depot may have thousands, so this is for ticks and for restoring. */
    List<? extends LinkedPeer> linked();

    List<? extends LinkedPeer> depots();

    /** Whether the settings list any peer, other than this replica itself and those that are retired. */
    boolean hasPeers();

    /** Those of them that are not linked, by name, or by address if none has answered there. */
    List<String> unansweredPeers();

    /** The listed peers that the roster does not have, by name, or by address if none has answered there. */
    List<String> unrecordedPeers();

    /** The listed addresses at which this disk has found a member of the roster. */
    List<String> addressesOfMembers();

    boolean isLinked(String name);

    /** The boots of the depots that have lately answered far later than most. */
    Set<Long> slowBootIds();
}
