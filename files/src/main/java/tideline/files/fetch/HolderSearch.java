package tideline.files.fetch;

import static tideline.files.link.FileReply.Outcome.ABSENT;
import static tideline.files.link.FileReply.Outcome.GONE;
import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.PARTLY_HELD;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.files.link.LinkedTrains;

/**
 * One search for a replica that has a file. It asks the depots that should keep the file, and a train's neighbours. A wide
 * search goes on to the other depots, and to the reference's writer.
 *
 * <p>Any train may have uploaded the same bytes and not have sent them yet, whoever has since copied the reference. So a
 * file is gone only if every member lacks it. The other trains are asked only if all of them are in reach.
 */
final class HolderSearch {
    private static final int TRAINS_AT_ONCE = 64;

    private final FileEnvironment env;
    private final FileRouter router;
    private final FileId id;
    private final @Nullable String writer;
    private final Consumer<FileAddress> onFound;
    private final Consumer<Outcome> onFailed;
    private final List<FileAddress> depots;
    private final List<FileAddress> partlyHolding = new ArrayList<>();
    private final Map<String, FileAddress> trainsInReach = new LinkedHashMap<>();
    private boolean isInDoubt;
    private boolean isFound;

    /** @param writer of the reference, if one is being read */
    HolderSearch(
            FileEnvironment env,
            FileRouter router,
            FileId id,
            @Nullable String writer,
            Consumer<FileAddress> onFound,
            Consumer<Outcome> onFailed) {
        this.env = env;
        this.router = router;
        this.id = id;
        this.writer = writer;
        this.onFound = onFound;
        this.onFailed = onFailed;
        depots = DepotRanking.of(id.group(), env.replica().depots()).stream()
                .map(FileAddress::of)
                .toList();
    }

    void start(boolean isWide) {
        int keepers = Math.min(env.settings().copies(), depots.size());
        List<FileAddress> likely = new ArrayList<>(depots.subList(0, keepers));
        if (!env.isDepot()) {
            router.linkedTrains().forEach(neighbour -> likely.add(FileAddress.of(neighbour)));
        }
        locate(
                likely,
                () -> locate(isWide ? depots.subList(keepers, depots.size()) : List.of(), () -> {
                    if (!partlyHolding.isEmpty()) {
                        onFound.accept(partlyHolding.get(env.host().random().nextInt(partlyHolding.size())));
                    } else if (isWide && !depots.isEmpty()) {
                        askAll(depots, new FileQuestion.ListTrains(), this::noteTrains, this::askWriter);
                    } else {
                        onFailed.accept(UNREACHABLE);
                    }
                }));
    }

    private void noteTrains(FileAddress depot, FileReply reply) {
        try {
            MalformedException.unless(reply.outcome() == HELD, "no list");
            LinkedTrains trains = LinkedTrains.readFrom(new ByteReader(reply.bytes()));
            trains.names().forEach(train -> trainsInReach.put(train, new FileAddress(train, depot.name())));
            isInDoubt |= !trains.hasSameMembersAs(env);
        } catch (MalformedException _) {
            // The link that brought it may only have relayed it.
            isInDoubt = true;
        }
    }

    private void askWriter() {
        Set<String> absent = new HashSet<>(env.replica().members());
        absent.removeAll(trainsInReach.keySet());
        depots.forEach(depot -> absent.remove(depot.name()));
        absent.remove(env.name());
        trainsInReach.remove(env.name());
        isInDoubt |= !absent.isEmpty() || (writer != null && !env.replica().isListed(writer));
        locate(
                Stream.ofNullable(trainsInReach.remove(writer)).toList(),
                () -> askTrains(List.copyOf(trainsInReach.values())));
    }

    private void askTrains(List<FileAddress> trains) {
        int count = Math.min(TRAINS_AT_ONCE, trains.size());
        if (isInDoubt) {
            onFailed.accept(UNREACHABLE);
        } else if (count > 0) {
            locate(trains.subList(0, count), () -> askTrains(trains.subList(count, trains.size())));
        } else {
            // A train may have handed the file over since the depots answered.
            locate(depots, () -> onFailed.accept(isInDoubt ? UNREACHABLE : GONE));
        }
    }

    private void locate(List<FileAddress> replicas, Runnable ifNoneHolds) {
        askAll(replicas, new FileQuestion.Locate(id), this::noteHolder, ifNoneHolds);
    }

    private void noteHolder(FileAddress replica, FileReply reply) {
        if (reply.outcome() == HELD) {
            isFound = true;
            onFound.accept(replica);
        } else if (reply.outcome() == PARTLY_HELD && !replica.name().equals(env.name())) {
            partlyHolding.add(replica);
        }
        isInDoubt |= reply.outcome() != ABSENT;
    }

    private void askAll(
            List<FileAddress> replicas, FileQuestion question, BiConsumer<FileAddress, FileReply> each, Runnable then) {
        int[] unanswered = {replicas.size()};
        if (replicas.isEmpty()) {
            then.run();
        }
        replicas.forEach(replica -> router.ask(replica, question, reply -> {
            if (!isFound) {
                each.accept(replica, reply);
                if (!isFound && --unanswered[0] == 0) {
                    then.run();
                }
            }
        }));
    }
}
