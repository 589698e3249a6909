package tideline.files.link;

import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.files.host.FileEnvironment;
import tideline.sync.extension.Extension;
import tideline.sync.extension.ReplicaFacts.Route;
import tideline.sync.host.Signatures;

/**
 * Takes a question to any depot, or to a train that is linked to one. A train sends it through its depot. Depots relay it
 * along the links that their view of the fleet shows, and store nothing of it. A train that hears no depot goes
 * through the neighbour that has the shortest {@link TrainRoute} to one. On the loop.
 */
public final class FileRouter {
    /** While the depots' views differ, a question could go round in a circle. */
    private static final int MOST_HOPS = 64;

    private final FileEnvironment env;
    private final BiConsumer<FileQuestion, Consumer<FileReply>> answerer;
    private final LinkBudget budget;
    private final SequencedSet<FileLink> links = new LinkedHashSet<>();

    /** Of several links to one name, the latest. */
    private final Map<String, FileLink> byName = new LinkedHashMap<>();

    /** By depot. They are worked out when they are wanted, and kept until the next timer. */
    private @Nullable Map<String, Route> routes;

    private final FileLink.Owner owner = new FileLink.Owner() {
        @Override
        public void route(FileAddress to, int hops, FileQuestion question, Consumer<FileReply> then) {
            if (to.name().equals(env.name())) {
                answerer.accept(question, then);
            } else if (hops <= MOST_HOPS && firstLinkTo(to) instanceof FileLink link) {
                forward(link, to, hops, question, then);
            } else {
                env.loop().schedule(0, () -> then.accept(UNREACHABLE.reply()));
            }
        }

        @Override
        public void onClosed(FileLink link) {
            String name = link.peer().name();
            links.remove(link);
            if (byName.remove(name, link) && links.size() > byName.size()) {
                links.stream()
                        .filter(other -> other.peer().name().equals(name))
                        .forEach(other -> byName.put(name, other));
            }
        }
    };

    /** @param answerer takes the questions that are for this replica */
    public FileRouter(FileEnvironment env, BiConsumer<FileQuestion, Consumer<FileReply>> answerer) {
        this.env = env;
        this.answerer = answerer;
        budget = new LinkBudget(env);
    }

    public Extension.Listener onLink(Extension.PeerLink peer) {
        var link = new FileLink(env, peer, owner, budget);
        links.add(link);
        byName.put(peer.name(), link);
        return link;
    }

    public void onTimer() {
        routes = null;
        if (env.replicaSettings().hasNeighbours()) {
            tellRoute();
        }
    }

    public LinkBudget budget() {
        return budget;
    }

    public void ask(FileAddress to, FileQuestion question, Consumer<FileReply> then) {
        owner.route(to, 0, question, then);
    }

    /** How depots can reach this replica. Null for a train that has no way to one. */
    public @Nullable FileAddress ownAddress() {
        if (env.isDepot()) {
            return FileAddress.of(env.name());
        }
        return uplink() instanceof FileLink link
                ? new FileAddress(env.name(), pathOf(link).getFirst())
                : null;
    }

    /** The link to a depot that calls this train stranded, if there is one. */
    public Optional<Extension.PeerLink> strandingDepot() {
        return env.isDepot()
                ? Optional.empty()
                : links.stream()
                        .map(FileLink::peer)
                        .filter(Extension.PeerLink::callsThisStranded)
                        .findFirst();
    }

    /** On a depot: the depots that are in reach, each with the number that names its process. */
    public Map<String, Long> depotBoots() {
        Map<String, Long> boots = new LinkedHashMap<>();
        routes().forEach((depot, way) -> boots.put(depot, way.instance()));
        return boots;
    }

    /** On a train, these are its neighbours. On a depot, they include the trains that are behind its own. */
    public List<String> linkedTrains() {
        return byName.values().stream()
                .filter(link -> !link.peer().isDepot() && link.peer().isAnswering())
                .flatMap(link -> env.isDepot()
                        ? trainsThrough(link)
                        : Stream.of(link.peer().name()))
                .distinct()
                .toList();
    }

