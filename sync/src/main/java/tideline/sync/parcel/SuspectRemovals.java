package tideline.sync.parcel;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.log.outbox.Parcel;
import tideline.log.outbox.Parcel.Claimant;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;

/**
 * Keeps a parcel parked once one of its {@linkplain Parcel#claimants claimants} is revoked. A thief could otherwise leave a
 * delete that waits for an offline train's next writes, and removes them long after its key has stopped working.
 * The same goes for such a parcel whose needs an operator has given up, since those writes may be yet to be made. Thread-safe.
 */
final class SuspectRemovals {
    private final Environment env;
    private final Set<Claimant> holding = new HashSet<>();
    private final Set<Claimant> released = new HashSet<>();
    private final List<Claimant> unreported = new ArrayList<>();

    SuspectRemovals(Environment env) {
        this.env = env;
    }

    synchronized boolean holdBack(Parcel parcel) {
        List<Claimant> suspects = parcel.claimants().stream()
                .filter(each -> !released.contains(each)
                        && (parcel.lacksNeeds() || env.host().revocations().isRevoked(each.certificate())))
                .toList();
        suspects.stream().filter(holding::add).forEach(unreported::add);
        return !suspects.isEmpty();
    }

    /** On the loop. */
    synchronized void report() {
        unreported.forEach(each -> env.report(new ReplicaEvent.SuspectRemovalsParked(each.writer())));
        unreported.clear();
    }

    /** On an operator's word. Returns whether any of that train's parcels were being held back. */
    synchronized boolean release(String train) {
        holding.stream().filter(each -> each.writer().equals(train)).forEach(released::add);
        return holding.removeAll(released);
    }
}
