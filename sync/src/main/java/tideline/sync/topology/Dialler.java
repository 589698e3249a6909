package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;

/**
 * Keeps a depot linked to all its peers, and a train to the best one that answers. A second keeps a train linked to
 * all its neighbours.
 *
 * <p>A tunnel swallows attempts rather than failing them, so a new one starts about every second without waiting for
 * the last. The time from signal to first block then does not depend on any time-out.
 */
final class Dialler {
    private static final long MIN_RETRY_MILLIS = 500;
    private static final long MAX_RETRY_MILLIS = 1_000;
    private static final long SHUN_MILLIS = 5_000;

    /** A floating address may lead to this replica or to any other depot at first, and to the right one later. */
    private static final long RECHECK_MILLIS = 30_000;

    /** Each recheck costs both ends a TLS handshake, so a depot with many peers makes one in this time, on average. */
    private static final long RECHECK_MILLIS_A_ROUTE = 3_000;

    /** How long an attempt that is being answered, if slowly, holds off the next. */
    private static final long PATIENCE_MILLIS = 4_000;

    /** How long a train that has an answer waits for one from a depot that it prefers. */
    private static final long PREFERENCE_MILLIS = 500;

    private static final class Route {
        final String address;
        final List<Link> attempts = new ArrayList<>();

        @Nullable
        String name;

        @Nullable
        String lastFailure;

        /** Whether it was this very boot that last answered. A namesake is a peer like any other. */
        boolean isSelf;

        long instance;
        long answeredMillis;
        long nextDialMillis;
        long shunnedUntilMillis = Long.MIN_VALUE;

        Route(String address, long nextDialMillis) {
            this.address = address;
            this.nextDialMillis = nextDialMillis;
        }
    }

    private final Environment env;
    private final LinkTable links;
    private final Function<String, Link> dial;
    private final boolean keepsAll;
    private final List<Route> routes = new ArrayList<>();
    private long holdUntilMillis = Long.MIN_VALUE;
    private boolean holding;

    private Dialler(Environment env, LinkTable links, Function<String, Link> dial, boolean dialsNeighbours) {
        this.env = env;
        this.links = links;
        this.dial = dial;

        keepsAll = dialsNeighbours || env.isDepot();
    }

    static Dialler ofPeers(Environment env, LinkTable links, Function<String, Link> dial) {
        Dialler dialler = new Dialler(env, links, dial, false);
        dialler.use(env.settings().peers());
        dialler.startOver();
        return dialler;
    }

    static Dialler ofNeighbours(Environment env, LinkTable links, Function<String, Link> dial) {
        return new Dialler(env, links, dial, true);
    }

    /** From now on dials these addresses and no others. Links that are up stay up. */
    void use(List<String> addresses) {
        List<Route> unwanted = routes.stream()
                .filter(route -> !addresses.contains(route.address))
                .toList();
        unwanted.forEach(Dialler::giveUp);
        routes.removeAll(unwanted);
        for (String address : addresses) {
            if (routes.stream().noneMatch(route -> route.address.equals(address))) {
                routes.add(new Route(address, env.nowMillis()));
            }
        }
    }

    /**
     * The names of all but this replica itself.
     *
     * @param nameAt for an address at which nobody has answered in this boot
     */
    Stream<String> peers(UnaryOperator<String> nameAt) {
        return routes.stream().filter(route -> !route.isSelf).map(route -> nameOf(route, nameAt));
    }

    /** Those of them that are not linked. */
    Stream<String> unanswered(UnaryOperator<String> nameAt) {
        return routes.stream().filter(route -> !route.isSelf && !isUp(route)).map(route -> nameOf(route, nameAt));
    }

    /** @param isWanted is given the names that {@link #unanswered} has */
    List<String> unlinkedAddresses(UnaryOperator<String> nameAt, Predicate<String> isWanted) {
        return routes.stream()
                .filter(route -> !route.isSelf && !isUp(route) && isWanted.test(nameOf(route, nameAt)))
                .map(route -> route.address)
                .toList();
    }

    /** Whether some peer that is not linked has answered, or has yet to fail an attempt. */
    boolean expectsLink() {
        return routes.stream()
                .filter(route -> !env.name().equals(route.name) && route.shunnedUntilMillis <= env.nowMillis())
                .anyMatch(route -> !isUp(route) && (route.name != null || route.lastFailure == null));
    }

    boolean hasHeardFromAll() {
        return routes.stream().allMatch(route -> route.isSelf || isUp(route));
    }

    /** The peers that are linked, whichever end dialled. */
    List<Contact> linkedContacts() {
        return routes.stream()
                .filter(this::isUp)
                .map(route -> new Contact(route.address, Objects.requireNonNull(route.name)))
                .toList();
    }

    boolean hasReached(String name) {
        return routes.stream().anyMatch(route -> name.equals(route.name));
    }

    /** Goes on with a link that was dialled elsewhere, and has been greeted. */
    void adopt(Link link) {
        routes.stream()
                .filter(route -> route.address.equals(link.address()))
                .forEach(route -> route.attempts.add(link));
        onGreeted(link, false);
        link.proceed();
    }

    List<ReplicaStatus.Link> describeUnlinked() {
        return routes.stream()
                .filter(route -> !route.isSelf && !isUp(route))
                .map(route -> ReplicaStatus.Link.down(route.name == null ? route.address : route.name, whyDown(route)))
                .toList();
    }

