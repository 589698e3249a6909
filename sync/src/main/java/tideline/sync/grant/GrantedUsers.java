package tideline.sync.grant;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.View;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** At a grant's holder, the users that depots have sent it. At a depot, the lists that it has made for holders. On the loop. */
public final class GrantedUsers {
    private static final String FILE = "granted-users";
    private static final int MOST_GRANTS = 256;
    /** After a pass over the users, or a save, that has failed. */
    private static final long REST_MILLIS = 500;

    record Made(long revision, long digest, UserList list, ClockMap shown) {}

    private final Environment env;
    private final SequencedMap<RangeSet, Made> made = new LinkedHashMap<>();
    private volatile UserList.Source source = UserList.Source.NONE;
    private volatile @Nullable UserList held;
    private long saves;
    private long restUntilMillis = Long.MIN_VALUE;

    public GrantedUsers(Environment env) {
        this.env = env;
        held = ChecksummedFile.parse(env.storage().disk().readIfAble(FILE), UserList::readFrom)
                .orElse(null);
    }

    /** From any thread, as is the next. */
    public void takeFrom(UserList.Source lists) {
        source = lists;
    }

    /** Null until a depot has sent one. */
    public @Nullable UserList held() {
        return held;
    }

    /** Until a full disk has room, the old file is deleted, so that a restart cannot bring back a user who has been removed. */
    void replace(UserList list, Runnable then) {
        Disk disk = env.storage().disk();
        long attempt = ++saves;
        boolean[] isSaved = {false};
        Runnable save = () -> {
            isSaved[0] = DiskRoom.suffices(() -> disk.replace(FILE, ChecksummedFile.toBytes(list.written())));
            if (!isSaved[0]) {
                disk.delete(FILE);
                disk.syncFolder();
            }
        };
        env.runRetryable(Lane.COMMIT, "saving the users", save, _ -> {
            held = list;
            then.run();
            if (!isSaved[0]) {
                env.loop().schedule(REST_MILLIS, () -> retry(list, attempt));
            }
        });
    }

    private void retry(UserList list, long attempt) {
        if (attempt == saves) {
            replace(list, () -> {});
        }
    }

    /** Null until one that is up to date has been made. */
    @Nullable
    Made madeFor(RangeSet grant) {
        long revision = source.revision();
        if (made.get(grant) instanceof Made known && known.revision() == revision) {
            return known;
        }
        if (env.nowMillis() >= restUntilMillis) {
            restUntilMillis = Long.MAX_VALUE;
            env.offloadRetryable(Lane.BULK, "listing the users within a grant", () -> make(grant, revision), result -> {
                restUntilMillis = env.nowMillis() + (result.isPresent() ? 0 : REST_MILLIS);
                result.ifPresent(list -> made.putLast(grant, list));
                if (made.size() > MOST_GRANTS) {
                    made.pollFirstEntry();
                }
                env.changed();
            });
        }
        return null;
    }

    private Made make(RangeSet grant, long revision) {
        try (View view = env.store().view()) {
            UserList list = source.within(grant, view);
            return new Made(revision, list.digest(), list, view.applied());
        }
    }
}
