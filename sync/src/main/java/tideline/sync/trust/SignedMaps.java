package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/** Verified signed maps, and the writes that they cover between them. On the loop. */
final class SignedMaps {
    /** Beyond this the oldest go. */
    private static final int MOST_MAPS = 128;

    /** @param number rises with each that is added */
    record Kept(long number, SignedMap signed) {}

    /** Oldest first. */
    private final List<Kept> kept = new ArrayList<>();

    private long lastNumber;

    /** The highest tick of each clock in the maps that are kept. */
    private ClockMap covered = ClockMap.EMPTY;

    private ClockMap settled = ClockMap.EMPTY;

    /** False if it says nothing new, and is not kept. */
    boolean add(SignedMap signed) {
        if (isWithin(signed.writes(), covered) && isWithin(signed.settled(), settled)) {
            return false;
        }
        replaceWith(signed);
        return true;
    }

    /** Keeps it even if it says nothing new, since it may say in one map what took many. */
    void replaceWith(SignedMap signed) {
        kept.removeIf(old -> isWithin(old.signed().writes(), signed.writes())
                && isWithin(old.signed().settled(), signed.settled()));
        kept.add(new Kept(++lastNumber, signed));
        cover(signed);
        if (kept.size() > MOST_MAPS) {
            kept.removeFirst();
            retainFor(_ -> true);
        }
    }

    /** Drops each map that later ones make needless, as far as the tags go that still matter. */
    void retainFor(Predicate<Tag> matters) {
        covered = ClockMap.EMPTY;
        settled = ClockMap.EMPTY;
        for (Kept each : List.copyOf(kept).reversed()) {
            SignedMap signed = each.signed();
            ClockMap news =
                    signed.writes().notPlainlyIn(covered).union(signed.settled().notPlainlyIn(settled));
            if (news.heads().stream().anyMatch(matters)) {
                cover(signed);
            } else {
                kept.remove(each);
            }
        }
    }

    ClockMap covered() {
        return covered;
    }

    ClockMap settled() {
        return settled;
    }

    List<Kept> after(long number) {
        return number == lastNumber
                ? List.of()
                : kept.stream().filter(each -> each.number() > number).toList();
    }

    List<SignedMap> all() {
        return kept.stream().map(Kept::signed).toList();
    }

    private void cover(SignedMap signed) {
        covered = covered.union(signed.writes());
        settled = settled.union(signed.settled());
    }

    private static boolean isWithin(ClockMap writes, ClockMap others) {
        return writes.notPlainlyIn(others).isEmpty();
    }
}
