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
import tideline.base.bytes.ByteWriter;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.fetch.FileFetcher;
import tideline.files.host.FileEnvironment;
import tideline.files.keep.GroupListings;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.files.link.LinkedTrains;
import tideline.files.link.SignedReplies;
import tideline.files.reclaim.FileReclaimer;
import tideline.files.reclaim.MemberPoll;
import tideline.sync.host.Signatures;

/** Answers other replicas' questions about files. On the loop. */
record FileAnswers(
        FileEnvironment env,
        FileCatalog catalog,
        FileRouter router,
        FileFetcher fetcher,
        FileReclaimer reclaimer,
        BooleanSupplier isStopping) {
    /** A depot that is asked to keep a file answers once it has the file, or after this long. */
    private static final long KEEP_WAIT_MILLIS = 1_000;

    void answer(FileQuestion question, Consumer<FileReply> then) {
        switch (question) {
            case FileQuestion.Locate(var id) ->
                catalog.load(id, () -> then.accept(locate(id).reply()));
            case FileQuestion.Read(var id, int chunk, int fromByte) ->
                fetcher.readStored(
                        id,
                        chunk,
                        reply -> then.accept(
                                fromByte > 0 && reply.outcome() == HELD
                                        ? FileReply.of(
                                                Arrays.copyOfRange(reply.bytes(), fromByte, reply.bytes().length))
                                        : reply));
            case FileQuestion.Keep keep ->
                catalog.load(keep.id(), () -> keep(keep, outcome -> then.accept(outcome.reply())));
            case FileQuestion.Summarise(var groups) ->
                then.accept(mayPromise() ? GroupListings.summarise(groups, catalog.tally()) : REFUSED.reply());
            case FileQuestion.ListGroup(int group) ->
                GroupListings.list(group, catalog, reply -> then.accept(mayPromise() ? reply : REFUSED.reply()));
            case FileQuestion.ListTrains() -> {
                var out = new ByteWriter();
                LinkedTrains.of(env, router).writeTo(out);
                then.accept(FileReply.of(out.toBytes()));
            }
            case FileQuestion.Signed signed ->
                answer(
                        signed.question(),
                        reply -> then.accept(
                                env.signatures() instanceof Signatures own
                                        ? SignedReplies.sign(signed, reply, own)
                                        : REFUSED.reply()));
            case FileQuestion.Poll poll -> then.accept(MemberPoll.answer(poll, env, router));
        }
    }

    private boolean mayPromise() {
        return env.isDepot() && !isStopping.getAsBoolean();
    }

    private Outcome locate(FileId id) {
        LocalCopy copy = catalog.get(id);
        if (copy != null && copy.kind().isWhole()) {
            return HELD;
        }
        boolean isComing = env.isDepot() && fetcher.isFetchingWhole(id);
        if (isComing || (copy != null && copy.kind() == CopyKind.DAMAGED)) {
            return PARTLY_HELD;
        }
        return ABSENT;
    }

    private void keep(FileQuestion.Keep keep, Consumer<Outcome> then) {
        FileId id = keep.id();
        LocalCopy copy = catalog.get(id);
        if (keep.isNeeded()) {
            reclaimer.spare(id);
        }
        if (!mayPromise()) {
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
            env.loop().schedule(KEEP_WAIT_MILLIS, () -> {
                stopWaiting.run();
                answerOnce.accept(PARTLY_HELD);
            });
        }
    }

    private Outcome custodyOf(FileId id, Outcome otherwise) {
        if (catalog.peek(id) instanceof LocalCopy copy && copy.isKept() && !isStopping.getAsBoolean()) {
            return env.replica().isOnlyDepot() ? HELD_BY_ONLY_DEPOT : HELD;
        }
        return otherwise;
    }
}
