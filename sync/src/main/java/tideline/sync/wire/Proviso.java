package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/**
 * Goes with an {@link Answer} that leaves out the contact's blocked parcels. Each of those needs some write that the contact
 * lacks. If the caller has all its answers and holds none of those writes either, no member can admit any of the parcels.
 *
 * @param lacked such a write for every parcel, or an earlier one of its clock. Whoever holds any of them ignores the answer.
 * @param writers the callers that wrote some of the parcels, for whom the answer does not count
 */
public record Proviso(ClockMap lacked, List<String> writers) {
    /** Of each list. A contact that would need more gives only its full answer. */
    public static final int MOST_LISTED = 256;

    void writeTo(FieldWriter out) {
        out.value(1, lacked::writeTo).values(2, writers, (name, to) -> to.string(name));
    }

    static Proviso readFrom(FieldReader in) {
        ClockMap lacked = in.value(1, ClockMap::readFrom);
        MalformedException.unless(lacked.size() <= MOST_LISTED, "a proviso is too long");
        return new Proviso(lacked, in.values(2, MOST_LISTED, Clock::readWriter));
    }
}
