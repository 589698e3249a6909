package tideline.sync.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldWriter;
import tideline.sync.wire.Listing;

/** The roster's part of the metadata, which is made again only when the roster has changed. For one thread at a time. */
final class EncodedRoster {
    private @Nullable List<Listing> roster;
    private byte[] fields = {};

    @SuppressWarnings("ReferenceEquality") // The roster gives the same list until it changes.
    byte[] of(List<Listing> now) {
        if (now != roster) {
            var bytes = new ByteWriter();
            new FieldWriter(bytes).groups(SavedState.ROSTER_FIELD, now, Listing::writeTo);
            fields = bytes.toBytes();
            roster = now;
        }
        return fields;
    }
}
