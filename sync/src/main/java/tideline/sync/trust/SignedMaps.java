package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/** Verified signed maps, and the writes that they cover between them. On the loop. */
final class SignedMaps {
    /** Of depots' maps, and of trains' apart from those, since a thief can sign any number. Beyond this the oldest go. */
    private static final int MOST_OF_A_KIND = 128;

    /** @param number rises with each that is added */
    record Kept(long number, SignedMap signed) {}

    /** Oldest first. */
    private final List<Kept> kept = new ArrayList<>();

    private long lastNumber;

    // The highest tick of each clock in the maps that are kept. The second is within the first.
    private ClockMap byAnybody = ClockMap.EMPTY;
    private ClockMap byDepots = ClockMap.EMPTY;

    /** Returns whether it is kept. */
    boolean add(SignedMap signed) {
        if (!wouldAdd(signed)) {
            return false;
        }
        replaceWith(signed);
        return true;
    }

    /** False if it says nothing new, and takes the place of no more than one. */
    boolean wouldAdd(SignedMap signed) {
        return !isWithin(signed.writes(), signed.isByDepot() ? byDepots : byAnybody)
                || kept.stream().filter(old -> replaces(signed, old)).count() > 1;
    }

    /** Only for reading, since it is this very object if none is left out. */
    SignedMaps without(Predicate<SignedMap> isLeftOut) {
        List<Kept> left =
                kept.stream().filter(each -> !isLeftOut.test(each.signed())).toList();
        if (left.size() == kept.size()) {
            return this;
        }
        var rest = new SignedMaps();
        rest.kept.addAll(left);
        left.forEach(each -> rest.cover(each.signed()));
        return rest;
    }

    /** Keeps it even if it says nothing new, since it may say in one map what took many. */
    void replaceWith(SignedMap signed) {
        kept.removeIf(old -> replaces(signed, old));
        kept.add(new Kept(++lastNumber, signed));
        cover(signed);
        List<Kept> alike = kept.stream()
                .filter(each -> each.signed().isByDepot() == signed.isByDepot())
                .toList();
        if (alike.size() > MOST_OF_A_KIND) {
            kept.remove(alike.getFirst());
            retainFor(_ -> true);
        }
    }

    /** Drops each map that later ones make needless, as far as the tags go that still matter. */
    void retainFor(Predicate<Tag> matters) {
        byAnybody = ClockMap.EMPTY;
        byDepots = ClockMap.EMPTY;
        for (Kept each : List.copyOf(kept).reversed()) {
            SignedMap signed = each.signed();
            ClockMap news = signed.writes().notPlainlyIn(signed.isByDepot() ? byDepots : byAnybody);
            if (news.heads().stream().anyMatch(matters)) {
                cover(signed);
            } else {
                kept.remove(each);
            }
        }
    }

    ClockMap byAnybody() {
        return byAnybody;
    }

    ClockMap byDepots() {
        return byDepots;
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
        byAnybody = byAnybody.union(signed.writes());
        byDepots = signed.isByDepot() ? byDepots.union(signed.writes()) : byDepots;
    }

    private static boolean replaces(SignedMap signed, Kept old) {
        return (signed.isByDepot() || !old.signed().isByDepot())
                && isWithin(old.signed().writes(), signed.writes());
    }

    private static boolean isWithin(ClockMap writes, ClockMap others) {
        return writes.notPlainlyIn(others).isEmpty();
    }
}
