package tideline.sync.roster;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.DialledAddress;
import tideline.sync.wire.Member;

/**
 * The addresses in this replica's entry. A train keeps those that have left its settings until they are dropped, since it may
 * still hold the only copy of what it got there. Each change returns whether it is news.
 */
public final class OwnAddresses {
    private final List<DialledAddress> listed;
    private final boolean keepsUnlisted;

    /** The keys have no name. */
    private final Map<DialledAddress, String> names = new LinkedHashMap<>();

    OwnAddresses(ReplicaSettings settings) {
        listed = Stream.concat(
                        settings.peers().stream().map(address -> new DialledAddress(address, false, "")),
                        settings.neighbours().stream().map(address -> new DialledAddress(address, true, "")))
                .limit(Member.MOST_ADDRESSES)
                .toList();
        keepsUnlisted = settings.role() == Role.TRAIN;
        listed.forEach(address -> names.put(address, ""));
    }

    /** Those in the settings at which no disk of this name is known to have met a member. */
    public List<DialledAddress> unanswered() {
        return all().stream()
                .filter(address -> address.isUnanswered() && listed.contains(address))
                .toList();
    }

    /** Those that are no longer in the settings. */
    public List<DialledAddress> unlisted() {
        return names.keySet().stream().filter(each -> !listed.contains(each)).toList();
    }

    /** Whether the name is that of whoever last answered at one of them. */
    public boolean leadTo(String name) {
        return names.containsValue(name);
    }

    List<DialledAddress> all() {
        return names.entrySet().stream()
                .map(each -> each.getKey().answeredBy(each.getValue()))
                .toList();
    }

    boolean noteAnswer(DialledAddress answered) {
        String before = names.replace(answered.answeredBy(""), answered.name());
        return before != null && !before.equals(answered.name());
    }

    /** From an entry of this disk. */
    void recall(Member entry) {
        entry.addresses().stream()
                .limit(keepsUnlisted ? Member.MOST_ADDRESSES - names.size() : 0)
                .forEach(address -> names.putIfAbsent(address.answeredBy(""), ""));
        learnNamesFrom(entry);
    }

    /** From an entry of any disk of this name. */
    boolean learnNamesFrom(Member entry) {
        boolean isNews = false;
        for (DialledAddress address : entry.addresses()) {
            isNews |= !address.name().isEmpty() && names.replace(address.answeredBy(""), "", address.name());
        }
        return isNews;
    }

    boolean drop(Collection<DialledAddress> unlisted) {
        return names.keySet().removeAll(unlisted);
    }

    /** Whoever answered there, since two live copies of a replica may not agree on that. */
    boolean areAllIn(Member entry) {
        return entry.addresses().stream()
                .map(address -> address.answeredBy(""))
                .toList()
                .containsAll(names.keySet());
    }
}
