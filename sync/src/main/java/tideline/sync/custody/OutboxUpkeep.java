package tideline.sync.custody;

import java.util.List;
import tideline.log.outbox.Root;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/** Saves what others have staged in the outbox's root, and keeps both copies of the outbox sound. On the loop. */
public final class OutboxUpkeep {
    private static final long RETRY_MILLIS = 1_000;

    /** Part of the scrub. Each check reads both copies of the root and of one segment. */
    private static final long CHECK_MILLIS = 30_000;

    private final Environment env;
    private final OutboxWriter writer;
    private boolean isSaving;
    private boolean isRepairing;
    private boolean hasSaveFailed;
    private long saveAgainMillis = Long.MIN_VALUE;
    private long checkMillis;

    public OutboxUpkeep(Environment env, OutboxWriter writer) {
        this.env = env;
        this.writer = writer;
        checkMillis = env.nowMillis() + CHECK_MILLIS;
    }

    /** Whether the replica knows something that the disk has had no room to record. */
    public boolean lacksRoom() {
        return hasSaveFailed || writer.mayBeBehind();
    }

    public void saveRootIfStaged() {
        Root root = env.outbox().root();
        if (root.hasSaved(root.revision())) {
            hasSaveFailed = false;
        } else if (!isSaving && env.nowMillis() >= saveAgainMillis) {
            isSaving = true;
            env.runRetryable(Lane.COMMIT, "saving the outbox's root", root::save, isSaved -> {
                isSaving = false;
                hasSaveFailed = !isSaved;
                saveAgainMillis = isSaved ? saveAgainMillis : env.nowMillis() + RETRY_MILLIS;
                env.changed();
            });
        }
    }

    /** For a clean stop. It runs {@code then} whether or not there was room. */
    public void saveLast(Runnable then) {
        env.runRetryable(Lane.COMMIT, "saving the outbox's root", env.outbox().root()::save, _ -> then.run());
    }

    public void onTimer() {
        boolean checks = env.nowMillis() >= checkMillis && env.tuning().scrubBytesPerSecond() > 0;
        if (isRepairing
                || !(checks
                        || writer.mayBeBehind()
                        || !env.outbox().unrepaired().isEmpty())) {
            return;
        }
        isRepairing = true;
        checkMillis = checks ? env.nowMillis() + CHECK_MILLIS : checkMillis;
        env.loop().offload(Lane.COMMIT, () -> DiskRoom.suffices(writer::catchUp));
        env.offloadRetryable(Lane.COMMIT, "mending the outbox", () -> repair(checks), repaired -> {
            isRepairing = false;
            repaired.orElse(List.of()).forEach(file -> env.report(new ReplicaEvent.OutboxRepaired(file)));
        });
    }

    private List<String> repair(boolean checksFirst) {
        if (checksFirst) {
            env.outbox().checkNext();
        }
        List<String> damaged = env.outbox().unrepaired();
        env.outbox().repair();
        return damaged;
    }
}
