package tideline.files;

import static tideline.files.link.FileReply.Outcome.ABSENT;
import static tideline.files.link.FileReply.Outcome.BUSY;
import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.HELD_BY_ONLY_DEPOT;
import static tideline.files.link.FileReply.Outcome.PARTLY_HELD;
import static tideline.files.link.FileReply.Outcome.RECLAIMED;
import static tideline.files.link.FileReply.Outcome.REFUSED;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.fetch.FileFetcher;
import tideline.files.keep.FileReclaimer;
import tideline.files.keep.MemberPoll;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.files.link.SignedReplies;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.host.Signatures;

/** Answers other replicas' questions about files. On the loop. */
record FileAnswers(
        ReplicaFacts facts,
        FileCatalog catalog,
        FileRouter router,
        FileFetcher fetcher,
        FileReclaimer reclaimer,
        BooleanSupplier isStopping) {
    /** A depot that is asked to keep a file answers once it has the file, or after this long. */
    private static final long KEEP_WAIT_MILLIS = 1_000;

    void answer(FileQuestion question, Consumer<FileReply> then) {
        switch (question) {
            case FileQuestion.Locate(var id) -> then.accept(locate(id).reply());
            case FileQuestion.Read(var id, int chunk, int fromByte) ->
                fetcher.readStored(
                        id,
                        chunk,
                        reply -> then.accept(
                                fromByte > 0 && reply.outcome() == HELD
                                        ? FileReply.of(
                                                Arrays.copyOfRange(reply.bytes(), fromByte, reply.bytes().length))
                                        : reply));
            case FileQuestion.Keep keep -> keep(keep, outcome -> then.accept(outcome.reply()));
            case FileQuestion.StillRunning(long run) -> {
                boolean isSame = Long.valueOf(run)
                        .equals(router.depotRuns().get(facts.env().name()));
                then.accept((isSame && !isStopping.getAsBoolean() ? HELD : REFUSED).reply());
            }
            case FileQuestion.Signed signed ->
                answer(
                        signed.question(),
                        reply -> then.accept(
                                facts.env().signatures() instanceof Signatures own
                                        ? SignedReplies.sign(signed, reply, own)
                                        : REFUSED.reply()));
            case FileQuestion.Poll poll -> then.accept(MemberPoll.answer(poll, facts, router));
        }
    }

    private Outcome locate(FileId id) {
        LocalCopy copy = catalog.get(id);
        if (copy != null && copy.kind().isWhole()) {
            return HELD;
        }
        boolean isComing = facts.env().isDepot() && fetcher.isFetchingWhole(id);
        if (isComing || (copy != null && copy.kind() == CopyKind.DAMAGED)) {
            return PARTLY_HELD;
        }
        return reclaimer.hasReclaimed(id) ? RECLAIMED : ABSENT;
    }

    private void keep(FileQuestion.Keep keep, Consumer<Outcome> then) {
        FileId id = keep.id();
        LocalCopy copy = catalog.get(id);
        if (keep.isNeeded()) {
            reclaimer.spare(id);
        }
        if (!facts.env().isDepot() || isStopping.getAsBoolean()) {
            then.accept(REFUSED);
        } else if (!keep.isNeeded() && reclaimer.hasReclaimed(id)) {
            then.accept(RECLAIMED);
        } else if (copy != null && copy.kind().isWhole()) {
            if (copy.kind() == CopyKind.CACHED) {
                // This folder was once a train's.
                catalog.relabel(copy, CopyKind.PARTIAL);
            }
            then.accept(custodyOf(id, BUSY));
        } else {
            boolean[] isAnswered = {false};
            Consumer<Outcome> answerOnce = outcome -> {
                if (!isAnswered[0]) {
                    isAnswered[0] = true;
                    then.accept(custodyOf(id, outcome == REFUSED || outcome == PARTLY_HELD ? outcome : BUSY));
                }
            };
            Runnable stopWaiting = fetcher.fetchWhole(id, keep.source(), answerOnce);
            facts.env().loop().schedule(KEEP_WAIT_MILLIS, () -> {
                stopWaiting.run();
                answerOnce.accept(PARTLY_HELD);
            });
        }
    }

    private Outcome custodyOf(FileId id, Outcome otherwise) {
        if (catalog.get(id) instanceof LocalCopy copy && copy.isKept() && !isStopping.getAsBoolean()) {
            return facts.unsettled().isOnlyDepot() ? HELD_BY_ONLY_DEPOT : HELD;
        }
        return otherwise;
    }
}
