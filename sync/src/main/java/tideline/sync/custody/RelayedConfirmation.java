package tideline.sync.custody;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;

/**
 * A train that follows a neighbour hears only from neighbours what the depots hold. Before it installs another train's snapshot,
 * it must hear that from a neighbour that had no part in the snapshot, since a thief could forge both. On the loop.
 */
public final class RelayedConfirmation {
    private ClockMap awaited = ClockMap.EMPTY;
    private List<String> suspects = List.of();
    private boolean isAwaited;

    /** The neighbour with this certificate says that the depots hold these writes. Without TLS, the certificate is empty. */
    public void note(String certificate, CausalContext held) {
        if (isAwaited && (certificate.isEmpty() || !suspects.contains(certificate))) {
            isAwaited = !held.covers(awaited);
        }
    }

    /** Whether a neighbour with none of these certificates has confirmed these writes, since this was first asked. */
    boolean hasCome(ClockMap writes, List<String> certificates) {
        if (!writes.equals(awaited) || !certificates.equals(suspects)) {
            awaited = writes;
            suspects = certificates;
            isAwaited = true;
        }
        return !isAwaited;
    }
}
