package tideline.files.fetch;

import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.PARTLY_HELD;
import static tideline.files.link.FileReply.Outcome.RECLAIMED;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.files.content.FileId;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.wire.Listing;

/** One search for a replica that has a file: among the neighbours and the depots that should keep it, and then the other depots. */
final class HolderSearch {
    private final ReplicaFacts facts;
    private final FileRouter router;
    private final FileId id;
    private final Consumer<FileAddress> onFound;
    private final Consumer<Outcome> onFailed;
    private final List<FileAddress> partlyHolding = new ArrayList<>();
    private int unanswered;
    private int inDoubt;
    private boolean isReclaimed;
    private boolean isFound;

    HolderSearch(
            ReplicaFacts facts,
            FileRouter router,
            FileId id,
            Consumer<FileAddress> onFound,
            Consumer<Outcome> onFailed) {
        this.facts = facts;
        this.router = router;
        this.id = id;
        this.onFound = onFound;
        this.onFailed = onFailed;
    }

    /** @param writer of the reference, if one is being read */
    void start(int copies, @Nullable String writer) {
        List<FileAddress> depots = DepotRanking.of(id, facts.roster().depotNames()).stream()
                .map(FileAddress::of)
                .toList();
        int keepers = Math.min(copies, depots.size());
        List<FileAddress> likely = new ArrayList<>(depots.subList(0, keepers));
        if (!facts.env().isDepot()) {
            router.linkedTrains().forEach(neighbour -> likely.add(FileAddress.of(neighbour)));
        }
        askAll(likely, () -> {
            askAll(depots.subList(keepers, depots.size()), () -> {
                if (!partlyHolding.isEmpty()) {
                    onFound.accept(partlyHolding.get(facts.env().host().random().nextInt(partlyHolding.size())));
                } else if (isReclaimed && inDoubt == 0) {
                    askEach(otherTrains(writer, depots), depots);
                } else {
                    onFailed.accept(UNREACHABLE);
                }
            });
        });
    }

    /** The reference's writer is the likeliest to have the file, and comes first. */
    private Iterator<String> otherTrains(@Nullable String writer, List<FileAddress> depots) {
        return facts.roster().members().stream()
                .map(Listing::name)
                .filter(name -> !name.equals(facts.env().name()) && !depots.contains(FileAddress.of(name)))
                .sorted(Comparator.comparing(name -> !name.equals(writer)))
                .toList()
                .iterator();
    }

    /**
     * Any train may have uploaded the same bytes again and not have sent them yet, whoever has since copied its reference.
     * So the file is gone only if every train lacks it. The search ends at the first one that is out of reach.
     */
    private void askEach(Iterator<String> trains, List<FileAddress> depots) {
        if (!trains.hasNext()) {
            onFailed.accept(RECLAIMED);
            return;
        }
        String train = trains.next();
        inDoubt = 0;
        askAll(
                depots.stream()
                        .map(depot -> new FileAddress(train, depot.name()))
                        .toList(),
                () -> {
                    if (inDoubt < depots.size() && partlyHolding.isEmpty()) {
                        askEach(trains, depots);
                    } else {
                        onFailed.accept(UNREACHABLE);
                    }
                });
    }

    private void askAll(List<FileAddress> replicas, Runnable ifNoneHolds) {
        unanswered = replicas.size();
        if (replicas.isEmpty()) {
            ifNoneHolds.run();
        }
        replicas.forEach(replica -> router.ask(replica, new FileQuestion.Locate(id), reply -> {
            if (!isFound) {
                note(replica, reply.outcome());
                if (!isFound && --unanswered == 0) {
                    ifNoneHolds.run();
                }
            }
        }));
    }

    private void note(FileAddress replica, Outcome outcome) {
        if (outcome == HELD) {
            isFound = true;
            onFound.accept(replica);
        } else if (outcome == PARTLY_HELD && !replica.name().equals(facts.env().name())) {
            partlyHolding.add(replica);
        } else if (outcome == RECLAIMED) {
            isReclaimed = true;
        } else if (outcome != Outcome.ABSENT) {
            inDoubt++;
        }
    }
}
