package tideline.files.keep;

import static tideline.files.catalog.FileSettings.SAFE_COPIES;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion.Keep;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.host.Environment;

/**
 * Asks depots, one at a time and in a file's own order, to keep it. A train names the first that agrees as the source for
 * the next, so the bytes cross its link once, and resume at the same depot wherever the train links.
 */
final class PlacementWalk {
    /**
     * @param ranked the depots, in the file's order
     * @param keepers so many of the first are asked in any case
     * @param mayGoFurther whether later ones are asked, until two depots have the file or are fetching it
     * @param isKnownHolder for those that need not be asked again
     */
    record Plan(List<String> ranked, int keepers, boolean mayGoFurther, Predicate<String> isKnownHolder) {}

    /**
     * @param holders other depots that have the file, or have rightly reclaimed it
     * @param isSafe whether two depots have it, or the only depot does
     * @param isMoving whether some depot is fetching it
     */
    record Result(List<String> holders, boolean isSafe, boolean isAtOnlyDepot, boolean isMoving) {}

    private final Environment env;
    private final FileRouter router;
    private final Plan plan;
    private final Consumer<String> onHolder;
    private final Consumer<Result> then;
    private final List<String> holders = new ArrayList<>();
    private Keep question;
    private int fetching;
    private boolean isAtOnlyDepot;

    PlacementWalk(
            Environment env,
            FileRouter router,
            Plan plan,
            Keep question,
            Consumer<String> onHolder,
            Consumer<Result> then) {
        this.env = env;
        this.router = router;
        this.plan = plan;
        this.question = question;
        this.onHolder = onHolder;
        this.then = then;
    }

    void askFrom(int rank) {
        boolean needsMore = plan.mayGoFurther() && copies() + fetching < SAFE_COPIES;
        if (rank >= plan.ranked().size() || (rank >= plan.keepers() && !needsMore)) {
            var result = new Result(holders, copies() >= SAFE_COPIES || isAtOnlyDepot, isAtOnlyDepot, fetching > 0);
            env.loop().schedule(0, () -> then.accept(result));
            return;
        }
        String depot = plan.ranked().get(rank);
        if (depot.equals(env.name())) {
            askFrom(rank + 1);
        } else if (plan.isKnownHolder().test(depot)) {
            onAnswer(rank, Outcome.HELD);
        } else {
            router.ask(FileAddress.of(depot), question, reply -> onAnswer(rank, reply.outcome()));
        }
    }

    private void onAnswer(int rank, Outcome outcome) {
        String depot = plan.ranked().get(rank);
        switch (outcome) {
            case HELD, HELD_BY_ONLY_DEPOT, RECLAIMED -> {
                isAtOnlyDepot =
                        outcome == Outcome.HELD_BY_ONLY_DEPOT && plan.ranked().size() == 1;
                holders.add(depot);
                if (!isAtOnlyDepot) {
                    onHolder.accept(depot);
                }
                useAsSource(depot);
            }
            case PARTLY_HELD -> {
                fetching++;
                useAsSource(depot);
            }
            case ABSENT, REFUSED, UNREACHABLE, BUSY -> {}
        }
        // A depot that is busy will soon take the file, and a train should not send it to another as well.
        askFrom(outcome == Outcome.BUSY && !env.isDepot() ? plan.ranked().size() : rank + 1);
    }

    private int copies() {
        return holders.size() + (env.isDepot() ? 1 : 0);
    }

    private void useAsSource(String depot) {
        if (question.source().via() != null) {
            question = new Keep(question.id(), FileAddress.of(depot), question.isNeeded());
        }
    }
}
