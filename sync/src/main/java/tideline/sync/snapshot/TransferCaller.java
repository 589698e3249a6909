package tideline.sync.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.Peer;

/** Whether a caller, who may be a thief, has added to the staged transfer. That outlives a restart, as the transfer does. */
final class TransferCaller {
    private static final String FILE = "incoming-caller";

    /** @param revocations their digest when the first caller added to it */
    private record Noted(String name, long revocations) {}

    private final Environment env;
    private final List<@Nullable Noted> ofParked = new ArrayList<>();
    private @Nullable Noted noted;
    private @Nullable Noted saved;
    private boolean isSaving;

    TransferCaller(Environment env) {
        this.env = env;
        noted = ChecksummedFile.parse(
                        env.storage().disk().readIfAble(FILE), in -> new Noted(in.string(), in.fixedLong()))
                .orElse(null);
        saved = noted;
    }

    /** The last, if there was any. */
    @Nullable
    String name() {
        return noted == null ? null : noted.name();
    }

    /** If so, the transfer may be the thief's, and lead to a map that nobody has. */
    boolean isAnyRevokedSince() {
        return noted != null && noted.revocations() != env.host().revocations().digest();
    }

    /** @param isFirst whether nothing is staged yet */
    void note(Peer source, boolean isFirst) {
        noted = isFirst ? null : noted;
        if (source.isCaller()) {
            noted = new Noted(
                    source.name(), noted == null ? env.host().revocations().digest() : noted.revocations());
        }
        saveIfDue();
    }

    /** Meanwhile it is the first parked transfer's note that is saved, since a restart keeps only that one. */
    void park() {
        ofParked.add(noted);
    }

    void unpark() {
        noted = ofParked.removeLast();
    }

    void saveIfDue() {
        Noted saving = ofParked.isEmpty() ? noted : ofParked.getFirst();
        if (!isSaving && !Objects.equals(saving, saved)) {
            isSaving = true;
            env.runRetryable(Lane.UPKEEP, "saving who has added to a transfer", () -> save(saving), done -> {
                isSaving = false;
                saved = done ? saving : saved;
            });
        }
    }

    private void save(@Nullable Noted caller) {
        Disk disk = env.storage().disk();
        if (caller == null) {
            disk.delete(FILE);
        } else {
            disk.replace(
                    FILE,
                    ChecksummedFile.toBytes(
                            new ByteWriter().string(caller.name()).fixedLong(caller.revocations())));
        }
    }
}
