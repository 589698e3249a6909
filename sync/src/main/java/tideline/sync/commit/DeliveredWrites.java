package tideline.sync.commit;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Stands in for confirmations on a train that lists no depot, which never gets any. These are the own writes that its
 * neighbours have said that depots hold, if no forgery came to light soon after. They have been open to deletes for long,
 * so they are not written again on a mere suspicion. On any other replica there are none.
 */
public final class DeliveredWrites {
    private static final String FILE = "delivered";

    /** By then a forged snapshot at the depot has stopped every train below it from keeping up. */
    private static final long FORGERY_SHOWS_MILLIS = 30_000;

    private final Environment env;
    private final boolean isInUse;
    private ClockMap delivered;
    private ClockMap said = ClockMap.EMPTY;
    private long saidMillis;
    private @Nullable ClockMap saved;
    private long saveMillis = Long.MIN_VALUE;

    /** @param handedOut is taken to have arrived, if there is no file to say what has */
    DeliveredWrites(Environment env, ClockMap handedOut) {
        this.env = env;
        isInUse = env.settings().hasNeighbours() && env.settings().peers().isEmpty();
        saved = isInUse
                ? ChecksummedFile.parse(env.storage().disk().readIfAble(FILE), ClockMap::readFrom)
                        .orElse(null)
                : ClockMap.EMPTY;
        delivered = saved == null ? handedOut : saved;
    }

    /** @param isInContact whether it is keeping up with a train that is current, and nothing that peers say is in doubt */
    public void review(boolean isInContact, ClockMap heldByDepots) {
        if (!isInUse) {
            return;
        }
        if (!isInContact) {
            said = ClockMap.EMPTY;
        } else if (env.nowMillis() - saidMillis >= FORGERY_SHOWS_MILLIS) {
            delivered = delivered.join(said, env.lineage());
            said = heldByDepots.writtenBy(env.name(), env.lineage());
            saidMillis = env.nowMillis();
        }
        if (!Objects.equals(delivered, saved) && env.nowMillis() >= saveMillis) {
            ClockMap saving = delivered;
            saveMillis = env.nowMillis() + FORGERY_SHOWS_MILLIS;
            env.runRetryable(Lane.UPKEEP, "saving which writes have arrived", () -> save(saving), done -> {
                saved = done ? saving : saved;
            });
        }
    }

    long lastTickOf(long clock) {
        return env.causalContext(delivered).tickOf(clock);
    }

    private void save(ClockMap map) {
        var out = new ByteWriter();
        map.writeTo(out);
        env.storage().disk().replace(FILE, ChecksummedFile.toBytes(out));
    }
}
