package tideline.sync.host;

import java.util.List;

/**
 * The signed lists of revoked certificates that a replica knows. To the links they are opaque, and merely passed on.
 * What is revoked only ever grows, so lists may arrive in any order and any number of times. Thread-safe.
 */
public interface Revocations {
    /** For a replica without certificates. */
    Revocations NONE = new Revocations() {
        @Override
        public long digest() {
            return 0;
        }

        @Override
        public List<byte[]> lists() {
            return List.of();
        }

        @Override
        public boolean merge(String peer, List<byte[]> lists) {
            return false;
        }
    };

    /** Equal on replicas that revoke the same certificates, and 0 if there are none. Read it before the lists. */
    long digest();

    List<byte[]> lists();

    /** Whether a {@link Connection#certificate} that was once let in has been revoked. */
    default boolean isRevoked(String certificate) {
        return false;
    }

    /** Its holder may then be a thief, or more likely an honest replica that has a new certificate. */
    default boolean isOfRemovedAuthority(String certificate) {
        return false;
    }

    /** Adds those that the fleet's authority has signed, and ignores the rest. Returns whether more is now revoked. Blocks. */
    boolean merge(String peer, List<byte[]> lists);

    /** As {@link #merge}, but the rest become {@linkplain #dormantLists dormant}, since a depot is believed. */
    default boolean mergeFromDepot(String depot, List<byte[]> lists) {
        return merge(depot, lists);
    }

    /** The lists of authorities that are not trusted now. They count for nothing unless their authority is put back. */
    default List<byte[]> dormantLists() {
        return List.of();
    }
}
