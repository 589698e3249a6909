package tideline.sync.metadata;

import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;

/**
 * The depots' backlogs that the memo names, in a file that an earlier release leaves alone. It counts only beside a memo
 * which such a release has saved, and is there only while something is owed. For one thread at a time.
 */
final class BacklogCopy {
    private static final String NAME = "owed-backlogs";

    private final Disk disk;

    /** Null while this run does not know what the file says. */
    private @Nullable List<Claim> onDisk;

    BacklogCopy(Disk disk) {
        this.disk = disk;
    }

    /** None if the file is missing or damaged. */
    static List<Claim> claimsOn(Disk disk) {
        return ChecksummedFile.parse(disk.readIfAble(NAME), in -> in.list(Claim::readFrom))
                .orElse(List.of());
    }

    /** Before the memo is saved, so that no claim stays here which the memo has let off. A failure is left to the next save. */
    void update(SavedGaps gaps) {
        List<Claim> owed =
                gaps.claims().stream().filter(claim -> claim.kind().isOfDepot()).toList();
        if (owed.equals(onDisk)) {
            return;
        }
        onDisk = null;
        if (!owed.isEmpty() && succeeds(() -> write(owed))) {
            onDisk = owed;
        } else if (succeeds(() -> deleteUnlessAmong(owed)) && owed.isEmpty()) {
            onDisk = owed;
        }
    }

    private void write(List<Claim> owed) {
        disk.replace(NAME, ChecksummedFile.toBytes(new ByteWriter().list(owed, Claim::writeTo)));
    }

    /** A full disk still deletes. */
    private void deleteUnlessAmong(List<Claim> owed) {
        if (disk.list().contains(NAME) && (owed.isEmpty() || !isAmong(owed))) {
            disk.delete(NAME);
            disk.syncFolder();
        }
    }

    private boolean isAmong(List<Claim> owed) {
        List<Claim> kept = claimsOn(disk);
        return !kept.isEmpty() && kept.stream().allMatch(claim -> isStillOwed(claim, owed));
    }

    /** It may have grown since. */
    private static boolean isStillOwed(Claim claim, List<Claim> owed) {
        return owed.stream()
                .anyMatch(
                        other -> other.kind() == claim.kind() && other.holder().equals(claim.holder()));
    }

    private static boolean succeeds(Runnable change) {
        try {
            change.run();
            return true;
        } catch (UncheckedIOException | DiskFullException _) {
            return false;
        }
    }
}
