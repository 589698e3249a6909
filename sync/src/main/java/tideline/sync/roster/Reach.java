package tideline.sync.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import tideline.sync.wire.DialledAddress;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * Whom a name's disks may have exchanged writes with, as far as their entries can tell. That includes members which they
 * could have met since they were last heard of.
 *
 * @param contacts those that it is known to have met
 * @param usesLocalNetwork whether it links with any train that it finds there
 */
record Reach(
        String name,
        boolean isDepot,
        List<String> contacts,
        boolean mayDialAnyDepot,
        boolean hasNeighbours,
        boolean mayDialAnyNeighbour,
        boolean usesLocalNetwork) {

    /** Once a member has written an entry itself, that says what its settings are, which a stand-in could only guess. */
    static Reach of(Listing listing) {
        List<Member> disks = listing.disks().stream()
                .filter(disk -> !listing.isRetired(disk))
                .toList();
        boolean hasOwnEntry = disks.stream().anyMatch(disk -> !disk.isStandIn());
        List<DialledAddress> addresses = disks.stream()
                .filter(disk -> !(hasOwnEntry && disk.isStandIn()))
                .flatMap(disk -> disk.addresses().stream())
                .toList();
        SortedSet<String> contacts = new TreeSet<>();
        disks.forEach(disk -> contacts.addAll(disk.contacts()));
        addresses.forEach(address -> contacts.add(address.name()));
        contacts.removeAll(List.of("", listing.name()));
        List<DialledAddress> unanswered = new ArrayList<>(
                addresses.stream().filter(DialledAddress::isUnanswered).toList());
        unanswered.removeAll(addresses.stream()
                .filter(each -> !each.isUnanswered())
                .map(each -> each.answeredBy(""))
                .toList());
        boolean isDepot = disks.stream().anyMatch(Member::isDepot);
        return new Reach(
                listing.name(),
                isDepot,
                List.copyOf(contacts),
                isDepot || unanswered.stream().anyMatch(each -> !each.isNeighbour()),
                addresses.stream().anyMatch(DialledAddress::isNeighbour),
                unanswered.stream().anyMatch(DialledAddress::isNeighbour),
                addresses.contains(DialledAddress.LOCAL_NETWORK));
    }

    boolean mayHaveMet(Reach other) {
        return !name.equals(other.name) && (mayHaveDialled(other) || other.mayHaveDialled(this));
    }

    private boolean mayHaveDialled(Reach other) {
        return contacts.contains(other.name)
                || (mayDialAnyDepot && other.isDepot)
                || (mayDialAnyNeighbour && other.hasNeighbours)
                || (usesLocalNetwork && other.usesLocalNetwork);
    }
}
