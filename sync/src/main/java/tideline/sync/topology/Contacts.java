package tideline.sync.topology;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.roster.OwnEntry;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.DialledAddress;

/**
 * Records in the roster who answers at each address that a replica lists, and drops a train's contacts once they hold nothing
 * that only they and the train have. Together these say who must answer its roll call, and whose calls it must answer.
 *
 * <p>A train greets every depot that it lists, long before it needs one. Until then every depot's roll call must ask it.
 */
final class Contacts {
    /** A train that has only just left a tunnel has better uses for its link. */
    private static final long FIRST_GREETING_MILLIS = 1_000;

    private static final long GREETING_MILLIS = 5_000;
    private static final long LONGEST_PAUSE_MILLIS = 300_000;

    private final Environment env;
    private final StateMemory memory;
    private final Function<String, Link> dial;
    private final Predicate<ClockMap> isHeldByDepots;

    /** The addresses that have answered in this run. */
    private final Set<DialledAddress> greeted = new HashSet<>();

    /** Greetings from names that the roster lacks so far, which may be strangers. By address. */
    private final Map<DialledAddress, String> unrecorded = new HashMap<>();

    private final List<Link> calls = new ArrayList<>();
    private long pauseMillis = GREETING_MILLIS;
    private long nextGreetingMillis = Long.MIN_VALUE;

    /** Contacts that are neither listed nor linked, and what this train held when that was first so. */
    private final Set<String> leaving = new HashSet<>();

    private List<DialledAddress> leavingAddresses = List.of();
    private ClockMap heldAsTheyLeft = ClockMap.EMPTY;

    Contacts(Environment env, StateMemory memory, Function<String, Link> dial, Predicate<ClockMap> isHeldByDepots) {
        this.env = env;
        this.memory = memory;
        this.dial = dial;
        this.isHeldByDepots = isHeldByDepots;
    }

    void onGreeted(Link link) {
        noteAnswer(link);
        if (calls.remove(link)) {
            link.drop("it has been greeted");
        }
    }

    void onUp(Session session) {
        leaving.remove(session.name());
    }

    /** A depot that is listed as a neighbour is never linked to as one, so nobody else can be at that address. */
    void onRefused(Link link) {
        if (link.isNeighbour() && link.hello() != null && link.role() == Role.DEPOT) {
            noteAnswer(link);
        }
    }

    void tick(LinkTable links) {
        memory.own()
                .noteAnswers(unrecorded.entrySet().stream()
                        .filter(each -> memory.roster().knows(each.getValue()))
                        .map(each -> each.getKey().answeredBy(each.getValue()))
                        .toList());
        unrecorded.values().removeIf(memory.roster()::knows);
        if (!env.isDepot() && memory.own().isLevel()) {
            greet(links);
        }
        if (!env.isDepot() && memory.own().isRestored()) {
            dropLeavers(links);
        }
    }

    private void noteAnswer(Link link) {
        ReplicaSettings settings = env.settings();
        if (link.address() instanceof String address
                && (link.isNeighbour() ? settings.neighbours() : settings.peers()).contains(address)) {
            var listed = new DialledAddress(address, link.isNeighbour(), "");
            greeted.add(listed);
            unrecorded.put(listed, link.name());
        }
    }

    private void greet(LinkTable links) {
        calls.removeIf(call -> {
            boolean isOver = call.ageMillis() >= GREETING_MILLIS;
            if (isOver) {
                call.drop("it did not answer a greeting");
            }
            return isOver;
        });
        if (env.nowMillis() >= nextGreetingMillis
                && links.depots().stream().anyMatch(depot -> depot.link().ageMillis() >= FIRST_GREETING_MILLIS)) {
            nextGreetingMillis = env.nowMillis() + pauseMillis;
            // A roll call may be waiting for the answer.
            pauseMillis = memory.own().isCalling() ? GREETING_MILLIS : Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
            env.settings().peers().stream()
                    .filter(address -> !greeted.contains(new DialledAddress(address, false, "")))
                    .forEach(address -> calls.add(dial.apply(address)));
        }
    }

    /** Whatever a contact gave this train, or got from it, can be had from a depot once that holds all that the train did. */
    private void dropLeavers(LinkTable links) {
        OwnEntry own = memory.own();
        if (isAnyLeaving() && isHeldByDepots.test(heldAsTheyLeft)) {
            own.drop(leaving, leavingAddresses);
            leaving.clear();
            leavingAddresses = List.of();
        }
        if (!isAnyLeaving()) {
            own.entry().contacts().stream()
                    .filter(name ->
                            !links.isUp(name) && !own.addresses().leadTo(name) && !unrecorded.containsValue(name))
                    .forEach(leaving::add);
            leavingAddresses = own.addresses().unlisted();
            heldAsTheyLeft = isAnyLeaving() ? env.newest().union(memory.heldBeyondTheLog()) : ClockMap.EMPTY;
        }
    }

    private boolean isAnyLeaving() {
        return !leaving.isEmpty() || !leavingAddresses.isEmpty();
    }
}
