package tideline.files.link;

import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.fleet.FleetTracker.Reached;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;

/**
 * Takes a question to any depot, or to a train that is linked to one. A train sends it through its depot. Depots relay it
 * along the links that their view of the fleet shows, and store nothing of it. A train that hears no depot goes
 * through the neighbour that has the shortest {@link TrainRoute} to one. On the loop.
 */
public final class FileRouter {
    /** While the depots' views differ, a question could go round in a circle. */
    private static final int MOST_HOPS = 64;

    private final ReplicaFacts facts;
    private final Environment env;
    private final BiConsumer<FileQuestion, Consumer<FileReply>> answerer;
    private final SendBudget budget;
    private final SequencedSet<FileLink> links = new LinkedHashSet<>();

    /** Of several links to one name, the latest. */
    private final Map<String, FileLink> byName = new LinkedHashMap<>();

    private final Map<String, Reached> ways = new LinkedHashMap<>();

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
            String name = link.session().name();
            links.remove(link);
            if (byName.remove(name, link) && links.size() > byName.size()) {
                links.stream()
                        .filter(other -> other.session().name().equals(name))
                        .forEach(other -> byName.put(name, other));
            }
        }
    };

    /** @param answerer takes the questions that are for this replica */
    public FileRouter(ReplicaFacts facts, BiConsumer<FileQuestion, Consumer<FileReply>> answerer) {
        this.facts = facts;
        this.env = facts.env();
        this.answerer = answerer;
        budget = new SendBudget(env);
    }

    public LinkFeature start(Session session) {
        var link = new FileLink(env, session, owner, budget);
        links.add(link);
        byName.put(session.name(), link);
        return link;
    }

    public void tick() {
        ways.clear();
        facts.waysToDepots().get().forEach(way -> ways.put(way.depot(), way));
        if (!env.isDepot()) {
            tellRoute();
        }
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

    /** On a depot: the depots that were in reach at the last tick, each with the number that names its process. */
    public Map<String, Long> depotRuns() {
        Map<String, Long> runs = new LinkedHashMap<>();
        ways.forEach((depot, way) -> runs.put(depot, way.instance()));
        return runs;
    }

    /** On a train, these are its neighbours. On a depot, they include the trains that are behind its own. */
    public List<String> linkedTrains() {
        return byName.values().stream()
                .filter(link -> !link.session().isDepot() && link.session().isAnswering())
                .flatMap(link -> env.isDepot()
                        ? trainsThrough(link)
                        : Stream.of(link.session().name()))
                .distinct()
                .toList();
    }

    /** With TLS, a train is believed only about itself. Chunks need no signature, since their hashes are checked. */
    private void forward(FileLink link, FileAddress to, int hops, FileQuestion question, Consumer<FileReply> then) {
        boolean isThroughTrain =
                !link.session().isDepot() && !link.session().name().equals(to.name());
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
            link.tell(new TrainRoute(
                    link.session().isDepot() ? List.of() : path, link.equals(uplink) ? behind : List.of()));
        }
    }

    private boolean isChild(FileLink link) {
        List<String> path = link.route().path();
        return path.size() > 2 && path.get(path.size() - 2).equals(env.name());
    }

    private static Stream<String> trainsThrough(FileLink link) {
        return Stream.concat(Stream.of(link.session().name()), link.route().behind().stream());
    }

    private static List<String> pathOf(FileLink link) {
        return link.session().isDepot()
                ? List.of(link.session().name())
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
        if (direct != null && direct.session().isAnswering()) {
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
        if (byName.get(depot) instanceof FileLink link && link.session().isAnswering()) {
            return link;
        }
        Reached way = ways.get(depot);
        return way == null || depot.equals(env.name())
                ? null
                : links.stream()
                        .filter(link -> link.session().isDepot()
                                && link.session().link().instance() == way.firstHop())
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable FileLink ownDepot() {
        return byName.values().stream()
                .filter(link -> link.session().isDepot() && link.session().isAnswering())
                .max(Comparator.comparing(link -> link.session().isStreaming()))
                .orElse(null);
    }
}
