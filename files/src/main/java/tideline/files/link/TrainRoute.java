package tideline.files.link;

import java.util.List;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;

/**
 * What a train tells a peer, so that questions reach trains that hear no depot.
 *
 * @param path for neighbours: a depot, and then the trains from it to the sender. Empty if the sender has no way to one.
 * @param behind for the sender's next hop on that path: the trains whose own paths lead through the sender
 */
record TrainRoute(List<String> path, List<String> behind) {
    static final TrainRoute NONE = new TrainRoute(List.of(), List.of());
    static final int LONGEST_PATH = 32;
    static final int MOST_BEHIND = 256;

    void writeTo(FieldWriter out) {
        out.values(1, path, (name, to) -> to.string(name)).values(2, behind, (name, to) -> to.string(name));
    }

    static TrainRoute readFrom(FieldReader in) {
        return new TrainRoute(
                in.values(1, LONGEST_PATH, Clock::readWriter), in.values(2, MOST_BEHIND, Clock::readWriter));
    }
}
