package tideline.server.api.auth;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.record.Key;
import tideline.record.range.RecordRange;
import tideline.server.http.Problem;
import tideline.store.RocksStore;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.grant.UserList;

/**
 * Checks users' tokens against this replica's store. It remembers the valid ones until any user changes, so that a request
 * usually reads nothing, and yet no view ever shows a removal while the removed token still works. Thread-safe.
 */
public final class UserDirectory {
    private static final RecordRange USERS = RecordRange.ofCollection(Key.USERS);
    private static final int BYTES_PER_TOKEN = 290;
    private static final int BYTES_PER_RIGHTS_BYTE = 16;

    /** @param step of the view in which the token was valid */
    private record Checked(
            Caller caller, long step, @Nullable UserList granted) {}

    private final RocksStore store;
    /** For the holder of a grant, whose store has no users. */
    private final Supplier<@Nullable UserList> grantedUsers;

    private final BooleanSupplier isRestoring;
    private final Consumer<StoreDamagedException> onDamage;
    private final Map<String, Checked> byHash = new ConcurrentHashMap<>();

    /** By their JSON. Whole crews have the same rights, which take more memory than a token does. */
    private final Map<ByteBuffer, Rights> sharedRights = new ConcurrentHashMap<>();

    private final AtomicLong heapBytes = new AtomicLong();

    public UserDirectory(
            RocksStore store,
            Supplier<@Nullable UserList> grantedUsers,
            BooleanSupplier isRestoring,
            Consumer<StoreDamagedException> onDamage) {
        this.grantedUsers = grantedUsers;
        this.store = store;
        this.isRestoring = isRestoring;
        this.onDamage = onDamage;
    }

    /**
     * Null if it is no user's token.
     *
     * @param claim is asked whose token it is, if the hash is not known already
     */
    @Nullable
    Caller callerWith(String hash, Supplier<@Nullable UserToken> claim) {
        // Its disk may be from before a removal that it has already obeyed.
        if (isRestoring.getAsBoolean()) {
            throw Problem.unavailable("This replica is restoring, so it cannot check a user's token, and nothing was"
                    + " changed. Wait until it has caught up, or ask another replica.");
        }
        Caller caller =
                byHash.get(hash) instanceof Checked known && isCurrent(known) ? known.caller() : check(claim.get());
        if (caller != null && caller.rights().hasExpired()) {
            throw Problem.unauthorised("This user's rights have expired. Ask an admin to extend them.");
        }
        return caller;
    }

    @SuppressWarnings("ReferenceEquality") // a list is replaced whole
    private boolean isCurrent(Checked known) {
        return known.step() >= store.usersChangedAtStep() && known.granted() == grantedUsers.get();
    }

    private Caller remember(UserToken token, byte[] rightsJson, long step, @Nullable UserList granted) {
        if (heapBytes.get() > HeapShare.USERS.bytes()) {
            heapBytes.set(0);
            byHash.clear();
            sharedRights.clear();
        }
        var caller = new Caller(token, sharedRights.computeIfAbsent(ByteBuffer.wrap(rightsJson), _ -> {
            heapBytes.addAndGet((long) BYTES_PER_RIGHTS_BYTE * rightsJson.length);
            return Rights.parse(rightsJson);
        }));
        if (byHash.put(token.hash(), new Checked(caller, step, granted)) == null) {
            heapBytes.addAndGet(BYTES_PER_TOKEN);
        }
        return caller;
    }

    private static UserRecord userIn(@Nullable UserList granted, String name) {
        if (granted == null || granted.isInDoubt(name)) {
            throw Problem.unavailable(
                    "This replica has yet to get its users from a depot, so it cannot check a user's token, and"
                            + " nothing was changed. Try again, or ask another replica.");
        }
        return new UserRecord(name, granted.find(name));
    }

    private @Nullable Caller check(@Nullable UserToken token) {
        if (token == null) {
            return null;
        }
        try (View view = store.view()) {
            UserList granted = grantedUsers.get();
            UserRecord user = view.scope().held().contains(USERS)
                    ? UserRecord.read(view, token.user())
                    : userIn(granted, token.user());
            if (!user.hasToken(token.hash()) || !(user.rightsJson() instanceof byte[] json)) {
                return null;
            }
            return remember(token, json, view.step(), granted);
        } catch (StoreDamagedException damage) {
            onDamage.accept(damage);
            throw Problem.unavailable("This user is in a part of the store that is damaged, and nothing was changed."
                    + " Try again, or try another replica.");
        }
    }
}
