package tideline.sync.link;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Membership;
import tideline.sync.wire.NameMessage.NameChecked;

/**
 * An empty disk may take its name for new only once every depot has had its say, since one that is cut off may be the only one
 * to have met an earlier disk. Depots pass their rosters to each other in any case. So a depot checks the name for its peer, and
 * tells it which depots' rosters have yet to come. Each needs to have been heard only once while the peer waits. On the loop.
 */
public final class NameChecks {
    /** For the roster of a depot that is reached through others, which may come a little after the news of that route. */
    private static final long RELAY_MILLIS = 3_000;

    private final Environment env;
    private final StateMemory memory;
    private final List<Session> linkedDepots = new ArrayList<>();
    private final Map<String, Long> inReachSinceMillis = new HashMap<>();

    /** The same list until it changes. */
    private List<String> unheard = List.of();

    public NameChecks(Environment env, StateMemory memory) {
        this.env = env;
        this.memory = memory;
    }

    public LinkFeature exchangeOn(Session session) {
        if (session.isDepot()) {
            linkedDepots.add(session);
        }
        return new Exchange(session);
    }

    public void onTimer() {
        if (!env.isDepot()) {
            return;
        }
        List<String> names = memory.depots().names();
        names.forEach(name -> inReachSinceMillis.putIfAbsent(name, env.nowMillis()));
        memory.depots().outOfReach().forEach(name -> inReachSinceMillis.put(name, env.nowMillis()));
        Set<String> briefed = linkedDepots.stream()
                .filter(depot -> depot.state().isBriefed())
                .map(Session::name)
                .collect(toSet());
        List<String> now = names.stream()
                .filter(name -> !briefed.contains(name) && !isHeardThroughOthers(name))
                .limit(Membership.MOST_DEPOTS)
                .toList();
        unheard = now.equals(unheard) ? unheard : now;
    }

    private boolean isHeardThroughOthers(String depot) {
        return !memory.depots().isLinked(depot)
                && env.nowMillis() - inReachSinceMillis.getOrDefault(depot, env.nowMillis()) >= RELAY_MILLIS;
    }

    /** Both ends' parts on one link. */
    private final class Exchange implements NameCheckFeature {
        private final Session session;
        private boolean isOwed;
        private @Nullable List<String> seen;
        private @Nullable List<String> told;
        private @Nullable List<String> unheardByPeer;

        private Exchange(Session session) {
            this.session = session;
            boolean isSpoken = session.link().version() > ProtocolVersions.OLDEST;
            isOwed = isSpoken && env.isDepot() && session.heard().announcement().restoring();
            unheardByPeer = isSpoken && session.isDepot() ? null : List.of();
        }

        @Override
        public @Nullable List<String> unheardByPeer() {
            return unheardByPeer;
        }

        @Override
        public void register(MessageRoutes routes) {
            routes.add(NameChecked.class, checked -> on(checked.listing(), checked.unheardDepots()));
        }

        private void on(Listing listing, List<String> depots) {
            MalformedException.unless(session.isDepot() && listing.name().equals(env.name()), "a check out of place");
            if (memory.own().isJoining()) {
                memory.roster().merge(listing);
                memory.own().review();
            }
            unheardByPeer = depots;
            session.reconsider();
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // the same list until it changes
        public void pump() {
            // Until a depot is bootstrapped, it may not know which others there are.
            if (!isOwed || seen == unheard || !memory.own().isBootstrapped()) {
                return;
            }
            if (seen == null) {
                NameChecks.this.onTimer();
            }
            seen = unheard;
            List<String> left = (told == null ? unheard : told)
                    .stream()
                            .filter(name -> unheard.contains(name) && !name.equals(session.name()))
                            .toList();
            if (!left.equals(told)) {
                told = left;
                isOwed = !left.isEmpty();
                session.link().send(new NameChecked(memory.roster().listingOf(session.name()), left));
            }
        }

        @Override
        public void close() {
            linkedDepots.remove(session);
        }
    }
}
