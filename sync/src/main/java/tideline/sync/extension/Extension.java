package tideline.sync.extension;

import org.jspecify.annotations.Nullable;

/**
 * A feature of another module, which exchanges messages on the replica's links. It learns of the replica only through
 * {@link ReplicaFacts}, and can change nothing of it. On the loop.
 */
public interface Extension {
    /** The extension's side of one link. */
    interface Listener {
        void onMessage(int kind, byte[] body);

        /** Sends whatever has become due. It is called for every link whenever anything changes, so it must be cheap. */
        void pump();

        void close();
    }

    /** One link that is up, to a peer whose release takes these messages. */
    interface PeerLink {
        String name();

        boolean isDepot();

        /** Names the peer's process. */
        long instance();

        boolean isAnswering();

        boolean isStreaming();

        boolean isWritable();

        /** Whether this is a scoped train, and the peer a depot that has called it stranded. Its writes then never settle. */
        boolean callsThisStranded();

        /** Whether the peer keeps every write that is unsettled here. */
        boolean keepsAllParcels();

        /** Whether the peer lacks a backlog of writes, which should have the link first. */
        boolean areRecordsWaiting();

        void send(int kind, byte[] body);
    }

    /** It may send nothing within this call. */
    Listener onLink(PeerLink link);

    /** About twice a second. */
    void onTimer();

    /** As {@link tideline.sync.state.Handover#handedOverAgoMillis}, for what the extension keeps. */
    @Nullable
    Long handedOverAgoMillis();

    /** For a stranded train, whose operator will empty its folder: whether the depots have all that the extension holds. */
    boolean hasGivenAllBack();
}
