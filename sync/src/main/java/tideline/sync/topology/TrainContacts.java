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
import tideline.sync.state.StateMemory;

/**
 * Keeps a train's contacts in the roster: those who must answer its roll call, and whose calls it must answer.
 *
 * <p>The train greets every depot that it lists, long before it needs one. Otherwise it could first meet a depot which is
 * cut off, and nobody would know to ask this train if that depot then lost its disk.
 */
final class TrainContacts {
    /** A train that has only just left a tunnel has better uses for its link. */
    private static final long FIRST_GREETING_MILLIS = 1_000;

    private static final long GREETING_MILLIS = 5_000;
    private static final long LONGEST_PAUSE_MILLIS = 300_000;

    private final Environment env;
    private final StateMemory memory;
    private final Function<String, Link> dial;
    private final Predicate<ClockMap> isHeldByDepots;

    /** By address, in this boot. */
    private final Map<String, String> greeted = new HashMap<>();

    private final List<Link> calls = new ArrayList<>();
    private long pauseMillis = GREETING_MILLIS;
    private long nextGreetingMillis = Long.MIN_VALUE;

    /** Contacts that are neither listed nor linked, and what this train held when that was first so. */
    private final Set<String> leaving = new HashSet<>();

    private ClockMap heldAsTheyLeft = ClockMap.EMPTY;

    TrainContacts(
            Environment env, StateMemory memory, Function<String, Link> dial, Predicate<ClockMap> isHeldByDepots) {
        this.env = env;
        this.memory = memory;
        this.dial = dial;
        this.isHeldByDepots = isHeldByDepots;
    }

    void onGreeted(Link link) {
        // A train that has yet to join a fleet is greeted by a stranger's depot too.
        if (!env.isDepot()
                && !link.isNeighbour()
                && link.address() instanceof String address
                && memory.own().isBootstrapped()) {
            greeted.put(address, link.name());
            memory.own().addContact(link.name());
        }
        if (link.isNeighbour()
                && link.address() instanceof String address
                && listedNeighbours().contains(address)) {
            greeted.put(address, link.name());
        }
        if (calls.remove(link)) {
            link.drop("it has been greeted");
        }
    }

    void onUp(Session session) {
        leaving.remove(session.name());
        if (session.kind().isServedByDepot() && session.link().address() instanceof String address) {
            greeted.put(address, session.name());
        }
    }

    void onTimer(LinkTable links) {
        if (!env.isDepot() && memory.own().isRestored()) {
            greet(links);
            dropLeavers(links);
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
            pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
            env.settings().peers().stream()
                    .filter(address -> !greeted.containsKey(address))
                    .forEach(address -> calls.add(dial.apply(address)));
        }
    }

    /** Whatever a contact gave this train, or got from it, can be had from a depot once that holds all that the train did. */
    private void dropLeavers(LinkTable links) {
        if (!leaving.isEmpty() && isHeldByDepots.test(heldAsTheyLeft)) {
            memory.own().dropContacts(leaving);
            leaving.clear();
        }
        if (leaving.isEmpty()) {
            // Until an address has answered in this boot, any contact may be the one that is listed there.
            boolean knowsItsDepots = greeted.keySet().containsAll(env.settings().peers());
            boolean knowsItsNeighbours = greeted.keySet().containsAll(listedNeighbours());
            memory.own().entry().contacts().stream()
                    .filter(name -> !links.isUp(name) && !greeted.containsValue(name))
                    .filter(name -> memory.roster().isRetired(name)
                            || (memory.roster().isNoLongerDepot(name) ? knowsItsNeighbours : knowsItsDepots))
                    .forEach(leaving::add);
            heldAsTheyLeft = leaving.isEmpty() ? ClockMap.EMPTY : env.newest().union(memory.heldBeyondTheLog());
        }
    }

    private List<String> listedNeighbours() {
        return env.settings().neighbours().stream()
                .filter(address -> !address.equals(ReplicaSettings.AUTO))
                .toList();
    }
}
