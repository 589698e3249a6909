package tideline.server.api.records;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.server.http.Request;

/** The requests with an idempotency key that are being served. Thread-safe. */
final class KeyUses {
    final class Use implements AutoCloseable {
        final String keyHash;
        private final Request request;

        /** Null until its token has been accepted, and it may then be anybody's. */
        volatile @Nullable String owner;

        /** Whether its key was surely new as it began, and no copy has come since. A long upload may outlast its mark. */
        volatile boolean isNew;

        private Use(String keyHash, Request request) {
            this.keyHash = keyHash;
            this.request = request;
        }

        boolean hasCopy() {
            return of(keyHash, owner).count() > 1;
        }

        @Override
        public void close() {
            byKeyHash.computeIfPresent(keyHash, (_, uses) -> {
                List<Use> left = uses.stream().filter(use -> use != this).toList();
                return left.isEmpty() ? null : left;
            });
            of(keyHash, owner).forEach(copy -> copy.isNew = false);
        }
    }

    private final Map<String, List<Use>> byKeyHash = new ConcurrentHashMap<>();

    Use begin(String keyHash, Request request) {
        var use = new Use(keyHash, request);
        byKeyHash.merge(
                keyHash,
                List.of(use),
                (others, own) -> Stream.concat(others.stream(), own.stream()).toList());
        return use;
    }

    /** Null if it has no key. */
    @Nullable
    Use find(Request request) {
        return RepeatedWrites.keyOf(request) instanceof String key
                ? of(RequestIdentity.hashOfKey(key), null)
                        .filter(use -> use.request == request)
                        .findAny()
                        .orElseThrow()
                : null;
    }

    void noteOwner(Use use, String owner) {
        use.owner = owner;
        of(use.keyHash, owner).forEach(copy -> copy.isNew = false);
    }

    /** Those that may be this owner's, or all if it is null. */
    Stream<Use> of(String keyHash, @Nullable String owner) {
        return byKeyHash.getOrDefault(keyHash, List.of()).stream()
                .filter(use -> owner == null || !(use.owner instanceof String known) || known.equals(owner));
    }
}
