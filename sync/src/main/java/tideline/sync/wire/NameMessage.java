package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/** Lets an empty disk find out whether its name has had another. Since link version 8. */
public sealed interface NameMessage extends Message.Tagged {
    /**
     * From a depot to a peer that was restoring as the link came up, and again whenever the list has shrunk.
     *
     * @param listing all that the sender knows of the receiver's name
     * @param unheardDepots those that may know more of it
     */
    record NameChecked(Listing listing, List<String> unheardDepots) implements NameMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.groups(1, List.of(listing), Listing::writeTo).values(2, unheardDepots, (name, to) -> to.string(name));
        }
    }

    static NameMessage read(int kind, FieldReader in, ClockMap base) {
        MalformedException.unless(kind == 1, "an unknown message about a name");
        List<Listing> listings = in.groups(1, 1, Listing::readFrom);
        MalformedException.unless(!listings.isEmpty(), "a check has no name");
        return new NameChecked(listings.getFirst(), in.values(2, Membership.MOST_DEPOTS, Clock::readWriter));
    }
}
