package tideline.sync.parcel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.sync.custody.ParkedParcels.Parked;

/**
 * Finds the parked parcels whose needs are held, or will be once those before them are logged. An outbox's order is nearly
 * always a causal one, so the first scan usually finds them all. Blocks.
 */
final class AdmissionPass {
    private static final int READ_BYTES = 64 << 10;

    /** The record of each is read on the commit lane, while clients wait. */
    private static final int MOST_BLIND_WRITES = 1_000;

    record Admissible(Parked parked, Parcel parcel) {}

    /**
     * @param admissible in the order in which they must be logged
     * @param blind likewise. None of the others needs them, and they need none of the others.
     * @param isWhole false if the pass stopped before it had looked at them all
     */
    record Result(List<Admissible> admissible, List<Admissible> blind, boolean isWhole) {}

    private final Outbox outbox;
    private final Predicate<Parcel> isAllowed;
    private final CausalContext held;
    private final List<Admissible> admissible = new ArrayList<>();

    /** What the store shows, and the blind parcels so far. Their removals must be able to read all their needs. */
    private final CausalContext readable;

    private final List<Admissible> blind = new ArrayList<>();
    private long blindWrites;
    private final Map<Long, Parcel> lastRead = new HashMap<>();
    private long bytesLeft;

    /** @param held is added to, as is the next */
    AdmissionPass(
            Outbox outbox, Predicate<Parcel> isAllowed, CausalContext held, CausalContext readable, long mostBytes) {
        this.readable = readable;
        this.outbox = outbox;
        this.isAllowed = isAllowed;
        this.held = held;
        bytesLeft = mostBytes;
    }

    Result run(List<Parked> parked) {
        List<Parked> left = parked;
        for (int found = -1; found < admissible.size(); ) {
            found = admissible.size();
            List<Parked> blocked = new ArrayList<>();
            for (Parked next : left) {
                if (bytesLeft <= 0 || blindWrites >= MOST_BLIND_WRITES) {
                    return new Result(admissible, blind, false);
                }
                if (!((next.mayBeAdmissible(held) || next.mayBeAdmissible(readable)) && take(next))) {
                    blocked.add(next);
                }
            }
            left = blocked;
        }
        return new Result(admissible, blind, true);
    }

    private boolean take(Parked parked) {
        if (held.covers(parked.lastTags())) {
            return true;
        }
        if (!(read(parked.position()) instanceof Parcel parcel) || !isAllowed.test(parcel)) {
            return false;
        }
        CausalContext grown = parcel.isBlind() ? readable : held;
        Optional<Tag> lacking = parcel.firstLacking(grown);
        lacking.ifPresentOrElse(parked::await, () -> {
            (parcel.isBlind() ? blind : admissible).add(new Admissible(parked, parcel));
            blindWrites += parcel.isBlind() ? parcel.writeCount() : 0;
            parcel.blocks().forEach(block -> {
                grown.add(block.ranges());
                bytesLeft -= block.bytes().length;
            });
        });
        return lacking.isEmpty();
    }

    /** Null if it has been released meanwhile, or both copies are damaged. */
    private @Nullable Parcel read(long position) {
        if (!lastRead.containsKey(position)) {
            lastRead.clear();
            outbox.read(position, READ_BYTES)
                    .entries()
                    .forEach(entry -> lastRead.put(entry.position(), entry.parcel()));
        }
        return lastRead.get(position);
    }
}
