package tideline.sync.metadata;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Saves the {@link ReplicaMetadata} when it has changed: at once if it matters or has come to rest, and otherwise now and then. */
public final class MetadataSaver {
    private static final long LAZY_MILLIS = 5_000;
    private static final long RETRY_MILLIS = 1_000;

    /** Each save has the whole roster, so routine ones are a second further apart for each so many members. */
    private static final int MEMBERS_A_SECOND = 100;

    private static final int MOST_SAVING = 3;

    /** For each head of the map: enough for three more backlogs, each of which names them all. */
    private static final int SPARE_BYTES_A_HEAD = 3 * 12;

    private static final int SPARE_HEADS = 50;

    private final Environment env;
    private final Supplier<ReplicaMetadata> current;
    private final LongSupplier revision;
    private final MetadataFile room;

    private @Nullable ReplicaMetadata saved;
    private long savedRevision;
    private ClockMap lastConfirmed = ClockMap.EMPTY;
    private long triedMillis;
    private long startedRevision;
    private int saving;

    private boolean failed;

    /** Each boot saves at least once, since that makes its {@link MetadataFile} anew. */
    private boolean wantsRoom = true;

    /** @param revision of the gaps, which starts at 0 */
    public MetadataSaver(
            Environment env,
            @Nullable ReplicaMetadata saved,
            Supplier<ReplicaMetadata> current,
            LongSupplier revision) {
        this.revision = revision;
        this.env = env;
        this.room = new MetadataFile(env.storage().disk());

        this.saved = saved;
        this.current = current;
        this.triedMillis = env.nowMillis();
    }

    /** Whether a crash now would bring the replica back as restoring, though the disk has room to say otherwise. */
    public boolean stillSaysRestoring() {
        return !failed && (saved == null || saved.restoring());
    }

    /** Whether the disk has refused to record the present links to depots. */
    public boolean cannotRecord(List<List<String>> links) {
        return failed && !links.equals(saved == null ? List.of() : saved.state().links());
    }

    /** Whether a crash now would keep what the replica knew of its gaps at that revision. */
    public boolean hasSaved(long gapsRevision) {
        return savedRevision >= gapsRevision;
    }

    public void saveIfDue() {
        long sinceMillis = env.nowMillis() - triedMillis;
        // A new claim must be on the lane before its backlog's first block is, so it does not wait for a save to end.
        int mostSaving = revision.getAsLong() == startedRevision ? 1 : MOST_SAVING;
        if (saving >= mostSaving || (failed && sinceMillis < RETRY_MILLIS)) {
            return;
        }
        ReplicaMetadata metadata = current.get();
        boolean atRest = metadata.confirmed().equals(lastConfirmed);
        lastConfirmed = metadata.confirmed();
        boolean isRested = sinceMillis >= restMillis(metadata);
        if (isUrgent(metadata, atRest && isRested)
                || (isRested && sinceMillis >= LAZY_MILLIS && !metadata.equals(saved))) {
            long savingRevision = revision.getAsLong();
            startedRevision = savingRevision;

            saving++;

            wantsRoom = false;
            triedMillis = env.nowMillis();
            env.runRetryable(Lane.COMMIT, "saving the metadata", saving(metadata), done -> {
                saving--;

                failed = !done;

                saved = done ? metadata : saved;
                savedRevision = done ? savingRevision : savedRevision;
                env.changed();
            });
        }
    }

    /** For a clean stop. It runs {@code then} whether or not there was room. */
    public void saveLast(Runnable then) {
        ReplicaMetadata metadata = current.get();
        env.runRetryable(Lane.COMMIT, "saving the metadata", saving(metadata), _ -> then.run());
    }

    private Runnable saving(ReplicaMetadata metadata) {
        int spareBytes = (env.newest().size() + SPARE_HEADS) * SPARE_BYTES_A_HEAD;
        return () -> room.save(metadata, spareBytes);
    }

    /** A crash may forget that writes were confirmed, since it asks again. It should not forget that they are in doubt. */
    private long restMillis(ReplicaMetadata metadata) {
        boolean hasOnlyGained = saved != null
                && saved.confirmed().notPlainlyIn(metadata.confirmed()).isEmpty()
                && saved.doubted().equals(metadata.doubted());
        return hasOnlyGained ? metadata.state().roster().size() / MEMBERS_A_SECOND * 1_000L : 0;
    }

    private boolean isUrgent(ReplicaMetadata metadata, boolean atRest) {
        return saved == null
                || wantsRoom
                || !hasSaved(revision.getAsLong())
                || saved.restoring() != metadata.restoring()
                || !saved.membership().equals(metadata.membership())
                || !saved.forks().equals(metadata.forks())
                || !saved.contacts().equals(metadata.contacts())
                || saved.leases().size() != metadata.leases().size()
                || (atRest && !saved.confirmed().equals(metadata.confirmed()));
    }
}
