package tideline.sync.wire;

import tideline.sync.model.Role;

/**
 * What the two ends of a link are to each other, as this end sees it. Ask it a question instead of comparing it with a
 * constant, so that a new kind of replica has to answer each question only here.
 */
public enum LinkKind {
    DEPOT_TO_DEPOT(Role.DEPOT, Role.DEPOT),
    DEPOT_TO_TRAIN(Role.DEPOT, Role.TRAIN),
    TRAIN_TO_DEPOT(Role.TRAIN, Role.DEPOT),
    TRAIN_TO_NEIGHBOUR(Role.TRAIN, Role.TRAIN);

    private final Role self;
    private final Role peer;

    LinkKind(Role self, Role peer) {
        this.self = self;
        this.peer = peer;
    }

    public static LinkKind of(Role self, Role peer) {
        return switch (self) {
            case DEPOT -> peer == Role.DEPOT ? DEPOT_TO_DEPOT : DEPOT_TO_TRAIN;
            case TRAIN -> peer == Role.DEPOT ? TRAIN_TO_DEPOT : TRAIN_TO_NEIGHBOUR;
        };
    }

    public boolean isBetweenDepots() {
        return self == Role.DEPOT && peer == Role.DEPOT;
    }

    /** Whether this end is a depot, and the peer one of its trains. */
    public boolean servesTrain() {
        return self == Role.DEPOT && peer == Role.TRAIN;
    }

    /** Whether this end is a train, and the peer a depot. */
    public boolean isServedByDepot() {
        return self == Role.TRAIN && peer == Role.DEPOT;
    }

    /** Whether a write is settled once both ends have logged it, so that it needs no parcel on this link. */
    public boolean settlesWrites() {
        return isBetweenDepots();
    }

    /** Whether live writes go to the peer in the batches that are packed once for all such links. */
    public boolean followsBroadcast() {
        return servesTrain();
    }
}
