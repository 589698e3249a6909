package tideline.sync.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.DiskRoom;
import tideline.sync.wire.Listing;

/**
 * The bulk of a large roster. That takes over a megabyte and seldom changes, whereas the metadata is saved every few seconds. So
 * the metadata has only the listings that have changed since this file was written. Listings merge in any order, so a crash
 * between the two saves does no harm. For one thread at a time.
 */
final class RosterFile {
    private static final String NAME = "roster";

    /** A fleet with no more members than this has no such file. */
    private static final int MOST_CHANGES = 16;

    private final Disk disk;

    /** Null until the file has been read. */
    private @Nullable Set<Listing> filed;

    // The last roster, and what the file lacked of it. Most saves are of the very same list.
    private List<Listing> roster = List.of();
    private List<Listing> changes = List.of();

    RosterFile(Disk disk) {
        this.disk = disk;
    }

    /** Empty if the file is missing or damaged. */
    static Optional<List<Listing>> load(Disk disk) {
        return ChecksummedFile.parse(
                disk.readIfAble(NAME), in -> new FieldReader(in).groups(1, Integer.MAX_VALUE, Listing::readFrom));
    }

    /** Replaces the file if it lacks many listings, and there is room. */
    void update(List<Listing> latest) {
        if (lackedOf(latest).size() > MOST_CHANGES) {
            var bytes = new ByteWriter();
            new FieldWriter(bytes).groups(1, latest, Listing::writeTo);
            if (DiskRoom.suffices(() -> disk.replace(NAME, ChecksummedFile.toBytes(bytes)))) {
                filed = new HashSet<>(latest);
                changes = List.of();
            }
        }
    }

    List<Listing> lackedOf(List<Listing> latest) {
        if (!latest.equals(roster)) {
            Set<Listing> known = filed != null ? filed : read();
            filed = known;
            roster = latest;
            changes =
                    latest.stream().filter(listing -> !known.contains(listing)).toList();
        }
        return changes;
    }

    private Set<Listing> read() {
        List<Listing> found = load(disk).orElse(List.of());
        if (!found.isEmpty()) {
            // The last run may have been killed as it renamed the file.
            disk.syncFolder();
        }
        return new HashSet<>(found);
    }
}
