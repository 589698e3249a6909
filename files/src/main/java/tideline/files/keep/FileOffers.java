package tideline.files.keep;

import java.util.function.Consumer;
import java.util.function.Predicate;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;

/** Asks another depot to keep a file that this one keeps. On the loop. */
record FileOffers(FileEnvironment env, FileRouter router, Predicate<FileId> isUnreferenced) {
    /** The depot may decline a file that it has reclaimed, if this one knows of no reference either. */
    void offer(String depot, FileId id, Consumer<Outcome> then) {
        ask(depot, id, !isUnreferenced.test(id), then);
    }

    /** For a copy that this depot means to give up. */
    void handOver(String depot, FileId id, Consumer<Outcome> then) {
        ask(depot, id, true, then);
    }

    private void ask(String depot, FileId id, boolean isNeeded, Consumer<Outcome> then) {
        router.ask(FileAddress.of(depot), new FileQuestion.Keep(id, FileAddress.of(env.name()), isNeeded), reply -> {
            if (reply.outcome() == Outcome.PARTLY_HELD) {
                ask(depot, id, isNeeded, then);
            } else {
                then.accept(reply.outcome());
            }
        });
    }
}
