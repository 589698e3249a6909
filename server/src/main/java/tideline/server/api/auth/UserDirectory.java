package tideline.server.api.auth;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.server.http.Problem;
import tideline.store.RocksStore;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;

/**
 * Checks users' tokens against this replica's store. It remembers the valid ones until any user changes, so that a request
 * usually reads nothing, and yet no view ever shows a removal while the removed token still works. Thread-safe.
 */
public final class UserDirectory {

    private static final int BYTES_PER_TOKEN = 290;
    private static final int BYTES_PER_RANGE = 400;

    /** @param step of the view in which the token was valid */
    private record Checked(Caller caller, long step) {}

    private final RocksStore store;

    private final BooleanSupplier isRestoring;
    private final Consumer<StoreDamagedException> onDamage;
    private final Map<String, Checked> byHash = new ConcurrentHashMap<>();

    /**  Whole crews have the same rights, which take more memory than a token does. */
    private final Map<Rights, Rights> sharedRights = new ConcurrentHashMap<>();

    private final AtomicLong heapBytes = new AtomicLong();

    public UserDirectory(RocksStore store, BooleanSupplier isRestoring, Consumer<StoreDamagedException> onDamage) {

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
        Caller caller = byHash.get(hash) instanceof Checked known && known.step() >= store.usersChangedAtStep()
                ? known.caller()
                : check(claim.get());
        if (caller != null && caller.rights().hasExpired()) {
            throw Problem.unauthorised("This token or its user has expired. Ask an admin.");
        }
        return caller;
    }

    private Caller remember(Principal.Issued issued, Rights rights, long step) {
        if (heapBytes.get() > HeapShare.USERS.bytes()) {
            heapBytes.set(0);
            byHash.clear();
            sharedRights.clear();
        }
        Rights shared = sharedRights.computeIfAbsent(rights, _ -> {
            heapBytes.addAndGet(
                    (long) BYTES_PER_RANGE * rights.readable().texts().size());
            return rights;
        });
        var caller = new Caller(issued.token(), shared.until(issued.expiresAtMillis()));
        if (byHash.put(issued.token().hash(), new Checked(caller, step)) == null) {
            heapBytes.addAndGet(BYTES_PER_TOKEN);
        }
        return caller;
    }

    private @Nullable Caller check(@Nullable UserToken token) {
        if (token == null) {
            return null;
        }
        try (View view = store.view()) {
            Principal user = Principal.read(view, Principal.Kind.USER, token.user());
            if (!user.exists()
                    || !(user.token(token.id()).orElse(null) instanceof Principal.Issued issued)
                    || !issued.token().equals(token)) {
                return null;
            }
            Privileges own = user.privileges();
            List<Privileges> roles = own.roles().stream()
                    .map(name -> Principal.read(view, Principal.Kind.ROLE, name))
                    .filter(Principal::exists)
                    .map(Principal::privileges)
                    .toList();
            return remember(issued, Rights.of(own, roles), view.step());
        } catch (StoreDamagedException damage) {
            onDamage.accept(damage);
            throw Problem.unavailable("This user is in a part of the store that is damaged, and nothing was changed."
                    + " Try again, or try another replica.");
        }
    }
}
