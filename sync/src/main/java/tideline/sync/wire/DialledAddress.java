package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.sync.model.ReplicaSettings;

/**
 * A peer or a neighbour in a member's settings. The roster has it from the member's first link, so the fleet knows whom the
 * member may meet while it is cut off.
 *
 * @param name of the member that last answered there. It is empty until one has, and anybody may then be there.
 */
public record DialledAddress(String address, boolean isNeighbour, String name) {
    /** Stands for every train that finds its neighbours on the local network too. */
    public static final DialledAddress LOCAL_NETWORK = new DialledAddress(ReplicaSettings.AUTO, true, "");

    // For a member of the previous release, whose settings nobody else knows.
    public static final DialledAddress ANY_DEPOT = new DialledAddress("", false, "");
    public static final DialledAddress ANY_NEIGHBOUR = new DialledAddress("", true, "");

    public boolean isUnanswered() {
        return name.isEmpty() && !equals(LOCAL_NETWORK);
    }

    public DialledAddress answeredBy(String other) {
        return new DialledAddress(address, isNeighbour, other);
    }

    void writeTo(ByteWriter out) {
        out.string(address).bool(isNeighbour).string(name);
    }

    static DialledAddress readFrom(ByteReader in) {
        var read = new DialledAddress(in.string(), in.bool(), in.string());
        MalformedException.unless(read.name.isEmpty() || Clock.isWriterName(read.name), "illegal name in the roster");
        return read;
    }
}
