package tideline.sync.idempotency;

import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.roster.OwnEntry;

/**
 * The time in which a key that this disk does not know may be a retry of a request that an earlier disk has saved.
 *
 * <p>Peers give idempotency records back, but nothing proves that all have come, since writes outlive their idempotency records' keepers. So the
 * window opens on every disk that is empty, proves to be old, or cannot read all its idempotency records. It closes once the disk
 * knows its name to be new, or else once it is restored and the replica has run for 15 minutes on end.
 *
 * <p>It is reviewed on the loop. The file exists while the window is open.
 *
 * <pre>file   CRC-32C:4 | the roster's id of the disk:8 | the id that clients know:8</pre>
 */
public final class RetryWindow {
    private static final long MILLIS = 15 * 60_000;
    private static final String FILE = "receipts-window";

    /**
     * @param diskId the same after a restart, and another on any disk that may lack an idempotency record which this one has made
     * @param ageMillis since the window opened, or else since this run began
     */
    public record Open(String diskId, long ageMillis) {}

    private record Ids(long inRoster, long forClients) {}

    private record Opening(long idForClients, long millis) {}

    private final Environment env;
    private final OwnEntry own;
    private final IdempotencyRecordFile idempotencyRecords;

    private volatile long diskInRoster;
    private boolean hasMetUnread;
    private volatile long vmGeneration;
    private volatile @Nullable Opening opening;
    private @Nullable Ids saved;
    private boolean isSaving;

    RetryWindow(Environment env, OwnEntry own, IdempotencyRecordFile idempotencyRecords) {
        this.env = env;
        this.own = own;
        this.idempotencyRecords = idempotencyRecords;
        diskInRoster = own.entry().disk();
        Disk disk = env.storage().disk();
        if (disk.list().contains(FILE)) {
            // One that is damaged still says that the window was open.
            saved = ChecksummedFile.parse(disk.readIfAble(FILE), in -> new Ids(in.fixedLong(), in.fixedLong()))
                    .orElse(new Ids(0, 0));
            diskInRoster = saved.inRoster();
            open(saved.forClients());
        } else if (!own.isRestored()) {
            open(diskInRoster);
        }
        review();
    }

    /** Empty while it is closed. From any thread. */
    public Optional<Open> current() {
        if (env.vmGeneration() != vmGeneration) {
            // The loop has yet to open it, and no request can name this id.
            return Optional.of(
                    new Open(HexFormat.of().toHexDigits(env.host().hypervisor().entropy()), 0));
        }
        return Optional.ofNullable(opening)
                .map(open -> new Open(HexFormat.of().toHexDigits(open.idForClients()), ageMillisOf(open)));
    }

    /** As {@link Open#diskId}, also while it is closed. From any thread. */
    public String diskId() {
        return current().map(Open::diskId).orElseGet(() -> HexFormat.of().toHexDigits(diskInRoster));
    }

    /** After each change of the disk's stage, and as time passes. */
    void review() {
        long disk = own.entry().disk();
        // A disk that has only learnt that its name had another still has all the idempotency records that it has made.
        if (disk != diskInRoster && (opening == null || diskInRoster == 0 || diskInRoster != own.joiningId())) {
            open(disk);
        }
        diskInRoster = disk;
        if (idempotencyRecords.hasUnread() && !hasMetUnread) {
            hasMetUnread = true;
            open(env.host().random().nextLong());
        }
        if (opening instanceof Opening open && own.isRestored() && (lacksNothing() || ageMillisOf(open) >= MILLIS)) {
            opening = null;
        }
        vmGeneration = own.vmGeneration();
    }

    /** Brings the file up to date. A failure is tried again at the next call. */
    void save() {
        Ids wanted = opening instanceof Opening open ? new Ids(diskInRoster, open.idForClients()) : null;
        if (!isSaving && !Objects.equals(wanted, saved)) {
            isSaving = true;
            env.runRetryable(Lane.UPKEEP, "saving the retry window", () -> write(wanted), isSaved -> {
                isSaving = false;
                saved = isSaved ? wanted : saved;
            });
        }
    }

    private void open(long idForClients) {
        opening = new Opening(idForClients, env.nowMillis());
    }

    private long ageMillisOf(Opening open) {
        return env.nowMillis() - open.millis();
    }

    private boolean lacksNothing() {
        return own.entry().generation() == 1 && !own.followsRetirement() && !idempotencyRecords.hasUnread();
    }

    private void write(@Nullable Ids wanted) {
        Disk disk = env.storage().disk();
        if (wanted == null) {
            disk.delete(FILE);
            disk.syncFolder();
        } else {
            disk.replace(
                    FILE,
                    ChecksummedFile.toBytes(
                            new ByteWriter().fixedLong(wanted.inRoster()).fixedLong(wanted.forClients())));
        }
    }
}