    /** With TLS, a train is believed only about itself. Chunks need no signature, since their hashes are checked. */
    private void forward(FileLink link, FileAddress to, int hops, FileQuestion question, Consumer<FileReply> then) {
        boolean isThroughTrain = !link.peer().isDepot() && !link.peer().name().equals(to.name());
        if (isThroughTrain
                && !(question instanceof FileQuestion.Read || question instanceof FileQuestion.Signed)
                && env.signatures() instanceof Signatures own) {
            var signed = new FileQuestion.Signed(question, env.host().random().nextLong(Long.MAX_VALUE));
            link.ask(
                    to,
                    hops,
                    signed,
                    reply -> then.accept(SignedReplies.verify(
                            signed, to.name(), reply, own, env.host().revocations()::isRevoked)));
        } else {
            link.ask(to, hops, question, then);
        }
    }

    private Map<String, Route> routes() {
        if (routes == null) {
            Map<String, Route> found = new LinkedHashMap<>();
            env.replica().routesToDepots().forEach(route -> found.put(route.depot(), route));
            routes = found;
        }
        return routes;
    }

    private void tellRoute() {
        FileLink uplink = uplink();
        List<String> path = uplink == null
                ? List.of()
                : Stream.concat(pathOf(uplink).stream(), Stream.of(env.name())).toList();
        List<String> behind = byName.values().stream()
                .filter(this::isChild)
                .flatMap(FileRouter::trainsThrough)
                .distinct()
                .limit(TrainRoute.MOST_BEHIND)
                .toList();
        for (FileLink link : List.copyOf(links)) {
            link.tell(
                    new TrainRoute(link.peer().isDepot() ? List.of() : path, link.equals(uplink) ? behind : List.of()));
        }
    }

    private boolean isChild(FileLink link) {
        List<String> path = link.route().path();
        return path.size() > 2 && path.get(path.size() - 2).equals(env.name());
    }

    private static Stream<String> trainsThrough(FileLink link) {
        return Stream.concat(Stream.of(link.peer().name()), link.route().behind().stream());
    }

    private static List<String> pathOf(FileLink link) {
        return link.peer().isDepot()
                ? List.of(link.peer().name())
                : link.route().path();
    }

    /** A train's first link on its way to a depot. */
    private @Nullable FileLink uplink() {
        if (ownDepot() instanceof FileLink depot) {
            return depot;
        }
        return byName.values().stream()
                .filter(link -> canExtend(link.route().path()))
                .min(Comparator.comparingInt(link -> link.route().path().size()))
                .orElse(null);
    }

    private boolean canExtend(List<String> path) {
        return !path.isEmpty() && path.size() < TrainRoute.LONGEST_PATH && !path.contains(env.name());
    }

    private @Nullable FileLink firstLinkTo(FileAddress to) {
        String depot = Objects.requireNonNullElse(to.via(), to.name());
        FileLink direct = byName.get(to.name());
        if (direct != null && direct.peer().isAnswering()) {
            return direct;
        }
        if (to.via() != null && (!env.isDepot() || depot.equals(env.name()))) {
            for (FileLink link : links) {
                if (link.route().behind().contains(to.name())) {
                    return link;
                }
            }
        }
        if (!env.isDepot()) {
            return uplink();
        }
        if (byName.get(depot) instanceof FileLink link && link.peer().isAnswering()) {
            return link;
        }
        Route way = routes().get(depot);
        return way == null || depot.equals(env.name())
                ? null
                : links.stream()
                        .filter(link -> link.peer().isDepot() && link.peer().instance() == way.firstHop())
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable FileLink ownDepot() {
        return byName.values().stream()
                .filter(link -> link.peer().isDepot() && link.peer().isAnswering())
                .max(Comparator.comparing(link -> link.peer().isStreaming()))
                .orElse(null);
    }
}