    void pump() {
        long nowMillis = env.nowMillis();
        for (Route route : routes) {
            if (isSatisfied(route)) {
                giveUp(route);
            } else if (greeted(route) instanceof Link link) {
                choose(route, link);
            } else if (nowMillis >= route.nextDialMillis && !isBeingAnswered(route)) {
                dial(route);
            }
        }
    }

    /** @param isSelf whether it is this very boot that has answered */
    void onGreeted(Link link, boolean isSelf) {
        for (Route route : routes) {
            if (route.attempts.contains(link)) {
                route.name = link.name();
                route.instance = link.instance();
                route.answeredMillis = env.nowMillis();
                route.isSelf = isSelf;
                if (link.name().equals(env.name())) {
                    route.nextDialMillis = env.nowMillis() + (isSelf ? RECHECK_MILLIS : SHUN_MILLIS);
                }
            }
        }
    }

    void onClosed(Link link, String reason) {
        for (Route route : routes) {
            if (route.attempts.remove(link)) {
                route.lastFailure = reason;
            }
        }
        if (link.hasBeenUp() && !keepsAll && isListed(link)) {
            startOver();
        }
    }

    void shun(Link link) {
        for (Route route : routes) {
            if (route.attempts.contains(link)) {
                route.shunnedUntilMillis = env.nowMillis() + SHUN_MILLIS;
                route.nextDialMillis = route.shunnedUntilMillis;
            }
        }
    }

    /** A train gives each depot a head start on the next, so that normally only the first is troubled. */
    private void startOver() {
        holding = false;
        long atMillis = env.nowMillis();
        for (Route route : routes) {
            // Not sooner than it was due anyway, or a link that keeps breaking at once would be redialled in a spin.
            long earliest = route.name == null ? atMillis : Math.max(atMillis, route.nextDialMillis);
            route.nextDialMillis = Math.max(earliest, route.shunnedUntilMillis);
            atMillis += keepsAll || route.shunnedUntilMillis > atMillis ? 0 : PREFERENCE_MILLIS;
        }
    }

    private void choose(Route route, Link link) {
        List<Route> preferred = keepsAll ? List.of() : routes.subList(0, routes.indexOf(route));
        long nowMillis = env.nowMillis();
        if (!holding && !preferred.isEmpty()) {
            holding = true;
            holdUntilMillis = nowMillis + PREFERENCE_MILLIS;
            preferred.stream()
                    .filter(better -> nowMillis >= better.shunnedUntilMillis && !isBeingAnswered(better))
                    .forEach(this::dial);
            env.loop().schedule(PREFERENCE_MILLIS, env::changed);
        }
        boolean hopeful = preferred.stream()
                .anyMatch(better ->
                        isBeingAnswered(better) || (nowMillis < holdUntilMillis && !better.attempts.isEmpty()));
        if (!hopeful) {
            holding = false;
            link.proceed();
        }
    }

    private void dial(Route route) {
        long delayMillis = env.host().random().nextLong(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
        route.nextDialMillis = env.nowMillis() + delayMillis;
        env.loop().schedule(delayMillis, env::changed);
        route.attempts.add(dial.apply(route.address));
    }

    private boolean isSatisfied(Route route) {
        if (!keepsAll) {
            return links.anyChosen(link -> link.role() == Role.DEPOT && isListed(link));
        }
        long recheckMillis = Math.max(RECHECK_MILLIS, routes.size() * RECHECK_MILLIS_A_ROUTE);
        if (mayLeadElsewhere(route) && env.nowMillis() - route.answeredMillis >= recheckMillis) {
            return false;
        }
        // A namesake will not do, and nor will a link to the peer's earlier boot that is still timing out.
        return isLastAnswererChosen(route);
    }

    /** A link outlives a change of address. A depot's peer may be its only way to a part of the fleet. */
    private boolean mayLeadElsewhere(Route route) {
        return env.isDepot() || (sharesName(route) && route.attempts.stream().noneMatch(Link::hasProceeded));
    }

    /** Anybody with a certificate can call, and say that it is a depot. */
    private boolean isListed(Link link) {
        return link.address() != null || hasReached(link.name());
    }

    private boolean sharesName(Route route) {
        return route.name != null
                && routes.stream().anyMatch(other -> other != route && Objects.equals(route.name, other.name));
    }

    private boolean isLastAnswererChosen(Route route) {
        return route.name != null && links.isChosen(route.name, route.instance);
    }

    /** A train that has a link dials no other depot, so how its last attempt ended says nothing about that depot now. */
    private @Nullable String whyDown(Route route) {
        return !keepsAll && isSatisfied(route) ? "not needed while another depot is linked" : route.lastFailure;
    }

    private boolean isUp(Route route) {
        return route.name != null && links.isUp(route.name) && (isLastAnswererChosen(route) || !sharesName(route));
    }

    private String nameOf(Route route, UnaryOperator<String> nameAt) {
        return route.name == null || route.name.equals(env.name()) ? nameAt.apply(route.address) : route.name;
    }

    private static void giveUp(Route route) {
        for (Link link : List.copyOf(route.attempts)) {
            if (!link.hasProceeded()) {
                link.drop("not needed");
            }
        }
    }

    private static boolean isBeingAnswered(Route route) {
        return route.attempts.stream().anyMatch(link -> link.isAnswered() && link.ageMillis() < PATIENCE_MILLIS);
    }

    private static @Nullable Link greeted(Route route) {
        return route.attempts.stream()
                .filter(link -> link.hello() != null && !link.hasProceeded())
                .findFirst()
                .orElse(null);
    }
}
