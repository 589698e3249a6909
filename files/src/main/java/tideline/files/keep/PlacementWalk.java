package tideline.files.keep;

import static tideline.files.host.FileSettings.SAFE_COPIES;

import java.util.List;
import java.util.function.Consumer;
import tideline.files.host.FileEnvironment;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Keep;
import tideline.files.link.FileReply.Outcome;

/**
 * Asks depots, one at a time and in a file's own order, until two have the file or are fetching it. A train names the first
 * that agrees as the source for the next, so the bytes cross its link once, and resume at the same depot wherever it links.
 */
final class PlacementWalk {
    /**
     * @param isSafe whether two depots have the file, or the only depot does
     * @param isMoving whether some depot is fetching it
     */
    record Result(boolean isSafe, boolean isMoving) {}

    /** The author's side of its walks. */
    interface Author {
        void ask(String depot, boolean isKeeper, Keep question, Consumer<Outcome> then);
    }

    private final FileEnvironment env;
    private final Author author;
    private final List<String> ranked;
    private final Runnable onPeer;
    private final Consumer<Result> then;
    private Keep question;
    private int copies;
    private int fetching;

    /** @param onPeer is run once another depot has the file, unless that is the only depot */
    PlacementWalk(FileEnvironment env, Author author, Keep question, Runnable onPeer, Consumer<Result> then) {
        this.env = env;
        this.author = author;
        this.question = question;
        this.onPeer = onPeer;
        this.then = then;
        ranked = DepotRanking.of(question.id().group(), env.replica().depots());
        copies = env.isDepot() ? 1 : 0;
    }

    void askFrom(int rank) {
        if (rank >= ranked.size() || copies + fetching >= SAFE_COPIES) {
            end(copies >= SAFE_COPIES);
        } else if (ranked.get(rank).equals(env.name())) {
            askFrom(rank + 1);
        } else {
            author.ask(ranked.get(rank), rank < env.settings().copies(), question, outcome -> onAnswer(rank, outcome));
        }
    }

    private void onAnswer(int rank, Outcome outcome) {
        if (outcome == Outcome.HELD_BY_ONLY_DEPOT && ranked.size() == 1) {
            end(true);
            return;
        }
        if (outcome.isKept()) {
            copies++;
            onPeer.run();
        } else if (outcome == Outcome.PARTLY_HELD) {
            fetching++;
        }
        if (copies + fetching > 0 && question.source().via() != null) {
            question = new Keep(question.id(), FileAddress.of(ranked.get(rank)), question.isNeeded());
        }
        // A depot that is busy will soon take the file, and a train should not send it to another as well.
        askFrom(outcome == Outcome.BUSY && !env.isDepot() ? ranked.size() : rank + 1);
    }

    private void end(boolean isSafe) {
        env.loop().schedule(0, () -> then.accept(new Result(isSafe, fetching > 0)));
    }
}
